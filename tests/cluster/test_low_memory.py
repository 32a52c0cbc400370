"""A submission that lacks memory gets an error or succeeds: no library exits, and no thread crashes."""

import errno
import subprocess
import sys
from unittest.mock import Mock

from tests.cluster.harness import TIMEOUT

# OpenBLAS allocates at least 32 MiB for its first matrix product, and calls exit(1) if it cannot.
SKETCH_SCRIPT = r"""
import re, resource
import numpy as np
from fedvault.client.submitting.sketches import compute_sketch, estimate_distance

elements = np.ones(2**18, np.float32)
data_bytes = 1024 * int(re.search(r"VmData:\s*(\d+)", open("/proc/self/status").read())[1])
resource.setrlimit(resource.RLIMIT_DATA, (data_bytes + 2**24,) * 2)
print(estimate_distance(compute_sketch(elements), compute_sketch(0 * elements)))
"""
SUBMIT_SCRIPT = """
import sys
from fedvault.cli.main import main
from fedvault.client.session import Session

def report_numpy(session):
    # `submit` evaluates this attribute when it creates the thread.
    print(f"has_numpy={'numpy' in sys.modules}", flush=True)
    return lambda: None

Session.prefault_buffers = property(report_numpy)
main()
"""


def test_sketch_needs_under_16_mib():
    result = subprocess.run([sys.executable, "-c", SKETCH_SCRIPT], capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    assert 0.8 * 2**9 < float(result.stdout) < 1.2 * 2**9


def test_prefault_ignores_a_failed_allocation(cluster, monkeypatch):
    client = cluster.get_client("member-00")
    client.run(client.session.open_task(), TIMEOUT)
    allocate = Mock(side_effect=OSError(errno.ENOMEM, "Cannot allocate memory"))
    monkeypatch.setattr(client.session.buffers, "allocate", allocate)
    client.session.prefault_buffers()
    allocate.assert_called()


def test_submit_loads_numpy_before_it_maps_its_buffers(cluster, tmp_path):
    arguments = ["submit", tmp_path, "--round", "1", "--home", cluster.get_home("member-00")]
    result = subprocess.run([sys.executable, "-c", SUBMIT_SCRIPT, *arguments], capture_output=True, text=True)
    assert result.stdout == "has_numpy=True\n", result.stderr
