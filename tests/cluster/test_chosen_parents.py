"""A trainer submits no masked update on a model that a lying committee has chosen."""

import dataclasses
from unittest import mock

import numpy as np
import pytest

from fedvault import RefusedError
from fedvault.audit.online.watch import Finding, sign_result
from fedvault.client.submitting import model_replays
from fedvault.services.aggregator.workspace import Workspace
from tests.cluster.governance_support import execute_proposal
from tests.cluster.harness import TIMEOUT, write_sliced_layout
from tests.support import faulty_aggregators
from tests.support.faulty_rounds import MANUAL_CLOSE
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
        current.auditor.wait_for_model(current.number, TIMEOUT)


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
