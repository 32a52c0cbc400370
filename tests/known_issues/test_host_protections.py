"""Known issues of core dumps."""

import subprocess
import sys

from tests.known_issues.support import KnownIssueError, known_issue


@known_issue
def test_process_with_a_client_dumps_no_memory(create_cluster):
    """The kernel ignores RLIMIT_CORE if it pipes a dump to a program, so only the filter applies."""
    script = """
import sys
from pathlib import Path
from fedvault import Client
path = Path("/proc/self/coredump_filter")
path.write_text("0x33")
with Client(sys.argv[1]):
    print(path.read_text())
"""
    command = [sys.executable, "-c", script, create_cluster(start=False).get_home("member-00")]
    dump_filter = int(subprocess.run(command, check=True, capture_output=True, text=True).stdout, 16)
    if dump_filter == 0x33:
        raise KnownIssueError("a core dump has the process's keys and plaintext")
    assert dump_filter == 0
