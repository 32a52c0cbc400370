"""A round on ramfs, a real filesystem that refuses O_DIRECT. It is mounted in a private namespace."""

import errno
import os
import subprocess
import sys
from pathlib import Path

import pytest

from tests.cluster.harness import run_cluster


def run_on_ramfs(directory, *command):
    script = 'mount -t ramfs none "$0" && exec "$@"'
    arguments = ["unshare", "--map-root-user", "--mount", "sh", "-c", script, directory, *command]
    return subprocess.run(arguments, cwd=Path(__file__).parents[2], capture_output=True, text=True)


def test_filesystem_without_direct_io_stores_and_serves_a_round(tmp_path):
    if run_on_ramfs(tmp_path, "true").returncode:
        pytest.skip("this system does not allow a mount in a user namespace")
    result = run_on_ramfs(tmp_path, sys.executable, "-m", "tests.cluster.test_buffered_filesystem", tmp_path)
    assert result.returncode == 0, result.stderr


def check_round(directory):
    with pytest.raises(OSError, check=lambda error: error.errno == errno.EINVAL):
        os.open(directory / "probe", os.O_WRONLY | os.O_CREAT | os.O_DIRECT)
    with run_cluster(directory / "cluster") as cluster:
        model = cluster.run_round()
        assert len(model.manifest.inputs) == 4
        # The restart empties the nodes' caches.
        cluster.restart(*cluster.list_names("storage"))
        for item in model.manifest.inputs:
            assert cluster.get_client().get_update(1, item.member).fingerprint == item.fingerprint
        assert cluster.get_client().get_model(1).payload == model.payload


if __name__ == "__main__":
    check_round(Path(sys.argv[1]))
