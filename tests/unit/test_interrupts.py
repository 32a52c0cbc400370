import subprocess
import sys

SCRIPT = """
import signal, time
from fedvault.cli import main

class Finalized:
    def __del__(self):
        signal.raise_signal(signal.SIGTERM)

def run_command(arguments):
    try:
        Finalized()
        time.sleep(30)
    except KeyboardInterrupt:
        return 130
    return 0

main.run_command = run_command
main.main()
"""


def test_signal_inside_a_finalizer_still_ends_the_command():
    assert subprocess.run([sys.executable, "-c", SCRIPT]).returncode == 130
