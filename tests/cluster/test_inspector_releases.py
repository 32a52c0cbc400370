"""Which seeds an inspector releases, and to whom. The tests hold the keys of the first committee."""

import shutil

import numpy as np
import pytest
from msgspec.structs import replace

from fedvault.errors import InvalidInputError, RefusedError
from fedvault.formats.blobs import list_holders
from fedvault.formats.encoding import Tag, compute_digest
from fedvault.formats.inspector_requests import GetInvestigatedSeeds
from fedvault.formats.round_records import MaskedUpdateRecord
from fedvault.formats.statements import MaskedProtection, MemberSignature
from fedvault.home.directory import Home
from fedvault.shards.errors import InvalidBlobError
from fedvault.shards.keys import unwrap_content_key, unwrap_group_secret
from tests.cluster.governance_support import execute_proposal, read_shard
from tests.cluster.harness import run_cluster
from tests.support.faulty_inspectors import UndecidedRound, call_inspector, delay_syncs, request_approval
from tests.support.faulty_rounds import MANUAL_CLOSE, flatten_tensors
from tests.support.faulty_servers import start_faulty
from tests.support.loop_volumes import LoopVolume, use_private_mounts
from tests.support.masked_rounds import MASKED, MaskedRound

INSPECTOR = "inspector-0"
SETTINGS = {"aggregation": MASKED, "rounds": MANUAL_CLOSE}


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(**SETTINGS)


def save_data(cluster, names, directory):
    cluster.stop(*names)
    for name in names:
        shutil.copytree(cluster.get_data_directory(name), directory / name)
    cluster.start(*names)


def restore_data(cluster, names, directory):
    cluster.wipe(*names)
    for name in names:
        shutil.copytree(directory / name, cluster.get_data_directory(name), dirs_exist_ok=True)


def fork_ledger(cluster, directory):
    """Restore every validator, and make the clients and the inspector forget the later blocks."""
    cluster.kill()
    restore_data(cluster, validators := cluster.list_names("validator"), directory)
    for name in (*cluster.members, "auditor-0"):
        (cluster.get_home(name) / "cache").mkdir(exist_ok=True)
        cluster.delete_from_home(name, "cache")
    (cluster.get_data_directory(INSPECTOR) / "head").unlink(missing_ok=True)
    cluster.start(*validators, INSPECTOR)


def test_release_has_only_the_certified_inputs_seeds_that_do_not_cancel(cluster):
    current = UndecidedRound(cluster)
    request_approval(current.craft_update("member-00"))
    current.certify_updates()
    certified = dict(current.crafted)
    request_approval(current.craft_update("member-01"))
    current.crafted = certified
    digest = compute_digest(Tag.DECISION, current.decide(["member-03"]))
    expected = {name: current.select_seeds(name, [name, "member-03"]) for name in cluster.members[:3]}
    assert current.request_release() == current.request_release(decision=digest) == expected
    with pytest.raises(RefusedError, match="has another decision"):
        current.request_release(decision=bytes(32))


def test_exclusions_isolate_no_input(cluster):
    current = UndecidedRound(cluster)
    current.certify_updates()
    assert [item.member for item in current.decide(cluster.members[1:]).inputs] == ["member-00"]
    with pytest.raises(RefusedError, match="makes no model"):
        current.request_release()


def test_copied_hash_releases_no_seed(cluster):
    """The victim is excluded, so its pair seeds are released, and only its self seed hides its update."""
    current, (liar, victim) = UndecidedRound(cluster), cluster.members[2:]
    current.certify_updates([*cluster.members[:2], victim])
    update = current.craft_update(liar)
    hashes = update.masked.masking.seed_hashes[0]
    hashes = hashes[:64] + current.maskings[victim].seed_hashes[0][96:] + hashes[96:]
    current.maskings[liar] = masking = replace(update.masked.masking, seed_hashes=(hashes,))
    update.change_statement(protection=MaskedProtection(update.statement.wrapped_key, masking))
    with pytest.raises(InvalidInputError, match="do not match its seed_hashes"):
        request_approval(update)
    # The inspector's key stands for a lying majority of other inspectors.
    key, receipts = Home(cluster.get_home(INSPECTOR)).load_signing_key("inspector"), update.upload_shards()
    signature = key.sign(Tag.INSPECTION, cluster.genesis.consortium_id, update.statement.inspection_claim)
    signed = update.sign_statement(holders=list_holders(receipts))
    update.submit_record(MaskedUpdateRecord(signed, receipts, (MemberSignature(INSPECTOR, signature),)))
    assert liar in [item.member for item in current.decide([victim]).inputs]
    released = current.request_release()
    assert released == {name: current.select_seeds(name, [name, victim]) for name in cluster.members[:2]}


@pytest.mark.parametrize("has_lost_disk", [False, True])
def test_second_decision_gets_no_release(cluster, tmp_path, has_lost_disk):
    current = UndecidedRound(cluster)
    current.certify_updates()
    save_data(cluster, cluster.list_names("validator"), tmp_path)
    current.decide()
    assert list(current.request_release()) == cluster.members
    if has_lost_disk:
        cluster.wipe(INSPECTOR)
    fork_ledger(cluster, tmp_path)
    current.decide(["member-03"])
    if has_lost_disk:
        assert current.request_release() == {}
    else:
        with pytest.raises(RefusedError, match="has verified another decision"):
            current.request_release()


