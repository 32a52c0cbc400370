"""The setup of a command's multiprocessing workers."""

import multiprocessing
import os
import signal
import threading


def _exit_with_parent() -> None:
    if parent := multiprocessing.parent_process():
        parent.join()
        os._exit(1)


def initialize_worker() -> None:
    """Leave an interruption to the parent, and never outlive it."""
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    for signal_number in signal.valid_signals():
        if signal.getsignal(signal_number) is signal.default_int_handler:
            signal.signal(signal_number, signal.SIG_DFL)
    threading.Thread(target=_exit_with_parent, daemon=True).start()
