"""Trainers, inspectors and aggregators lie in masked rounds. docs/masking.md has the rules that stop them."""

import numpy as np
import pytest
from msgspec.structs import replace

from fedvault.coordination import jobs
from fedvault.errors import InvalidInputError
from fedvault.formats.blobs import list_holders
from fedvault.formats.encoding import encode
from fedvault.formats.round_records import FailureRecord
from fedvault.masking.seeds import split_seeds
from tests.cluster.harness import TIMEOUT, wait_until, write_sliced_layout
from tests.support import faulty_aggregators as behaviors
from tests.support.faulty_rounds import MANUAL_CLOSE
from tests.support.faulty_servers import run_faulty, start_faulty
from tests.support.masked_rounds import INSPECTORS, MASKED, CraftedMaskedUpdate, MaskedRound, approve_any_norm
from tests.support.masked_words import mask_words, scale_words

LIAR = "member-03"


@pytest.fixture(scope="module")
def shared_cluster(create_module_cluster, tmp_path_factory):
    aggregators = [f"member-{index:02}" for index in range(5)]
    return create_module_cluster(
        7,
        storage_nodes=1,
        layout=write_sliced_layout(tmp_path_factory.mktemp("layout"), 5),
        aggregation=MASKED | {"aggregators": aggregators, "threshold": 3, "inspectors": INSPECTORS},
        rounds=MANUAL_CLOSE,
    )


def finish_without_liar(current, reason):
    current.submit_others()
    current.close()
    return current.check_model([name for name in current.cluster.members if name != LIAR], {LIAR: reason})


def read_round_records(current):
    ledger = current.auditor.session.ledger
    entries = [item for item in current.auditor.list_records() if item.round_number == current.number]
    return [current.auditor.run(ledger.get_record(item.index)).record for item in entries]


def test_first_round_excludes_oversized_update(create_cluster):
    current = MaskedRound(create_cluster(aggregation=MASKED, rounds=MANUAL_CLOSE))
    current.scale_update(LIAR, 1000)
    finish_without_liar(current, "over_bound")
    current = MaskedRound(current.cluster)
    current.scale_update(LIAR, 5)
    factors = {item.member: item.clip_factor for item in current.finish().manifest.inputs}
    assert factors.pop(LIAR) < 0.5 and set(factors.values()) == {1.0}


def test_false_projection_is_excluded(shared_cluster):
    current = MaskedRound(shared_cluster)
    projected = current.compute_words(LIAR)
    words = projected.copy()
    words[-1] += 2**30
    current.craft_update(LIAR, words, projected).submit_record()
    finish_without_liar(current, "projection_mismatch")


def test_copy_of_a_revoked_masked_update_reaches_no_model(shared_cluster):
    """The copier reads the victim's masked words, and submits them unchanged under its own seeds."""
    cluster, current, victim = shared_cluster, MaskedRound(shared_cluster), "member-00"
    current.submit_updates([victim])
    original = cluster.get_client(LIAR).get_update(current.number, victim, timeout=TIMEOUT)
    cluster.get_client(victim).revoke_update(current.number, "test", timeout=TIMEOUT)
    zeros = np.zeros(current.parameters.element_count, np.int32)
    masks = current.craft_update(LIAR, zeros).masked
    copied, own = (np.frombuffer(item.payload, np.int32)[-len(zeros) :] for item in (original, masks))

    def submit_copy(projected_words):
        arguments = masks.seeds, copied - own, original.masking.norm, projected_words
        masked = mask_words(current.parameters, LIAR, *arguments)
        assert masked.fingerprint.hex() == original.fingerprint
        CraftedMaskedUpdate(cluster, LIAR, current.head, masked).submit_record()

    with pytest.raises(InvalidInputError, match=r"inspectors refuse the update .* exceeds limit="):
        submit_copy(None)
    submit_copy(zeros)
    others = [name for name in cluster.members if name not in (victim, LIAR)]
    current.submit_updates(others)
    current.close()
    current.check_model(others, {LIAR: "projection_mismatch"})


