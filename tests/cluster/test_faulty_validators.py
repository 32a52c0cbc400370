"""One of four validators is faulty. It is the own validator of a member, an aggregator and two nodes."""

from contextlib import ExitStack

import pytest

from fedvault import Client, RefusedError
from tests.cluster.harness import TIMEOUT
from tests.support import faulty_validators as behaviors
from tests.support.faulty_rounds import ControlledRound
from tests.support.faulty_servers import count_faults, run_faulty

MEMBER = "member-00"
VALIDATOR = f"{MEMBER}-validator"


@pytest.fixture(scope="module")
def shared_cluster(create_module_cluster):
    return create_module_cluster()


@pytest.mark.parametrize(
    "behavior",
    [
        behaviors.stay_silent,
        behaviors.refuse_everything,
        behaviors.refuse_records,
        behaviors.report_not_found,
        behaviors.serve_stale_head,
        behaviors.prove_another_record,
        behaviors.forge_proofs,
        behaviors.forge_state,
        behaviors.name_wrong_holders,
        behaviors.mutate_replies,
        behaviors.censor_records,
    ],
)
def test_member_with_a_faulty_validator_gets_only_right_answers(shared_cluster, behavior):
    cluster = shared_cluster
    with run_faulty(cluster, behavior, [VALIDATOR]), ExitStack() as stack:

        def create_client():
            """Each call gets a new client, which knows no head that would expose a stale reply."""
            return stack.enter_context(Client(cluster.get_home(MEMBER)))

        current = ControlledRound(cluster)
        number, tensors = current.number, current.updates[MEMBER]
        with pytest.raises(RefusedError, match="no certified update"):
            create_client().get_update(number, MEMBER, timeout=TIMEOUT)
        certificate = create_client().submit_update(tensors, number, timeout=TIMEOUT)
        (entry,) = current.auditor.get_round(number, timeout=TIMEOUT).updates
        assert (entry.fingerprint, entry.ledger_index) == (certificate.fingerprint, certificate.ledger_index)
        assert create_client().get_update(number, MEMBER, timeout=TIMEOUT).fingerprint == entry.fingerprint
        current.submit_updates(cluster.members[1:])
        model = current.check_model(reader=create_client())
        assert create_client().get_model(timeout=TIMEOUT).fingerprint == model.fingerprint
        assert create_client().submit_update(tensors, number, timeout=TIMEOUT) == certificate
        revocation = create_client().revoke_update(number, "test", timeout=TIMEOUT)
        state = create_client().get_round(number, timeout=TIMEOUT)
        assert (state.model, state.updates[0].revoked_index) == (model.manifest, revocation.ledger_index)
        assert create_client().list_records(timeout=TIMEOUT) == current.auditor.list_records(timeout=TIMEOUT)
        assert create_client().list_evidence(timeout=TIMEOUT) == []


def test_equivocating_leader_does_not_fork_the_ledger(shared_cluster):
    cluster, auditor = shared_cluster, shared_cluster.get_client()
    with run_faulty(cluster, behaviors.equivocate, [VALIDATOR], MEMBER):
        expected_count = count_faults(cluster, VALIDATOR) + 2
        for _ in range(10):
            current = ControlledRound(cluster)
            current.submit_updates()
            current.check_model()
            if count_faults(cluster, VALIDATOR) >= expected_count:
                break
        records = auditor.list_records(timeout=TIMEOUT)
        for member in cluster.members[1:]:
            own_records = auditor.list_records(member, timeout=TIMEOUT)
            assert own_records and own_records[: len(records)] == records[: len(own_records)]
