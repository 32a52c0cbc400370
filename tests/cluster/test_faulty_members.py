"""Nothing that a member forges, replays or corrupts reaches the model. Each test uses one round."""

import asyncio

import numpy as np
import pytest
from msgspec.structs import replace

from fedvault.errors import FedvaultError, IntegrityError, RefusedError
from tests.cluster.harness import TIMEOUT, wait_until
from tests.support.faulty_members import CraftedUpdate
from tests.support.faulty_rounds import MANUAL_CLOSE, ControlledRound
from tests.support.faulty_servers import run_faulty
from tests.support.faulty_storage import stall_reads

SENDER, COMPETITOR = "member-00", "member-01"
OTHERS = ["member-01", "member-02", "member-03"]
ADDED_MESSAGE = "added an update"


@pytest.fixture(scope="module")
def shared_cluster(create_module_cluster):
    cluster = create_module_cluster(start=False, rounds=MANUAL_CLOSE)
    cluster.start(environment={"FEDVAULT_LOG_LEVEL": "debug"})
    return cluster


@pytest.fixture
def current(shared_cluster):
    return ControlledRound(shared_cluster)


@pytest.fixture
def update(current):
    return CraftedUpdate(current.cluster, SENDER, current.updates[SENDER])


def finish_round(current, members=OTHERS, excluded=None):
    current.submit_updates(OTHERS)
    current.close()
    return current.check_model(members, excluded)


def get_error_code(function, *arguments):
    with pytest.raises(FedvaultError) as caught:
        function(*arguments)
    return caught.value.code


def announce_until_added(update, holders):
    """Return once the first aggregator, which is active, has added the announced update to its sums."""
    cluster = update.cluster
    name = f"{cluster.genesis.config.aggregators[0]}-aggregator"
    wait_until(lambda: cluster.get_status(name).round_number == update.header.round_number)
    added_count = cluster.read_log(name).count(ADDED_MESSAGE)
    update.announce(holders)
    wait_until(lambda: cluster.read_log(name).count(ADDED_MESSAGE) > added_count)


@pytest.mark.parametrize("forgery", [{"signer": COMPETITOR}, {"consortium_id": bytes(32)}], ids=str)
def test_statement_with_another_key_or_consortium_is_refused(current, update, forgery):
    signed = update.sign_statement(**forgery)
    assert get_error_code(update.upload_shards, signed) == "unauthorized"
    assert get_error_code(update.submit_record, update.create_record(**forgery)) == "unauthorized"
    finish_round(current)
    assert current.list_evidence() == []


def test_statement_from_an_earlier_round_is_refused(current, update):
    record = update.create_record()
    finish_round(current)
    later = ControlledRound(current.cluster)
    assert get_error_code(update.submit_record, record) == "round_closed"
    blob = replace(update.statement.blob, header=replace(update.header, round_number=later.number))
    renumbered = replace(record.signed, statement=replace(update.statement, blob=blob))
    assert get_error_code(update.submit_record, replace(record, signed=renumbered)) == "unauthorized"
    finish_round(later)


def test_certified_update_cannot_be_repeated_on_a_later_model(current):
    current.submit_updates([SENDER])
    finish_round(current, current.cluster.members)
    later = ControlledRound(current.cluster)
    replay = CraftedUpdate(current.cluster, SENDER, current.updates[SENDER])
    assert get_error_code(replay.submit_record) == "replay"
    finish_round(later)


def swap_payload(update, competitor):
    update.change_statement(fingerprint=competitor.statement.fingerprint)


def copy_ciphertext(update, competitor):
    update.set_shards(competitor.shards)
    statement = competitor.statement
    update.change_statement(fingerprint=statement.fingerprint, wrapped_key=statement.wrapped_key)


def corrupt_parity(update, competitor):
    update.set_shards([*update.shards[:-1], competitor.shards[-1]])


