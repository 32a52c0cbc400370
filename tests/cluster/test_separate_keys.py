"""The runbooks work while the admin key and a trainer's keys are in different homes."""

import json
import shutil

import pytest

from fedvault import Client, RefusedError
from tests.cluster.governance_support import (
    approve_proposal,
    create_newcomer,
    execute_proposal,
    list_privacy_options,
)
from tests.cluster.harness import TIMEOUT, copy_home, run_cli
from tests.cluster.task_support import OTHER_MODEL

MEMBER = "member-03"
TRAINER_KEYS = ("submit", "client", "decryption")


def copy_keys(cluster, target, *key_names, member=MEMBER):
    """Return a new home of `member` that has only `key_names`."""
    home = copy_home(cluster.get_home(member), target, "*.key")
    for name in key_names:
        shutil.copy(cluster.get_home(member) / "keys" / f"{name}.key", home / "keys")
    return home


def test_replaced_decryption_key_opens_no_later_update(cluster, tmp_path):
    admin_home = copy_keys(cluster, tmp_path / "admin", "admin")
    stolen_home = copy_keys(cluster, tmp_path / "stolen", *TRAINER_KEYS)
    update = cluster.create_update(MEMBER, 1)
    public_key = cluster.run_cli("keys", "create", "decryption", home=MEMBER)["public_key"]
    run_cli("keys", "rotate", "decryption", "--public-key", public_key, "--home", admin_home)
    with Client(stolen_home) as stolen:
        with pytest.raises(RefusedError, match="lacks the decryption key in force"):
            stolen.submit_update(update, 1, timeout=TIMEOUT)
        client = cluster.get_client(MEMBER)
        certificate = client.submit_update(update, 1, timeout=TIMEOUT)
        assert client.get_update(1, MEMBER, timeout=TIMEOUT).fingerprint == certificate.fingerprint
        with pytest.raises(RefusedError, match="no secret in"):
            stolen.get_update(1, MEMBER, timeout=TIMEOUT)


@pytest.mark.parametrize("is_disabled", [True, False])
def test_home_with_only_the_admin_key_revokes(cluster, tmp_path, is_disabled):
    admin_home = copy_keys(cluster, tmp_path / "admin", "admin")
    trainer_home = copy_keys(cluster, tmp_path / "trainer", *TRAINER_KEYS)
    cluster.get_client(MEMBER).submit_update(cluster.create_update(MEMBER, 1), 1, timeout=TIMEOUT)
    revocation = ("revoke", "--round", 1, "--reason", "test", "--json", "--home")
    if is_disabled:
        run_cli("keys", "disable-submit", "--home", admin_home)
        assert "where the admin key is" in run_cli(*revocation, trainer_home, expected_status=3).stdout
    run_cli(*revocation, admin_home)
    others = [name for name in cluster.members if name != MEMBER]
    assert [item.member for item in cluster.run_round(others).manifest.inputs] == others


def test_home_without_the_monitor_key_replaces_it(cluster, tmp_path):
    admin_home = copy_keys(cluster, tmp_path / "admin", "admin")
    cluster.run_cli("keys", "rotate", "monitor", home=MEMBER)
    run_cli("keys", "rotate", "monitor", "--home", admin_home)
    keys = cluster.run_cli("keys", "list", home=MEMBER)
    assert [key["name"] for key in keys if not key["is_in_home"]] == ["monitor"]


@pytest.mark.parametrize("has_monitor_key", [False, True])
def test_home_with_only_the_admin_key_creates_a_task(cluster, tmp_path, has_monitor_key):
    admin_home = copy_keys(cluster, tmp_path / "admin", "admin")
    if has_monitor_key:
        run_cli("keys", "rotate", "monitor", "--home", admin_home)
    options = ("--create-task", "second", "--model", OTHER_MODEL, "--reason", "test", "--json")
    options += list_privacy_options(cluster)
    approve_proposal(
        cluster, json.loads(run_cli("governance", "propose", *options, "--home", admin_home).stdout)
    )
    assert cluster.get_client(task="second").get_model(timeout=TIMEOUT).round_number == 0


def test_home_of_an_aggregator_gives_a_new_auditor_the_earlier_keys(cluster, tmp_path):
    member = cluster.genesis.config.aggregators[0]
    home = copy_keys(cluster, tmp_path / "aggregator", "aggregator", "aggregator-decryption", member=member)
    model = cluster.run_round()
    cluster.stop(*cluster.list_names("aggregator"))
    execute_proposal(cluster, "--add", create_newcomer(cluster, "auditor-1"))
    assert json.loads(run_cli("keys", "sync", "--json", "--home", home).stdout)["actions"]
    update = cluster.get_client("auditor-1").get_update(1, "member-00", timeout=TIMEOUT)
    assert update.fingerprint == model.manifest.inputs[0].fingerprint
