"""A verifier that follows only the docs agrees with fedvault on slices, committees, roles and the upgrade."""

import json
import random
import shutil
import tarfile

import msgspec
import pytest
from msgspec.structs import replace
from nacl.exceptions import BadSignatureError

from fedvault.aggregation.partitions import plan_partitions
from fedvault.audit.bundle import get_payload_name
from fedvault.audit.checks import CheckError
from fedvault.audit.verify import verify_export
from fedvault.formats.encoding import Tag
from fedvault.formats.governance import RevokeUpdate, RollBack, SetState
from fedvault.formats.round_records import ExclusionRecord
from fedvault.ledger.chain import Ledger
from fedvault.ledger.proofs import compute_records_root
from tests.compatibility.write_fixture import FIXTURE_DIRECTORY
from tests.support.bundles import (
    AuditedConsortium,
    create_spec,
    export_bundle,
    read_ledger_files,
    write_ledger_files,
)
from tests.support.consortium import create_genesis
from tests.support.governance import commit_changes, create_key_rotation
from tests.support.independent_verifier import list_committees, verify_bundle
from tests.support.masked_bundles import MaskedConsortium
from tests.support.memory_store import MemoryStore


def restart_with_config(consortium, **changes):
    """Change the genesis config of a consortium without model 0, and certify that model."""
    consortium.genesis = replace(consortium.genesis, config=replace(consortium.genesis.config, **changes))
    consortium.consortium_id = consortium.genesis.consortium_id
    consortium.ledger = Ledger(consortium.genesis, MemoryStore())
    consortium.certify_initial_model(consortium.initial_model)


def list_fingerprints(*manifests):
    return {manifest.round_number: manifest.model.fingerprint.hex() for manifest in manifests}


def get_committee(consortium, partition_index=0):
    head = consortium.head
    partitions = plan_partitions(
        consortium.genesis, head.config, head.state.absent_aggregators, head.state.overdue_count
    )
    return partitions[partition_index].organizations


def create_model(consortium, manifest, signers):
    head = consortium.head
    record = consortium.create_model(head, manifest)
    attestations = consortium.sign_as_aggregators(head, Tag.ATTESTATION, manifest, sorted(signers))
    return consortium.sign_holders(
        head, replace(record, attested=replace(record.attested, attestations=attestations))
    )


def create_exclusion(consortium, member, signers):
    value = (consortium.head.state.round.number, member)
    return ExclusionRecord(
        *value, consortium.sign_as_aggregators(consortium.head, Tag.EXCLUSION, value, sorted(signers))
    )


def export_forged_bundle(consortium, tmp_path, record):
    """Export every round from 1, as if a quorum had committed `record` as the last one of its type."""
    paths = export_bundle(consortium, tmp_path, 1, consortium.head.state.round.number - 1)
    proof, blocks = read_ledger_files(paths[0])
    first_index = max(index for index, block in enumerate(blocks) if type(block.records[0]) is type(record))
    for index in range(first_index, len(blocks)):
        records = (record,) if index == first_index else blocks[index].records
        parent = blocks[index - 1].header.compute_digest()
        header = replace(blocks[index].header, parent=parent, records_root=compute_records_root(records))
        blocks[index] = replace(blocks[index], header=header, records=records)
    anchor = replace(proof.anchor, commit=consortium.create_commit_proof(blocks[-1].header))
    write_ledger_files(paths[0], replace(proof, anchor=anchor), blocks)
    return paths


def check_rejection(consortium, paths, message):
    with pytest.raises((ValueError, BadSignatureError), match=message):
        verify_bundle(*paths)
    with pytest.raises(CheckError):
        verify_export(paths[0], consortium.genesis)


@pytest.fixture
def consortium():
    """Ten members that all aggregate, with round 1 closed."""
    consortium = AuditedConsortium(10, create_spec(70_000), has_initial_model=False, aggregator_count=10)
    restart_with_config(consortium, members_aggregate=True)
    for index in range(10):
        consortium.submit(index)
    consortium.close()
    return consortium


@pytest.mark.parametrize(
    ("element_count", "dtype", "slice_count"),
    [(32768, "float32", 1), (119 * 32768, "bfloat16", 119), (119 * 32768 + 1, "float16", 60)],
)
def test_model_is_reproduced_for_any_slice_count(tmp_path, element_count, dtype, slice_count):
    consortium = AuditedConsortium(spec=create_spec(element_count, dtype))
    assert consortium.genesis.update_shape.slice_count == slice_count
    consortium.submit(1, consortium.create_payload(scale=40))
    expected = list_fingerprints(consortium.finish_round())
    assert verify_bundle(*export_bundle(consortium, tmp_path, 0, 1)) == expected


