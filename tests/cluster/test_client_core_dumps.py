"""A process that uses the Python API has its keys in no core dump."""

import subprocess
import sys

SCRIPT = """
import sys
from pathlib import Path
from fedvault import Client
path = Path("/proc/self/coredump_filter")
for _ in range(2):
    path.write_text("0x33")
    with Client(sys.argv[1]):
        print(path.read_text())
"""


def test_first_client_empties_the_filter_and_a_program_can_restore_it(create_cluster):
    command = [sys.executable, "-c", SCRIPT, create_cluster(start=False).get_home("member-00")]
    output = subprocess.run(command, check=True, capture_output=True, text=True).stdout
    assert [int(value, 16) for value in output.split()] == [0, 0x33]
