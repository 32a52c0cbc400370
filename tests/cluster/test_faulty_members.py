"""Nothing that a member forges, replays or corrupts reaches the model. Each test uses one round."""

import asyncio
import dataclasses
from contextlib import ExitStack

import numpy as np
import pytest
from msgspec.structs import replace

from fedvault.aggregation.partitions import plan_partitions
from fedvault.coordination import jobs
from fedvault.errors import FedvaultError, IntegrityError, RefusedError
from fedvault.formats.blobs import get_parts
from fedvault.shards.geometry import Geometry
from tests.cluster.harness import PRIVACIES, THREE_AGGREGATORS, TIMEOUT, wait_until, write_sliced_layout
from tests.support.faulty_aggregators import count_finished_jobs, hold_jobs
from tests.support.faulty_members import CraftedUpdate
from tests.support.faulty_rounds import MANUAL_CLOSE, ControlledRound
from tests.support.faulty_servers import count_faults, run_faulty, start_faulty
from tests.support.faulty_storage import stall_reads
from tests.support.masked_rounds import CraftedMaskedUpdate, craft_valid_update

# Plaintext comes first, so that its tests share one cluster with those that have the `plaintext` marker.
with_both_privacies = pytest.mark.parametrize(
    "module_privacy", PRIVACIES[::-1], indirect=True, scope="module"
)

SENDER, COMPETITOR = "member-00", "member-01"
OTHERS = ["member-01", "member-02", "member-03"]
SLICE_COUNT = 7


@pytest.fixture(scope="module")
def shared_cluster(create_module_cluster, tmp_path_factory):
    directory = tmp_path_factory.mktemp("layout")
    layout = write_sliced_layout(directory, SLICE_COUNT)
    cluster = create_module_cluster(layout=layout, aggregation=THREE_AGGREGATORS, rounds=MANUAL_CLOSE)
    start_faulty(cluster, hold_jobs, cluster.list_names("aggregator"), directory)
    return cluster


@pytest.fixture
def current(shared_cluster):
    return ControlledRound(shared_cluster)


@pytest.fixture
def update(current):
    return craft_valid_update(current, SENDER)


def finish_round(current, members=OTHERS, excluded=None):
    current.submit_updates(OTHERS)
    current.close()
    return current.check_model(members, excluded)


def get_error_code(function, *arguments):
    with pytest.raises(FedvaultError) as caught:
        function(*arguments)
    return caught.value.code


def count_jobs(cluster, job_type):
    return np.array(
        [count_finished_jobs(cluster, name, job_type) for name in cluster.list_names("aggregator")]
    )


def wait_for_aggregators(cluster, round_number):
    names = cluster.list_names("aggregator")
    wait_until(lambda: all(cluster.get_status(name).round_number == round_number for name in names))


def announce_until_read(update, holders):
    """Return once every aggregator has read a partition of the announced update."""
    wait_for_aggregators(update.cluster, update.header.round_number)
    read_counts = count_jobs(update.cluster, jobs.ReadInput)
    update.announce(holders)
    wait_until(lambda: all(count_jobs(update.cluster, jobs.ReadInput) > read_counts))


@pytest.mark.parametrize("forgery", [{"signer": COMPETITOR}, {"consortium_id": bytes(32)}], ids=str)
@with_both_privacies
def test_statement_with_another_key_or_consortium_is_refused(current, update, forgery):
    signed = update.sign_statement(**forgery)
    assert get_error_code(update.upload_shards, signed) == "unauthorized"
    assert get_error_code(update.submit_record, update.create_record(**forgery)) == "unauthorized"
    finish_round(current)
    assert current.list_evidence() == []


@with_both_privacies
def test_statement_from_an_earlier_round_is_refused(current, update):
    record = update.create_record()
    finish_round(current)
    later = ControlledRound(current.cluster)
    assert get_error_code(update.submit_record, record) == "round_closed"
    blob = replace(update.statement.blob, header=replace(update.header, round_id=later.number))
    renumbered = replace(record.signed, statement=replace(update.statement, blob=blob))
    assert get_error_code(update.submit_record, replace(record, signed=renumbered)) == "unauthorized"
    finish_round(later)


@with_both_privacies
def test_certified_update_cannot_be_repeated_on_a_later_model(current):
    current.submit_updates([SENDER])
    finish_round(current, current.cluster.members)
    later = ControlledRound(current.cluster)
    replay = craft_valid_update(later, SENDER, current.updates[SENDER])
    assert get_error_code(replay.submit_record) == "replay"
    finish_round(later)


def swap_payload(update, competitor):
    if update.statement.masking:
        # The inspectors' challenge binds the fingerprint, so the payload changes instead.
        masked = dataclasses.replace(update.masked, payload=competitor.masked.payload)
        other = CraftedMaskedUpdate(update.cluster, SENDER, update.head, masked)
        update.shards, update.table, update.statement = other.shards, other.table, other.statement
    else:
        update.change_statement(fingerprint=competitor.statement.fingerprint)