@pytest.mark.parametrize("seed", range(60))
def test_committees_equal_those_of_plan_partitions(seed):
    generator = random.Random(seed)
    member_count, slice_count = generator.choice([4, 7, 13, 40]), generator.choice([1, 2, 7, 41, 119])
    genesis, region_count = create_genesis(member_count, slice_count=slice_count), generator.randint(1, 12)
    members = tuple(
        replace(
            member,
            region=f"region-{generator.randrange(region_count)}",
            link_mbit=generator.choice([100, 1000, 10000]),
            aggregator=replace(member.aggregator, other_addresses=("127.0.0.1:1",) * generator.randrange(3)),
        )
        for member in genesis.config.members
    )
    names = generator.sample([member.name for member in members], generator.randint(1, member_count))
    threshold = generator.randint(1, min(len(names), 4))
    config = replace(
        genesis.config, members=members, aggregators=tuple(names), aggregator_threshold=threshold
    )
    for absent_count in (0, 1, generator.randint(0, len(names)), len(names)):
        absent = generator.sample(names, absent_count)
        overdue_count = generator.choice((0, 0, 1, 2))
        partitions = plan_partitions(genesis, config, tuple(sorted(absent)), overdue_count)
        expected = [partition.organizations for partition in partitions for _ in partition.slices]
        assert (
            list_committees(msgspec.to_builtins(config), slice_count, set(absent), overdue_count) == expected
        )


def test_substitute_of_an_absent_aggregator_signs_only_in_that_round(consortium, tmp_path, capsys):
    committee = get_committee(consortium)
    absent, *present = sorted(committee)
    consortium.commit(consortium.ledger, consortium.create_absence(consortium.head, absent))
    (substitute,) = get_committee(consortium) - committee
    outsiders = sorted(get_committee(consortium, -1) - get_committee(consortium))
    consortium.commit(consortium.ledger, create_exclusion(consortium, "member-04", outsiders))
    manifest, signers = consortium.aggregate(), sorted([substitute, *present[:2]])
    consortium.commit(consortium.ledger, consortium.create_decision(consortium.head, manifest, signers))
    consortium.commit(consortium.ledger, create_model(consortium, manifest, signers))
    assert verify_bundle(*export_bundle(consortium, tmp_path, 1, 1)) == list_fingerprints(manifest)
    assert capsys.readouterr().err == ""
    record = create_model(consortium, consortium.finish_round(), signers)
    shutil.rmtree(tmp_path / "bundle")
    check_rejection(consortium, export_forged_bundle(consortium, tmp_path, record), "wrong committee")


def test_added_standbys_sign_an_overdue_round_and_the_anchor_may_be_overdue(consortium, tmp_path):
    committee = get_committee(consortium)
    consortium.commit(consortium.ledger, consortium.create_overdue(consortium.head))
    manifest, signers = consortium.aggregate(), sorted(get_committee(consortium) - committee)
    consortium.commit(consortium.ledger, create_model(consortium, manifest, signers))
    consortium.close()
    consortium.commit(consortium.ledger, consortium.create_overdue(consortium.head))
    assert verify_bundle(*export_bundle(consortium, tmp_path, 1, 1)) == list_fingerprints(manifest)


def test_anchor_state_may_have_a_decision_and_an_absent_aggregator(consortium, tmp_path):
    manifest = consortium.certify(consortium.aggregate())
    consortium.close()
    consortium.commit(consortium.ledger, consortium.create_absence(consortium.head, "member-09"))
    consortium.commit(consortium.ledger, consortium.create_decision(consortium.head))
    assert verify_bundle(*export_bundle(consortium, tmp_path, 1, 1)) == list_fingerprints(manifest)


