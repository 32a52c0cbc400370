"""A base for a test's connection pool, which measures no progress and no queue."""

from types import SimpleNamespace


class UnmeasuredPool(SimpleNamespace):
    def get_round_trip(self, endpoint):
        return 0.0

    def get_peer(self, endpoint):
        return SimpleNamespace(sent_body_bytes=0, received_body_bytes=0)

    def is_receiving_message(self, endpoint):
        return False

    def has_tunnels(self):
        return False

    def iterate_quiet_peers(self):
        return iter(())
