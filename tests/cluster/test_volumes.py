"""A directory may be the root of an ext4 volume, whose lost+found only root can read."""

import ctypes
import os
import shutil

from fedvault.local_cluster.temporary import create_guarded_directory
from tests.cluster.harness import ADAPTERS, SMALL_MODEL, run_cli

_PR_CAPBSET_DROP = 24
_FILE_MODE_OVERRIDES = (1, 2)


def drop_file_mode_override():
    """Make file modes apply to root, which then loses CAP_DAC_OVERRIDE and CAP_DAC_READ_SEARCH at exec."""
    for capability in _FILE_MODE_OVERRIDES if os.geteuid() == 0 else ():
        ctypes.CDLL(None).prctl(_PR_CAPBSET_DROP, capability, 0, 0, 0)


def create_volume(directory):
    (directory / "lost+found").mkdir(0, parents=True)
    return directory


def run_unprivileged(*arguments, **options):
    return run_cli(*arguments, "--json", preexec_fn=drop_file_mode_override, **options).json


def test_new_homes_and_clusters_accept_a_volume(tmp_path):
    home, directory = create_volume(tmp_path / "home"), create_volume(tmp_path / "cluster")
    run_unprivileged(
        "found", "member", "--home", home, "--name", "north", "--region", "a", "--role", "trainer"
    )
    run_unprivileged("cluster", "init", directory, "--model", SMALL_MODEL, "--members", 4)
    assert (home / "identity.json").exists() and (directory / "genesis.json").exists()


def test_cleanup_of_a_demo_keeps_the_volume_intact(tmp_path):
    with create_guarded_directory(create_volume(tmp_path)) as directory:
        (directory / "data").mkdir()
    assert os.listdir(tmp_path) == ["lost+found"]


def test_adapters_and_bundles_may_lie_on_a_volume(cluster, tmp_path):
    adapter, bundle = create_volume(tmp_path / "adapter"), create_volume(tmp_path / "bundle")
    shutil.copytree(ADAPTERS / "llama_f32" / "trained", adapter / "checkpoint-4")
    run_unprivileged("submit", adapter, "--round", 1, "--home", cluster.get_home("member-00"))
    cluster.run_round(cluster.members[1:])
    run_unprivileged("audit", "export", "--round", 1, "--output", bundle, "--home", cluster.get_home())
    verify = ["audit", "verify", bundle, "--genesis", cluster.genesis_path]
    assert run_unprivileged(*verify)["matches"]
    (bundle / "lost+found").chmod(0o700)
    (bundle / "lost+found" / "extra").touch()
    assert "not part of the bundle" in run_unprivileged(*verify, expected_status=1)["message"]