@pytest.mark.parametrize(
    ("fault", "message"),
    [
        ("absence_without_quorum", "wrong quorum"),
        ("exclusion_by_two_committees", "wrong committee"),
        ("exclusion_of_another_update", "wrong unreadable members"),
        ("decision_by_last_committee", "wrong committee"),
        ("decision_with_other_signatures", "Signature was forged"),
        ("decision_unlike_manifest", "wrong decision"),
        ("model_by_last_committee", "wrong committee"),
        ("model_below_threshold", "wrong signer count"),
        ("model_with_repeated_signer", "wrong signer order"),
        ("model_without_an_update", "wrong input set"),
        ("model_of_another_parent", "wrong input set"),
    ],
)
def test_invalid_record_that_a_quorum_committed_is_rejected(consortium, tmp_path, fault, message):
    consortium.commit(consortium.ledger, consortium.create_absence(consortium.head, "member-09"))
    first, last = get_committee(consortium), get_committee(consortium, -1)
    consortium.commit(consortium.ledger, create_exclusion(consortium, "member-04", last))
    head, manifest = consortium.head, consortium.aggregate()
    decision = consortium.create_decision(head, manifest)
    other_decision = consortium.create_decision(head, consortium.aggregate({"member-05": "corrupt_payload"}))
    records = {
        "absence_without_quorum": consortium.create_absence(head, "member-09", range(6)),
        "exclusion_by_two_committees": create_exclusion(consortium, "member-04", first ^ last),
        "exclusion_of_another_update": create_exclusion(consortium, "member-05", first),
        "decision_by_last_committee": consortium.create_decision(head, manifest, sorted(last)),
        "decision_with_other_signatures": replace(decision, signatures=other_decision.signatures),
        "decision_unlike_manifest": other_decision,
        "model_by_last_committee": create_model(consortium, manifest, last),
        "model_below_threshold": create_model(consortium, manifest, sorted(first)[:2]),
        "model_with_repeated_signer": create_model(consortium, manifest, [min(first)] * 3),
        "model_without_an_update": create_model(
            consortium, replace(manifest, inputs=manifest.inputs[1:]), first
        ),
        "model_of_another_parent": create_model(consortium, replace(manifest, parent=bytes(32)), first),
    }
    consortium.commit(consortium.ledger, decision)
    consortium.certify(manifest)
    check_rejection(consortium, export_forged_bundle(consortium, tmp_path, records[fault]), message)


@pytest.mark.parametrize("subject", ["parent", "input", "model"])
def test_changed_payload_is_rejected(consortium, tmp_path, subject):
    manifest = consortium.certify(consortium.aggregate())
    paths = export_bundle(consortium, tmp_path, 1, 1)
    fingerprints = {
        "parent": manifest.parent,
        "input": manifest.inputs[0].fingerprint,
        "model": manifest.model.fingerprint,
    }
    path = paths[0] / get_payload_name(fingerprints[subject])
    payload = path.read_bytes()
    first, second, third = (len(consortium.layout.header) + index * 4 * 32768 for index in range(3))
    swapped_slices = payload[:first] + payload[second:third] + payload[first:second] + payload[third:]
    flipped_bits = [
        payload[:offset] + bytes([payload[offset] ^ 1]) + payload[offset + 1 :]
        for offset in (20, first - 1, first, second, len(payload) - 4)
    ]
    for changed in (payload + bytes(4), payload[:-4], swapped_slices, *flipped_bits):
        path.write_bytes(changed)
        check_rejection(consortium, paths, "wrong payload")


def test_roles_select_the_validators_and_the_total_weight(tmp_path):
    """The weights of members 4 and 5 are so large that counting either changes the rounding of the sums."""
    consortium = AuditedConsortium(7, create_spec(1000), has_initial_model=False, min_updates=3)
    members = list(consortium.genesis.config.members)
    members[3] = replace(members[3], roles=("trainer",), validator=None, storage_nodes=(), aggregator=None)
    members[4] = replace(members[4], roles=("validator", "storage"), weight=2**40)
    members[5] = replace(members[5], weight=2**40)
    restart_with_config(consortium, members=tuple(members))
    commit_changes(consortium, consortium.ledger, SetState("member-05", "suspended"))
    for _ in range(2):
        for index in (0, 1, 2, 3):
            consortium.submit(index)
        consortium.close()
        manifest = consortium.certify(consortium.aggregate())
    assert verify_bundle(*export_bundle(consortium, tmp_path, 2, 2)) == list_fingerprints(manifest)


def test_update_that_a_proposal_revoked_is_not_in_the_input_set(tmp_path):
    consortium = AuditedConsortium()
    fingerprint = consortium.submit(0).signed.statement.fingerprint
    commit_changes(consortium, consortium.ledger, RevokeUpdate(1, "member-00", fingerprint))
    for index in (1, 2, 3):
        consortium.submit(index)
    consortium.close()
    expected = list_fingerprints(consortium.certify(consortium.aggregate()))
    assert verify_bundle(*export_bundle(consortium, tmp_path, 1, 1)) == expected


def test_signatures_after_a_key_change_are_reported_as_unchecked(tmp_path, capsys):
    consortium = AuditedConsortium()
    consortium.commit(
        consortium.ledger, create_key_rotation(consortium, consortium.head, "member-00", "aggregator")
    )
    expected = list_fingerprints(consortium.finish_round())
    assert verify_bundle(*export_bundle(consortium, tmp_path, 1, 1)) == expected
    assert "signatures after record 2 are unchecked" in capsys.readouterr().err