def test_round_whose_released_decision_is_lost_gets_no_further_approval(cluster, tmp_path):
    current = UndecidedRound(cluster)
    save_data(cluster, cluster.list_names("validator"), tmp_path)
    current.certify_updates(cluster.members[1:])
    update = current.craft_update("member-00")
    current.decide()
    assert list(current.request_release()) == cluster.members[1:]
    fork_ledger(cluster, tmp_path)
    with pytest.raises(RefusedError, match="that the ledger has lost"):
        request_approval(update)


def test_old_disk_releases_nothing_for_a_round_that_has_ended(cluster, tmp_path):
    current = UndecidedRound(cluster)
    current.certify_updates()
    save_data(cluster, [INSPECTOR], tmp_path)
    cluster.start()
    current.close()
    current.check_model()
    restore_data(cluster, [INSPECTOR], tmp_path)
    cluster.start(INSPECTOR)
    with pytest.raises(RefusedError, match="round 1 is closed"):
        current.request_release()
    MaskedRound(cluster).finish()


def test_non_participant_computes_no_model(cluster):
    current = UndecidedRound(cluster)
    current.certify_updates(cluster.members[1:])
    (update := current.craft_update("member-00")).submit_record()
    current.maskings["member-00"] = update.masked.masking
    current.decide()
    outsiders = [(INSPECTOR, name) for name in ("inspector", "client", "admin")]
    outsiders += [("member-00", "storage-0"), ("member-00", "validator")]
    for caller in (*outsiders, ("member-00", "client"), ("auditor-0", "client")):
        with pytest.raises(RefusedError, match="is not an aggregator"):
            current.request_release(*caller)
    for organization, key_name in outsiders[:3]:
        with pytest.raises(RefusedError):
            read_shard(cluster, organization, key_name, current.number, "member-00")
    # A storage node has shards, and the model record will publish the seeds, so the encryption must suffice.
    group_key, consortium_id = current.head.config.get_group_key("models"), cluster.genesis.consortium_id
    for organization, key_name in outsiders:
        (secret,) = Home(cluster.get_home(organization)).load_secrets(key_name)
        assert not any(
            unwrap_group_secret(group_key, item.ciphertext, secret) for item in group_key.wrapped_secrets
        )
        with pytest.raises(InvalidBlobError):
            unwrap_content_key(update.statement.wrapped_key, secret, consortium_id, update.header)
    assert list(current.request_release()) == cluster.members


def test_investigation_opens_one_update_to_its_auditor(cluster):
    current = MaskedRound(cluster)
    update = current.craft_update("member-00")
    update.submit_record()
    current.submit_others()
    current.close()
    current.check_model()

    def request_seeds(organization, member="member-00", key_name="client"):
        return call_inspector(cluster, organization, key_name, GetInvestigatedSeeds(1, member), bytes)

    with pytest.raises(RefusedError, match="no approved investigation"):
        request_seeds("auditor-0")
    execute_proposal(cluster, "--investigate", 1, "member-00", "auditor-0")
    cluster.restart(INSPECTOR)
    assert request_seeds("auditor-0") == update.masked.seeds
    assert '"message": "investigation"' in cluster.read_log(INSPECTOR)
    with pytest.raises(RefusedError, match="no approved investigation"):
        request_seeds("auditor-0", "member-01")
    for organization, key_name in (
        ("member-00", "client"),
        ("member-01", "aggregator"),
        ("auditor-0", "admin"),
    ):
        with pytest.raises(RefusedError, match="is not an auditor"):
            request_seeds(organization, key_name=key_name)
    opened = flatten_tensors(current.auditor.open_update(1, "member-00").tensors)
    expected = flatten_tensors(current.updates["member-00"])
    np.testing.assert_allclose(opened, expected, rtol=2e-7, atol=current.parameters.step)
    cluster.wipe(INSPECTOR)
    cluster.start(INSPECTOR)
    with pytest.raises(RefusedError, match="it has no seeds"):
        current.auditor.open_update(1, "member-00")


@use_private_mounts
def test_signature_and_release_follow_their_sync(tmp_path):
    with (
        LoopVolume(tmp_path / "seeds.img") as volume,
        run_cluster(tmp_path / "cluster", start=False, **SETTINGS) as cluster,
    ):
        shutil.rmtree(link := cluster.get_data_directory(INSPECTOR))
        link.symlink_to(volume.directory)
        cluster.start()

        def cut_power():
            volume.cut_power()
            cluster.kill(INSPECTOR)
            volume.restore_power()

        current = UndecidedRound(cluster)
        current.certify_updates(cluster.members[1:])
        start_faulty(cluster, delay_syncs, [INSPECTOR])
        update = current.craft_update("member-00")
        record, current.maskings["member-00"] = update.create_record(), update.masked.masking
        cut_power()
        start_faulty(cluster, delay_syncs, [INSPECTOR])
        update.submit_record(record)
        save_data(cluster, cluster.list_names("validator"), tmp_path)
        current.decide()
        assert current.request_release() == {
            name: current.select_seeds(name, [name]) for name in cluster.members
        }
        cut_power()
        fork_ledger(cluster, tmp_path)
        current.decide(["member-03"])
        with pytest.raises(RefusedError, match="has verified another decision"):
            current.request_release()
