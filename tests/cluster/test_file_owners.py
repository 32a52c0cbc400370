"""Commands that root runs on a service user's files, and key files that a running server cannot read."""

import os

import pytest

from fedvault.home.directory import Home
from fedvault.home.outbox import OutboxFile, OutboxHeader
from fedvault.home.sketch_log import SketchEntry, SketchLog
from tests.cluster.harness import run_cli, wait_until

SERVICE_USER = (54321, 54322)
MEMBER = "member-00"


def set_owner(*directories, owner=SERVICE_USER):
    try:
        for directory in directories:
            for path in (directory, *directory.rglob("*")):
                os.chown(path, *owner)
    except OSError as error:
        pytest.skip(f"only root can give a file to another user: {error}")


def get_owner(path):
    return path.stat().st_uid, path.stat().st_gid


def test_files_that_root_writes_belong_to_the_owner_of_the_home_or_data_directory(create_cluster):
    cluster = create_cluster(start=False)
    data_directories = list(map(cluster.get_data_directory, cluster.list_names(member=MEMBER)))
    home, validator_directory = cluster.get_home(MEMBER), cluster.get_data_directory(f"{MEMBER}-validator")
    set_owner(home, *data_directories)
    cluster.start()
    cluster.run_round()
    cluster.run_cli("keys", "rotate", "validator", home=MEMBER)
    cluster.run_cli("keys", "create", "storage-7", home=MEMBER)
    cluster.stop()
    run_cli("validator", "recover", "--data-directory", validator_directory)
    paths = [path for directory in (home, *data_directories) for path in directory.rglob("*")]
    assert {".key", ".shard", ".sqlite", ".log", ".json"} <= {path.suffix for path in paths}
    assert [path for path in paths if get_owner(path) != SERVICE_USER] == []


def test_outbox_and_sketches_that_root_creates_belong_to_the_owner_of_the_home(create_cluster):
    home = create_cluster(start=False).get_home(MEMBER)
    set_owner(home)
    OutboxFile(Home(home), 1).add_update(OutboxHeader(bytes(32), bytes(32), ""), b"")
    SketchLog(Home(home), bytes(32)).add_entry(SketchEntry(1, bytes(32), b""), None)
    paths = [*home.glob("outbox/**/*"), *home.glob("training/**/*")]
    assert sum(path.is_file() for path in paths) == 2 and set(map(get_owner, paths)) == {SERVICE_USER}


def test_home_that_root_creates_in_an_existing_directory_belongs_to_its_owner(tmp_path):
    set_owner(tmp_path)
    run_cli("found", "member", "--home", tmp_path, "--name", "north", "--region", "a", "--host", "127.0.0.1")
    assert set(map(get_owner, tmp_path.rglob("*"))) == {SERVICE_USER}


def test_update_that_root_saves_is_not_given_to_the_owner_of_the_output_directory(create_cluster, tmp_path):
    set_owner(tmp_path)
    cluster = create_cluster()
    cluster.run_round()
    cluster.get_client().get_update(1, MEMBER).save(tmp_path / "update")
    assert get_owner(tmp_path / "update") == (os.geteuid(), os.getegid())


def test_doctor_reports_files_of_another_user_than_their_directory(create_cluster):
    cluster = create_cluster(start=False)
    home, data_directory = cluster.get_home(MEMBER), cluster.get_data_directory(f"{MEMBER}-validator")
    set_owner(home, data_directory)
    paths = [home / "keys" / "validator.key", data_directory / "votes.log"]
    for path in paths:
        os.chown(path, 0, 0)
        path.chmod(0o600)
    options = ("--data-directory", data_directory, "--timeout", 1)
    findings = cluster.run_cli("doctor", *options, home=MEMBER, expected_status=1)["findings"]
    errors = [item for item in findings if (item["check"], item["level"]) == ("permissions", "error")]
    assert [path for path in paths if any(str(path) in item["message"] for item in errors)] == paths
    assert all("chown -R 54321" in item["fix"] for item in errors)


def test_doctor_keeps_the_users_of_several_roles_in_a_directory_of_root(create_cluster, tmp_path):
    cluster, parent = create_cluster(start=False), tmp_path / "roles"
    for user_id, role in enumerate(("validator", "storage-0"), 54321):
        (parent / role).mkdir(parents=True)
        (parent / role / "file").touch(0o600)
        set_owner(parent / role, owner=(user_id, user_id))
    os.chown(parent / "validator" / "file", 0, 0)
    options = ("--data-directory", parent, "--timeout", 1)
    findings = cluster.run_cli("doctor", *options, home=MEMBER, expected_status=1)["findings"]
    fixes = [item["fix"] for item in findings if (item["check"], item["level"]) == ("permissions", "error")]
    assert fixes == [f"As root, run chown -R 54321 {parent / 'validator'}"]


@pytest.mark.parametrize("key_name", ["validator", "storage-0", "aggregator"])
def test_server_adopts_a_rotated_key_once_the_key_file_is_readable_again(cluster, key_name):
    member = cluster.genesis.config.aggregators[0]
    name, path = f"{member}-{key_name}", Home(cluster.get_home(member)).get_key_path(key_name)
    pid = cluster.get_pid(name)
    public_key = cluster.run_cli("keys", "create", key_name, home=member)["public_key"]
    moved_path = path.rename(path.with_suffix(".moved"))
    cluster.run_cli("keys", "rotate", key_name, "--public-key", public_key, home=member)
    wait_until(lambda: "cannot read the key file" in cluster.read_log(name))
    moved_path.rename(path)
    cluster.start(name)
    assert cluster.get_pid(name) == pid
    assert cluster.get_status(name).state == "ready"


def test_server_does_not_start_without_its_key_file(create_cluster):
    cluster = create_cluster(start=False)
    Home(cluster.get_home(MEMBER)).get_key_path("storage-0").unlink()
    options = ("--data-directory", cluster.get_data_directory(f"{MEMBER}-storage-0"))
    failure = cluster.run_cli("serve", "storage-0", *options, home=MEMBER, expected_status=2)
    assert "cannot read the key file" in failure["message"]