@pytest.mark.parametrize("first_round", [0, 3, 4, 6])
def test_version_2_round_may_have_a_version_1_parent(tmp_path, first_round):
    consortium = AuditedConsortium(spec=create_spec(70_000), version=1)
    manifests = [consortium.finish_round()]
    consortium.upgrade_ledger()
    manifests += [consortium.finish_round(), consortium.finish_round()]
    commit_changes(consortium, consortium.ledger, RollBack(1, manifests[0].model.fingerprint))
    manifests.append(consortium.finish_round())
    expected = list_fingerprints(*(item for item in manifests if item.round_number >= first_round))
    assert verify_bundle(*export_bundle(consortium, tmp_path, first_round, 6)) == expected


def test_version_1_fingerprint_of_a_version_2_input_is_rejected(tmp_path):
    consortium = AuditedConsortium(version=1)
    consortium.upgrade_ledger()
    fingerprint = consortium.add_payload(consortium.create_payload(), consortium.layout.length)
    update = consortium.create_update(consortium.head, "member-00", fingerprint=fingerprint)
    consortium.commit(consortium.ledger, update)
    consortium.finish_round()
    check_rejection(consortium, export_bundle(consortium, tmp_path, 2, 2), "wrong payload fingerprint")


@pytest.mark.parametrize("is_genesis_model", [True, False])
@pytest.mark.parametrize("first_round", [0, 1])
def test_model_zero_after_an_upgrade_in_round_zero_is_compared(tmp_path, first_round, is_genesis_model):
    consortium = AuditedConsortium(version=1, has_initial_model=False)
    consortium.upgrade_ledger()
    payload = consortium.initial_model
    consortium.certify_initial_model(payload if is_genesis_model else payload[:-4] + bytes(4))
    expected = list_fingerprints(consortium.finish_round())
    paths = export_bundle(consortium, tmp_path, first_round, 1)
    if is_genesis_model:
        assert verify_bundle(*paths) == expected
    else:
        check_rejection(consortium, paths, "wrong model 0")


def test_bundle_of_the_first_release_verifies_up_to_its_weight_change(tmp_path, capsys):
    with tarfile.open(FIXTURE_DIRECTORY / "0.1.0.tar.xz") as archive:
        archive.extractall(tmp_path, filter="tar")
    models = json.loads((tmp_path / "expected.json").read_text())["models"]
    expected = {number: models[number]["fingerprint"] for number in (1, 2)}
    assert verify_bundle(tmp_path / "exports" / "rounds", tmp_path / "cluster" / "genesis.json") == expected
    assert "round 3 is not reproduced" in capsys.readouterr().err


@pytest.mark.parametrize("rule", ["clipped_mean", "scaled_clipped_mean"])
@pytest.mark.parametrize("first_round", [0, 3, 4])
def test_masked_models_are_reproduced(tmp_path, rule, first_round):
    """Round 2 has a dropout and both kinds of exclusion, and the failed round 3 sets the next baseline."""
    consortium = MaskedConsortium(6, create_spec(70_000), rule)
    manifests = [consortium.finish_round()]
    consortium.submit(0, projection=bytes(1024))
    for index in range(1, 5):
        consortium.submit(index, consortium.create_payload(scale=5 if index == 1 else 0.1))
    consortium.close()
    manifests.append(consortium.certify(consortium.aggregate({"member-00": "projection_mismatch"})))
    assert [item.reason for item in manifests[1].excluded] == ["projection_mismatch", "over_bound"]
    for index in range(4):
        consortium.submit(index, consortium.create_payload(scale=0.3))
    consortium.close()
    consortium.commit(consortium.ledger, consortium.create_decision(consortium.head))
    consortium.commit(consortium.ledger, consortium.create_failure(consortium.head))
    manifests.append(consortium.finish_round())
    expected = list_fingerprints(*(item for item in manifests if item.round_number >= first_round))
    assert verify_bundle(*export_bundle(consortium, tmp_path, first_round, 4)) == expected


@pytest.mark.parametrize("lie", ["exclusions", "model fingerprint"])
def test_lie_in_a_masked_round_is_rejected(tmp_path, lie):
    consortium = MaskedConsortium()
    for index in range(4):
        consortium.submit(index)
    consortium.close()
    manifest = consortium.aggregate({"member-02": "projection_mismatch"} if lie == "exclusions" else {})
    if lie != "exclusions":
        model = consortium.payloads[manifest.model.fingerprint]
        manifest = consortium.set_model(manifest, consortium.add_payload(model[:-4] + bytes(4)))
    consortium.certify(manifest)
    check_rejection(consortium, export_bundle(consortium, tmp_path, 1, 1), f"wrong {lie}")
