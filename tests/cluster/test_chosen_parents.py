"""A trainer submits no masked update on a model that a lying committee has chosen."""

import dataclasses
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, nullcontext
from unittest import mock

import numpy as np
import pytest

from fedvault import RefusedError, UnavailableError
from fedvault.audit.online.watch import Finding, sign_result
from fedvault.client.submitting import model_replays
from fedvault.formats.blobs import MODEL_MEMBER
from fedvault.integrations.participant import Participant
from fedvault.remote.blob_lookup import find_certified
from fedvault.services.aggregator import workspace
from fedvault.services.aggregator.workspace import Workspace
from fedvault.shards.hashes import hash_chunk
from tests.cluster.governance_support import execute_proposal
from tests.cluster.harness import TIMEOUT, wait_until, write_sliced_layout
from tests.support import faulty_aggregators
from tests.support.faulty_rounds import MANUAL_CLOSE, flatten_tensors
from tests.support.faulty_servers import record_fault, run_faulty, wrap_method
from tests.support.masked_rounds import MASKED, MaskedRound

MEMBER = "member-03"


def attest_shifted_sum():
    """A behavior of a faulty aggregator, whose change is far too small for a trainer to notice."""

    @wrap_method(Workspace, "unmask_sum")
    def unmask_sum(original, *arguments):
        record_fault()
        unmasked = original(*arguments)
        return dataclasses.replace(unmasked, elements=unmasked.elements + np.float32(1e-7))


@pytest.fixture
def cluster(create_cluster, tmp_path):
    return create_cluster(layout=write_sliced_layout(tmp_path, 2), aggregation=MASKED, rounds=MANUAL_CLOSE)


@pytest.fixture
def replay():
    with mock.patch.object(model_replays, "find_model_fault", wraps=model_replays.find_model_fault) as spy:
        yield spy


def certify_wrong_model(cluster, behavior):
    current = MaskedRound(cluster)
    with run_faulty(cluster, behavior, cluster.list_names("aggregator")):
        current.submit_updates()
        current.close()
        # A read of the model could hedge to an invalid parity shard, and would then fail.
        wait_until(lambda: current.auditor.get_round(current.number).model)


def assert_parent_is_refused(cluster):
    with pytest.raises(RefusedError, match="on model 1 or a descendant, because it is not the sum") as caught:
        MaskedRound(cluster).submit_updates([MEMBER])
    assert caught.value.code == "conflict" and cluster.get_client().get_round().updates == []


def test_distant_model_is_refused_before_any_replayer_has_seen_it(cluster):
    certify_wrong_model(cluster, faulty_aggregators.attest_wrong_sum)
    assert_parent_is_refused(cluster)
    execute_proposal(cluster, "--rollback", 1)
    assert_parent_is_refused(cluster)
    cluster.delete_from_home(MEMBER, "cache/model-checks")
    assert_parent_is_refused(cluster)
    execute_proposal(cluster, "--rollback", 0)
    MaskedRound(cluster).finish()


def test_descendant_of_a_disputed_wrong_model_is_refused(cluster):
    certify_wrong_model(cluster, attest_shifted_sum)
    MaskedRound(cluster).finish()
    cluster.run_cli("audit", "watch", "--once", expected_status=1)
    assert_parent_is_refused(cluster)


def test_false_disputes_cost_each_trainer_one_replay(cluster, replay):
    for _ in range(3):
        MaskedRound(cluster).finish()
    assert replay.call_count == 0
    auditor = cluster.get_client()
    for number in range(4):
        auditor.run(sign_result(auditor.session, "default", number, Finding("disputed", "false")), TIMEOUT)
    for _ in range(2):
        MaskedRound(cluster).finish()
    replayed_rounds = [call.args[2].round_number for call in replay.call_args_list]
    assert replayed_rounds == [3] * len(cluster.members)


def test_false_dispute_of_one_replayer_hides_no_distant_model(cluster):
    MaskedRound(cluster).finish()
    auditor = cluster.get_client()
    auditor.run(sign_result(auditor.session, "default", 1, Finding("disputed", "false")), TIMEOUT)
    certify_wrong_model(cluster, faulty_aggregators.attest_wrong_sum)
    with pytest.raises(RefusedError, match="on model 2 or a descendant"):
        MaskedRound(cluster).submit_updates([MEMBER])


