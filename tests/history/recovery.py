"""The waits that follow the faults. `on_poll` is called between two polls."""

import time

from fedvault import FedvaultError
from tests.cluster.harness import run_cli, wait_until

RECOVERY_TIMEOUT_SECONDS = 240.0


def run_command(home, *arguments):
    options = ["--home", home, "--json", "--timeout", RECOVERY_TIMEOUT_SECONDS]
    return run_cli(*arguments, *options, expected_status=None)


def wait_for_new_round(get_client, on_poll=lambda: None):
    """Wait until a round that opens after this call ends. Return the round number at the call."""
    number = get_client().get_round(timeout=RECOVERY_TIMEOUT_SECONDS).round_number

    def is_round_ended():
        on_poll()
        try:
            return get_client().get_round(timeout=5).round_number > number + 1
        except FedvaultError:
            return False

    wait_until(is_round_ended, RECOVERY_TIMEOUT_SECONDS, 0.3)
    return number


def read_storage_status(home):
    return run_command(home, "storage", "status").json


def poll_while(read_value, is_pending=bool, on_poll=lambda: None):
    """Return the first result of `read_value` that is not pending, or the last one before the timeout."""
    deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
    while is_pending(value := read_value()) and time.monotonic() < deadline:
        on_poll()
        time.sleep(1)
    return value


def wait_for_redundancy(count_degraded_blobs, on_poll=lambda: None):
    """Return the store's counts once no blob is degraded, or at the timeout."""
    status = poll_while(count_degraded_blobs, lambda status: status.get("degraded_count", 1), on_poll)
    return {key: status[key] for key in ("blob_count", "degraded_count", "unreadable_count")}