def copy_ciphertext(update, competitor):
    update.table = competitor.table
    update.set_shards(competitor.shards)
    update.set_wrapped_key(competitor.statement.wrapped_key)
    if not update.statement.masking:
        update.change_statement(fingerprint=competitor.statement.fingerprint)


def corrupt_parity(update, competitor):
    update.set_shards([*update.shards[:-1], competitor.shards[-1]])


def corrupt_wrapped_key(update, competitor):
    update.set_wrapped_key(update.statement.wrapped_key[::-1])


@pytest.mark.parametrize("corrupt", [swap_payload, copy_ciphertext, corrupt_parity, corrupt_wrapped_key])
@with_both_privacies
def test_corrupt_payload_is_excluded_and_never_returned(current, update, corrupt):
    corrupt(update, craft_valid_update(current, COMPETITOR))
    update.submit_record()
    finish_round(current, excluded={SENDER: "corrupt_payload"})
    with pytest.raises(IntegrityError):
        current.auditor.get_update(current.number, SENDER, timeout=TIMEOUT)


@with_both_privacies
def test_record_without_every_receipt_is_refused(current, update):
    record = update.create_record()
    for receipts in (record.receipts[:-1], (*record.receipts[:-1], record.receipts[0])):
        with pytest.raises(FedvaultError):
            update.client.run(update.submit_through(SENDER, replace(record, receipts=receipts)), TIMEOUT)
    finish_round(current)


def set_last_value(value):
    return lambda tensor: np.append(tensor.ravel()[:-1], tensor.dtype.type(value)).reshape(tensor.shape)


@pytest.mark.parametrize(
    ("change_tensor", "expected_reason"),
    [
        (set_last_value(np.nan), "non_finite"),
        (set_last_value(-np.inf), "non_finite"),
        (set_last_value(3e38), "out_of_range"),
        (np.transpose, "spec_mismatch"),
        (lambda tensor: tensor[1:], "spec_mismatch"),
    ],
    ids=["nan", "infinity", "huge", "transposed", "short"],
)
@pytest.mark.plaintext("a masked update has no tensors")
def test_invalid_tensor_is_excluded(current, change_tensor, expected_reason):
    tensors = current.updates[SENDER]
    tensors[min(tensors)] = change_tensor(tensors[min(tensors)])
    current.submit_updates([SENDER], skip_checks=True)
    finish_round(current, excluded={SENDER: expected_reason})


def create_invalid_update(current, verdicts):
    """Return the sender's update with one defect in each slice of `verdicts`, which is by slice index."""

    def change_payload(payload):
        for index, verdict in verdicts.items():
            elements, header = get_parts(payload, current.cluster.genesis.update_shape.locate_slice(index))
            if verdict == "spec_mismatch":
                header[-1] ^= 1
            elif verdict != "corrupt_payload":
                np.frombuffer(elements, "<f4")[-1] = np.nan if verdict == "non_finite" else 3e38

    update = CraftedUpdate(current.cluster, SENDER, current.updates[SENDER], change_payload)
    for index, verdict in verdicts.items():
        if verdict == "corrupt_payload":
            Geometry(update.header).get_chunk(update.shards[-1], index)[0] ^= 1
    update.set_shards(update.shards)
    return update


@pytest.mark.parametrize(
    ("verdicts", "expected_reason"),
    [
        ({3: "corrupt_payload"}, "corrupt_payload"),
        ({6: "spec_mismatch"}, "spec_mismatch"),
        ({0: "non_finite"}, "non_finite"),
        ({6: "out_of_range"}, "out_of_range"),
        ({0: "out_of_range", 6: "non_finite"}, "non_finite"),
        ({0: "non_finite", 3: "spec_mismatch", 6: "out_of_range"}, "spec_mismatch"),
        ({0: "spec_mismatch", 3: "non_finite", 6: "corrupt_payload"}, "corrupt_payload"),
    ],
)
@pytest.mark.plaintext("a masked update has no tensors")
def test_invalid_slice_excludes_the_update_from_every_partition(current, verdicts, expected_reason):
    genesis = current.cluster.genesis
    for partition in plan_partitions(genesis, genesis.config):
        assert len(verdicts.keys() & partition.slices) <= 1
    create_invalid_update(current, verdicts).submit_record()
    finish_round(current, excluded={SENDER: expected_reason})


@pytest.mark.plaintext("a masked update has no tensors")
def test_wrong_length_precedes_a_corrupt_payload(current):
    tensors = {name: tensor[1:] for name, tensor in current.updates[SENDER].items()}
    update = CraftedUpdate(current.cluster, SENDER, tensors)
    corrupt_wrapped_key(update, None)
    update.submit_record()
    finish_round(current, excluded={SENDER: "spec_mismatch"})


