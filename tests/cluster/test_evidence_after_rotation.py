"""A party that replaces its key does not escape the evidence of what it has signed."""

import pytest
from msgspec.structs import replace

from fedvault import RefusedError
from fedvault.aggregation.partitions import Machine
from fedvault.coordination.board import ReportBoard
from fedvault.coordination.view import RoundView
from fedvault.formats.aggregator_requests import RoundReport, SignedManifest
from fedvault.formats.encoding import Tag
from tests.support.faulty_rounds import ControlledRound
from tests.support.ledger_scenario import Scenario
from tests.unit.ledger.support import MEMBER, commit_updates, get_outcome


def test_second_update_under_a_new_submit_key_is_evidence(cluster):
    for has_ended in (False, True):
        current = ControlledRound(cluster)
        current.submit_updates(None if has_ended else [MEMBER])
        if has_ended:
            current.check_model()
        cluster.run_cli("keys", "rotate", "submit", home=MEMBER)
        current.scale_update(MEMBER, 2)
        with pytest.raises(RefusedError, match="already has"):
            current.submit_updates([MEMBER], skip_checks=True)
        assert current.list_evidence() == [("conflicting_updates", MEMBER)]
        current.submit_updates(cluster.members[1:])
        current.auditor.wait_for_model(current.number)


def test_aggregator_reports_a_wrong_attestation_whose_key_it_has_seen_replaced():
    scenario = Scenario()
    consortium, ledger = scenario.consortium, scenario.ledger

    def create_view():
        return RoundView(consortium.genesis, Machine("member-01", 0), ledger.head)

    commit_updates(consortium, ledger, scenario.config.trainers)
    scenario.commit(consortium.create_close(ledger.head))
    board, manifest = ReportBoard(create_view()), consortium.create_manifest(ledger.head)
    wrong = replace(manifest, model=None)
    (attestation,) = consortium.sign_as_aggregators(ledger.head, Tag.ATTESTATION, wrong, [MEMBER])
    report = RoundReport(manifest.round_id, 0, (), None, SignedManifest(wrong, attestation.signature))
    board.add_report(Machine(MEMBER, 0), report)
    scenario.commit(scenario.create_key_rotation(MEMBER, "aggregator"))
    board.set_view(create_view())
    consortium.commit(ledger, consortium.create_model(ledger.head))
    assert [get_outcome(ledger, record) for record in board.iterate_manifest_evidence(manifest)] == ["valid"]
