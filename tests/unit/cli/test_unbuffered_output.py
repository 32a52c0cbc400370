"""A command's output is complete under PYTHONUNBUFFERED, which many containers set."""

import json
import os
import select
import signal
import subprocess
import sys

SCRIPT = """
from fedvault.cli import main, output
main.run_command = lambda arguments: output.print_json(list(range(10**6))) or 0
main.main()
"""


def test_signal_during_a_blocked_write_truncates_nothing():
    """The output exceeds the pipe's capacity, so its one write is in progress once the pipe is readable."""
    environment = os.environ | {"PYTHONUNBUFFERED": "1"}
    with subprocess.Popen([sys.executable, "-c", SCRIPT], stdout=subprocess.PIPE, env=environment) as process:
        select.select([process.stdout], [], [])
        process.send_signal(signal.SIGSTOP)
        os.waitpid(process.pid, os.WUNTRACED)
        process.send_signal(signal.SIGCONT)
        text = process.stdout.read()
    assert (process.returncode, len(text)) == (0, len(json.dumps(list(range(10**6)))) + 1)
