"""The waits that follow the faults. `on_poll` is called between two polls."""

import time

from fedvault import FedvaultError
from tests.cluster.harness import run_cli, wait_until

RECOVERY_TIMEOUT_SECONDS = 240.0


def run_command(home, *arguments):
    options = ["--home", home, "--json", "--timeout", RECOVERY_TIMEOUT_SECONDS]
    return run_cli(*arguments, *options, expected_status=None)


def wait_for_new_round(client, on_poll=lambda: None):
    """Wait until a round that opens after this call ends. Return the round number at the call."""
    number = client.get_round(timeout=RECOVERY_TIMEOUT_SECONDS).round_number

    def is_round_ended():
        on_poll()
        try:
            return client.get_round(timeout=5).round_number > number + 1
        except FedvaultError:
            return False

    wait_until(is_round_ended, RECOVERY_TIMEOUT_SECONDS, 0.3)
    return number


def read_storage_status(home):
    return run_command(home, "storage", "status").json


def wait_for_redundancy(count_degraded_blobs, on_poll=lambda: None):
    """Return the store's counts once no blob is degraded, or at the timeout."""
    deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
    while (status := count_degraded_blobs()).get("degraded_count", 1):
        if time.monotonic() > deadline:
            break
        on_poll()
        time.sleep(1)
    return {key: status[key] for key in ("blob_count", "degraded_count", "unreadable_count")}