@pytest.mark.plaintext("test_masked_attacks.py has the masked bounds")
def test_scaled_update_is_clipped(current):
    current.scale_update(SENDER, 1000)
    current.submit_updates([SENDER])
    model = finish_round(current, current.cluster.members)
    assert [item.clip_factor < 0.01 for item in model.manifest.inputs] == [True, False, False, False]


@with_both_privacies
def test_one_of_two_updates_through_two_validators_is_certified(current, update):
    current.scale_update(SENDER, -1)
    second = craft_valid_update(current, SENDER)
    calls = [
        item.submit_through(validator, item.create_record())
        for item, validator in ((update, "member-01"), (second, "member-03"))
    ]

    async def submit_both():
        return await asyncio.gather(*calls, return_exceptions=True)

    results = update.client.run(submit_both(), TIMEOUT)
    assert [result.code for result in results if isinstance(result, RefusedError)] == ["conflict"]
    assert current.list_evidence() == [("conflicting_updates", SENDER)]
    current.updates[SENDER] = (second if isinstance(results[0], RefusedError) else update).tensors
    finish_round(current, current.cluster.members)


@pytest.mark.parametrize("is_before_close", [True, False])
@with_both_privacies
def test_revocation_counts_only_before_the_close(current, is_before_close):
    current.submit_updates()
    steps = [lambda: current.cluster.get_client(SENDER).revoke_update(current.number, "test"), current.close]
    for step in steps if is_before_close else steps[::-1]:
        step()
    current.check_model(OTHERS if is_before_close else None)


@pytest.mark.plaintext("a masked model is computed only after the decision")
def test_revocation_seen_together_with_the_close_is_no_evidence_against_an_aggregator(current):
    """A complete round's model is computed before the close, and must not be attested once it is outdated."""
    cluster, aggregators = current.cluster, current.cluster.list_names("aggregator")
    wait_for_aggregators(cluster, current.number)
    computed_counts = count_jobs(cluster, jobs.ComputePartition)
    current.submit_updates()
    wait_until(lambda: all(count_jobs(cluster, jobs.ComputePartition) > computed_counts))
    cluster.pause(*aggregators)
    try:
        # This evidence is the block that answers the aggregators' pending requests for the next head.
        with pytest.raises(RefusedError):
            cluster.get_client(COMPETITOR).submit_update(
                current.updates[SENDER], current.number, skip_checks=True
            )
        cluster.get_client(SENDER).revoke_update(current.number, "test")
        current.close()
    finally:
        cluster.resume(*aggregators)
    current.check_model(OTHERS)
    finish_round(ControlledRound(cluster))
    assert current.list_evidence() == [("conflicting_updates", COMPETITOR)]


@with_both_privacies
def test_announced_update_that_is_never_certified_is_no_input(current, update):
    announce_until_read(update, [receipt.node_id for receipt in update.upload_shards()])
    finish_round(current)


@with_both_privacies
def test_announced_update_is_replaced_by_the_certified_one(current, update):
    announce_until_read(update, [receipt.node_id for receipt in update.upload_shards()])
    current.scale_update(SENDER, -1)
    current.submit_updates([SENDER])
    finish_round(current, current.cluster.members)


@with_both_privacies
def test_announced_holders_may_be_false(current, update):
    update.announce([10**6] * 64)
    update.submit_record()
    finish_round(current, current.cluster.members)


@pytest.mark.parametrize("is_resumed", [False, True])
@with_both_privacies
def test_sender_that_announces_and_stalls_does_not_hold_up_the_round(current, update, is_resumed):
    wait_for_aggregators(current.cluster, current.number)
    update.announce([0, *[None] * (update.header.code.shard_count - 1)])
    current.submit_updates(OTHERS)
    if is_resumed:
        update.submit_record()
    current.close()
    current.check_model(None if is_resumed else OTHERS)


@pytest.mark.parametrize("paused_count", [0, 1])
@with_both_privacies
def test_announced_update_whose_holders_stop_answering_does_not_hold_up_the_round(
    current, tmp_path, paused_count
):
    """With one of the three aggregators paused, the round needs both of the others."""
    cluster, nodes = current.cluster, current.cluster.list_names("storage")
    with run_faulty(cluster, stall_reads, nodes, SENDER, tmp_path), ExitStack() as stack:
        update = craft_valid_update(current, SENDER)
        wait_for_aggregators(cluster, current.number)
        fault_count = count_faults(cluster, *nodes)
        update.announce([receipt.node_id for receipt in update.upload_shards()])
        wait_until(lambda: count_faults(cluster, *nodes) > fault_count)
        if paused_count:
            last_aggregator = cluster.list_names("aggregator")[-1]
            cluster.pause(last_aggregator)
            stack.callback(cluster.resume, last_aggregator)
        finish_round(current)