def corrupt_wrapped_key(update, competitor):
    update.change_statement(wrapped_key=update.statement.wrapped_key[::-1])


@pytest.mark.parametrize("corrupt", [swap_payload, copy_ciphertext, corrupt_parity, corrupt_wrapped_key])
def test_corrupt_payload_is_excluded_and_never_returned(current, update, corrupt):
    corrupt(update, CraftedUpdate(current.cluster, COMPETITOR, current.updates[COMPETITOR]))
    update.submit_record()
    finish_round(current, excluded={SENDER: "corrupt_payload"})
    with pytest.raises(IntegrityError):
        current.auditor.get_update(current.number, SENDER, timeout=TIMEOUT)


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
def test_invalid_tensor_is_excluded(current, change_tensor, expected_reason):
    tensors = current.updates[SENDER]
    tensors[min(tensors)] = change_tensor(tensors[min(tensors)])
    current.submit_updates([SENDER], skip_checks=True)
    finish_round(current, excluded={SENDER: expected_reason})


def test_scaled_update_is_clipped(current):
    current.scale_update(SENDER, 1000)
    current.submit_updates([SENDER])
    model = finish_round(current, current.cluster.members)
    assert [item.clip_factor < 0.01 for item in model.manifest.inputs] == [True, False, False, False]


def test_one_of_two_updates_through_two_validators_is_certified(current, update):
    current.scale_update(SENDER, -1)
    second = CraftedUpdate(current.cluster, SENDER, current.updates[SENDER])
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
def test_revocation_counts_only_before_the_close(current, is_before_close):
    current.submit_updates()
    steps = [lambda: current.cluster.get_client(SENDER).revoke_update(current.number, "test"), current.close]
    for step in steps if is_before_close else steps[::-1]:
        step()
    current.check_model(OTHERS if is_before_close else None)


def test_revocation_seen_together_with_the_close_is_no_evidence_against_an_aggregator(current):
    """A complete round's model is computed before the close, and must not be attested once it is outdated."""
    cluster, aggregators = current.cluster, current.cluster.list_names("aggregator")

    def count_messages(message):
        return np.array([cluster.read_log(name).count(message) for name in aggregators])

    wait_until(lambda: all(cluster.get_status(name).round_number == current.number for name in aggregators))
    encoded_counts = count_messages("encoded the model")
    current.submit_updates()
    wait_until(lambda: all(count_messages("encoded the model") > encoded_counts))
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


def test_announced_update_that_is_never_certified_leaves_the_sums(current, update):
    announce_until_added(update, [receipt.node_id for receipt in update.upload_shards()])
    finish_round(current)


def test_announced_update_is_replaced_by_the_certified_one(current, update):
    announce_until_added(update, [receipt.node_id for receipt in update.upload_shards()])
    current.scale_update(SENDER, -1)
    current.submit_updates([SENDER])
    finish_round(current, current.cluster.members)


def test_announced_holders_may_be_false(current, update):
    update.announce([10**6] * 64)
    update.submit_record()
    finish_round(current, current.cluster.members)


def test_announced_update_whose_holders_stop_answering_does_not_hold_up_the_round(current, tmp_path):
    """Its removal from the sums reads it again, and must not wait for the transfer timeouts."""
    cluster = current.cluster
    trigger = tmp_path / "trigger"
    with run_faulty(cluster, stall_reads, cluster.list_names("storage"), SENDER, trigger):
        update = CraftedUpdate(cluster, SENDER, current.updates[SENDER])
        announce_until_added(update, [receipt.node_id for receipt in update.upload_shards()])
        trigger.touch()
        # Without the last of the three aggregators, the round needs the one that added the update.
        last_aggregator = f"{cluster.genesis.config.aggregators[-1]}-aggregator"
        cluster.pause(last_aggregator)
        try:
            finish_round(current)
        finally:
            cluster.resume(last_aggregator)
    assert "building the sums again: TimeoutError" in cluster.read_log(f"{SENDER}-aggregator")
