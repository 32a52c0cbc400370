"""A home from a backup does not know what the original signed since. That never accuses its member."""

import shutil

import pytest

from fedvault import Client, RefusedError
from tests.cluster.harness import TIMEOUT, copy_home, run_cli
from tests.support.interrupted_submissions import submit_until_reserved

MEMBER = "member-03"


@pytest.mark.parametrize("event", ["none", "validator_restart", "key_rotation"])
def test_second_update_from_a_restored_home_is_refused_without_evidence(cluster, tmp_path, event):
    backup = copy_home(cluster.get_home(MEMBER), tmp_path / "backup")
    first, second = (cluster.create_update(MEMBER, seed) for seed in (1, 2))
    submit_until_reserved(cluster, MEMBER, first)
    if event == "validator_restart":
        cluster.restart(*cluster.list_names("validator"))
    elif event == "key_rotation":
        run_cli("keys", "rotate", "submit", "--home", backup)
        shutil.copy(backup / "keys" / "submit.key", cluster.get_home(MEMBER) / "keys")
    with Client(backup) as restored, pytest.raises(RefusedError, match="another copy") as caught:
        restored.submit_update(second, 1, timeout=TIMEOUT)
    assert caught.value.code == "conflict"
    assert len(cluster.run_round().manifest.inputs) == 4
    assert cluster.get_client().list_evidence() == []


def test_restored_home_submits_the_reserved_update_after_a_refusal(cluster, tmp_path):
    backup = copy_home(cluster.get_home(MEMBER), tmp_path / "backup")
    first, second = (cluster.create_update(MEMBER, seed) for seed in (1, 2))
    submit_until_reserved(cluster, MEMBER, first)
    with Client(backup) as restored:
        with pytest.raises(RefusedError, match="another copy"):
            restored.submit_update(second, 1, timeout=TIMEOUT)
        certificate = restored.submit_update(first, 1, timeout=TIMEOUT)
    (signed,) = run_cli("audit", "signatures", "--member", MEMBER, "--home", backup, "--json").json
    assert (signed["fingerprint"], signed["is_from_home"]) == (certificate.fingerprint, True)


def test_restored_home_does_not_deny_the_updates_that_it_has_no_record_of(cluster):
    cluster.run_round()
    cluster.delete_from_home(MEMBER, "signed")
    cluster.run_round()
    signed = cluster.run_cli("audit", "signatures", "--member", MEMBER, home=MEMBER)
    assert [(item["round"], item["is_from_home"]) for item in signed] == [(1, None), (2, True)]