def test_announcement_with_another_challenge_excludes_no_update(shared_cluster, tmp_path):
    cluster, names = shared_cluster, shared_cluster.list_names("aggregator")
    current = MaskedRound(cluster)
    start_faulty(cluster, behaviors.hold_jobs, names, tmp_path)
    update = current.craft_update(LIAR)
    record, protection = update.create_record(), update.statement.protection
    masking = replace(protection.masking, attempt=protection.masking.attempt + 1)
    update.change_statement(protection=replace(protection, masking=masking))
    counts = {name: behaviors.count_finished_jobs(cluster, name, jobs.ProjectInput) for name in names}
    update.announce(list_holders(record.receipts))
    wait_until(
        lambda: (
            sum(
                behaviors.count_finished_jobs(cluster, name, jobs.ProjectInput) > counts[name]
                for name in names
            )
            >= 3
        )
    )
    update.submit_record(record)
    current.submit_others()
    current.close()
    current.check_model()


def test_false_pair_seeds_change_no_sum(shared_cluster):
    current = MaskedRound(shared_cluster)
    current.craft_update(LIAR, false_peers=["member-00", "member-05", "member-06"]).submit_record()
    current.submit_updates([name for name in shared_cluster.members[:6] if name != LIAR])
    current.close()
    current.check_model(shared_cluster.members[:6])


def test_replaced_key_opens_no_update(shared_cluster):
    """As an input, the sender would release its self seed and every pair seed, and so its whole mask."""
    current = MaskedRound(shared_cluster)
    update = current.craft_update(LIAR, false_peers=set(shared_cluster.members) - {LIAR})
    update.submit_record()
    finish_without_liar(current, "seed_mismatch")
    assert set(split_seeds(update.masked.seeds)).isdisjoint(split_seeds(current.read_model_record().seeds))


def test_approved_updates_fail_no_sum(shared_cluster):
    """Every trainer sends the same direction. The two liars have twice their limit, the others all of it."""
    cluster = shared_cluster
    with run_faulty(cluster, approve_any_norm, cluster.list_names("inspector")[:2]):
        current = MaskedRound(cluster)
        direction = current.get_delta(LIAR)
        for index, member in enumerate(cluster.members):
            words = scale_words(direction, (2 if index < 2 else 1) * current.get_limit(member))
            current.craft_update(member, words).submit_record()
        current.close()
        current.check_model()


def test_garbage_publishes_no_seed(shared_cluster):
    cluster = shared_cluster
    with run_faulty(cluster, approve_any_norm, cluster.list_names("inspector")[:2]):
        current = MaskedRound(cluster)
        current.craft_update(LIAR, current.create_random_words()).submit_record()
        for member in set(cluster.members) - {LIAR}:
            current.craft_update(member).submit_record()
        current.close()
        parent = current.auditor.wait_for_parent(current.number + 1, TIMEOUT)
    assert parent.fingerprint == current.parent.fingerprint
    records = read_round_records(current)
    assert [item.reason for item in records if isinstance(item, FailureRecord)] == ["oversized_sum"]
    published = encode(records)
    assert not any(seed in published for item in current.crafted.values() for seed in split_seeds(item.seeds))
    assert current.list_evidence() == []
    MaskedRound(cluster).finish()


def test_round_fails_when_no_inspector_releases_seeds(shared_cluster):
    cluster = shared_cluster
    current = MaskedRound(cluster)
    with run_faulty(cluster, behaviors.shorten_seed_timeout, cluster.list_names("aggregator")):
        current.submit_updates()
        cluster.kill(*cluster.list_names("inspector"))
        current.close()
        parent = current.auditor.wait_for_parent(current.number + 1, TIMEOUT)
    cluster.start()
    assert parent.fingerprint == current.parent.fingerprint
    assert [item.reason for item in read_round_records(current) if isinstance(item, FailureRecord)] == [
        "missing_seed"
    ]
    MaskedRound(cluster).finish()


@pytest.mark.parametrize(
    ("behavior", "has_evidence"),
    [
        (behaviors.report_wrong_projections, False),
        (behaviors.sign_failures, False),
        (behaviors.stop_after_measuring, False),
        (behaviors.attest_wrong_sum, True),
        (behaviors.attest_oversized_sum, True),
    ],
)
def test_two_lying_aggregators_change_no_model_and_fail_no_round(shared_cluster, behavior, has_evidence):
    cluster = shared_cluster
    liars = [machine.organization for machine in MaskedRound(cluster).list_first_committee()[:2]]
    with run_faulty(cluster, behavior, [f"{name}-aggregator" for name in liars]):
        current = MaskedRound(cluster)
        current.finish()
        expected = [("conflicting_attestation", name) for name in sorted(liars) if has_evidence]
        wait_until(lambda: sorted(current.list_evidence()) == expected)