def test_trainer_that_cannot_read_the_previous_model_submits_nothing(cluster):
    MaskedRound(cluster).finish()
    certify_wrong_model(cluster, faulty_aggregators.attest_wrong_sum)
    cluster.delete_from_home(MEMBER, "cache/model-checks")
    with (
        mock.patch.object(model_replays, "read_model_payload", side_effect=UnavailableError("withheld")),
        pytest.raises(UnavailableError, match="cannot measure the change of model 2"),
    ):
        MaskedRound(cluster).submit_updates([MEMBER])
    assert cluster.get_client().get_round().updates == []


@pytest.mark.parametrize("options", [("--dismiss-dispute", "auditor-0"), ("--rollback", 0)])
def test_integration_continues_once_a_dispute_of_an_erased_round_is_resolved(create_cluster, caplog, options):
    cluster = create_cluster(aggregation={"privacy": "masked"}, allow_erasure=True)
    cluster.run_round()
    parent, auditor = cluster.run_round(), cluster.get_client()
    execute_proposal(cluster, "--erase", 1, "member-01")
    auditor.run(sign_result(auditor.session, "default", 1, Finding("disputed", "false")), TIMEOUT)
    with closing(Participant(cluster.get_home(MEMBER), timeout=TIMEOUT)) as participant:
        participant.join()
        with ThreadPoolExecutor(1) as executor:
            result = executor.submit(participant.complete_round, 3, cluster.create_update(MEMBER, 3, parent))
            wait_until(lambda: "waiting for a rollback" in caplog.text)
            execute_proposal(cluster, *options)
            if is_dismissed := options[0] == "--dismiss-dispute":
                wait_until(lambda: auditor.get_round(3).updates)
                cluster.run_round(cluster.members[:3])
            assert result.result().round_number == (3 if is_dismissed else 0)


def attest_invalid_parity():
    """A behavior of a faulty aggregator: the right model, with zeros as its last shard."""
    encode_stripe = workspace.encode_stripe

    def encode_invalid_stripe(cipher, stripe, parts, slice_hash, chunks):
        record_fault()
        row = encode_stripe(cipher, stripe, parts, slice_hash, chunks)
        chunks[-1][:] = bytes(len(chunks[-1]))
        return b"".join(map(hash_chunk, chunks)) + row[32 * len(chunks) :]

    workspace.encode_stripe = encode_invalid_stripe


def test_invalid_shard_that_only_the_replayer_gets_does_not_discredit_it(cluster):
    certify_wrong_model(cluster, attest_invalid_parity)
    auditor, client = cluster.get_client(), cluster.get_client("member-00")
    auditor.run(sign_result(auditor.session, "default", 1, Finding("disputed", "invalid shard")), TIMEOUT)
    holders = auditor.run(find_certified(auditor.session.ledger, 1, MODEL_MEMBER), TIMEOUT).holders
    cluster.stop(cluster.genesis.config.nodes[holders[-1]].name)
    assert client.get_model(1, timeout=TIMEOUT).round_number == 1
    assert not client.run(model_replays.is_indisputable(client.session, 1), TIMEOUT)


def attest_values(path):
    """A behavior of a faulty aggregator, for a model of one slice."""

    @wrap_method(Workspace, "unmask_sum")
    def unmask_sum(original, *arguments):
        record_fault()
        return dataclasses.replace(original(*arguments), elements=np.load(path))


@pytest.mark.parametrize("is_chosen", [False, True])
def test_almost_unchanged_parent_is_refused_only_if_it_is_wrong(create_cluster, tmp_path, replay, is_chosen):
    """Each site repeats its change. Those of the correct model 1 almost cancel."""
    cluster = create_cluster(aggregation=MASKED, rounds=MANUAL_CLOSE)
    factors = (1, 1, 1, 1) if is_chosen else (1, -1, 1, -0.99)

    def submit_changes(current):
        for member, factor in zip(cluster.members, factors, strict=True):
            current.updates[member] = {
                name: values + np.random.default_rng(0).normal(0, 1e-3, values.shape).astype("f4") * factor
                for name, values in current.parent.tensors.items()
            }
        current.submit_updates()

    first = MaskedRound(cluster)
    np.save(path := tmp_path / "chosen.npy", (flatten_tensors(first.parent.tensors) + 1e-7).astype("f4"))
    with (
        run_faulty(cluster, attest_values, cluster.list_names("aggregator"), path)
        if is_chosen
        else nullcontext()
    ):
        submit_changes(first)
        first.close()
        first.auditor.wait_for_model(1, TIMEOUT)
    with pytest.raises(RefusedError, match="it is not the sum") if is_chosen else nullcontext():
        submit_changes(MaskedRound(cluster))
    assert replay.call_count == (1 if is_chosen else len(cluster.members))
