"""What a command has reported as created survives a power loss directly after its exit."""

from tests.cluster.harness import SMALL_MODEL, copy_home, run_cli, run_cluster
from tests.support.loop_volumes import LoopVolume, use_private_mounts


def read_files(directory):
    """Return the content of each file, without the cached head, which a client can fetch again."""
    paths = [path for path in directory.rglob("*") if path.is_file() and path.parent.name != "cache"]
    return {path: path.read_bytes() for path in paths}


def run_and_cut_power(volume, *arguments):
    before = read_files(volume.directory)
    run_cli(*arguments, cwd=volume.directory)
    expected = read_files(volume.directory)
    volume.cut_power()
    volume.restore_power()
    assert read_files(volume.directory) == expected != before, arguments


@use_private_mounts
def test_each_step_of_the_founding_is_durable(tmp_path):
    members, model = ["north", "east", "south", "west"], ("--model", SMALL_MODEL)
    (config := tmp_path / "consortium.toml").write_text(
        "".join(f'[[members]]\nname = "{x}"\nweight = 1\n' for x in members)
    )
    public_files = [f"{name}/public.json" for name in (*members, "audit", "notary")]
    steps = [
        *(("member", "--home", x, "--name", x, "--region", x, "--host", f"{x}.example") for x in members),
        ("auditor", "--home", "audit", "--name", "audit"),
        ("inspector", "--home", "notary", "--name", "notary", "--host", "notary.example"),
        ("draft", *public_files, "--config", config, *model, "--output", "draft.json"),
        ("keys", "draft.json", "--home", "audit", "--output", "proposal.json"),
        *(("approve", "proposal.json", "--home", x, *model, "--output", f"{x}.approval") for x in members),
        ("merge", "proposal.json", *(f"{x}.approval" for x in members), "--output", "genesis.json"),
        ("install", "genesis.json", "--home", "north", *model, "--data-directory", "data/validator"),
        ("install", "genesis.json", "--home", "audit"),
        ("install", "genesis.json", "--home", "notary"),
    ]
    with LoopVolume(tmp_path / "homes.img") as volume:
        for step in steps:
            run_and_cut_power(volume, "found", *step)


@use_private_mounts
def test_new_keys_are_durable(tmp_path):
    with run_cluster(tmp_path / "cluster") as cluster, LoopVolume(tmp_path / "home.img") as volume:
        home = copy_home(cluster.get_home("member-00"), volume.directory / "home")
        volume.sync_files()
        for step in (("create", "storage-0"), ("rotate", "admin"), ("rotate", "submit", "decryption")):
            run_and_cut_power(volume, "keys", *step, "--home", home)
        assert all(key["is_in_home"] for key in run_cli("keys", "list", "--home", home, "--json").json)
