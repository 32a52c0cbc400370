"""A paused task of which, with `aggregators = "members"`, no participant aggregates."""

from fedvault.errors import RefusedError
from fedvault.formats import governance as formats
from fedvault.formats.round_records import DecisionRecord, ExclusionRecord, ModelRecord
from fedvault.formats.statements import AttestedManifest
from fedvault.governance.consequences import add_accepted_risks
from fedvault.governance.proposals import add_threshold_changes
from tests.support.governance import build_task_creation
from tests.support.ledger_scenario import Scenario

TASK, PARTICIPANTS = "small", ["member-00", "member-01", "member-02"]


def test_records_that_need_a_committee_are_refused():
    scenario = Scenario()

    def commit_with_risks(*changes):
        config = scenario.config
        completed = add_threshold_changes(config, changes)
        scenario.commit_changes(*add_accepted_risks(config, config, completed, accepts_risks=True))

    scenario.commit_changes(formats.ReplaceAggregators(None), formats.SetParameters(aggregator_threshold=3))
    commit_with_risks(build_task_creation(scenario.ledger.head, TASK, PARTICIPANTS))
    scenario.consortium.run_round(scenario.ledger, TASK)
    commit_with_risks(
        formats.SetRoles(PARTICIPANTS[0], removed=("validator", "storage")),
        *(formats.SetState(name, "suspended") for name in PARTICIPANTS[1:]),
    )
    head = scenario.ledger.head.for_task(TASK)
    assert not head.config.active_aggregators and head.round_config.awaits_keys
    manifest = scenario.consortium.create_manifest(head)
    for record in (
        ExclusionRecord(manifest.round_id, PARTICIPANTS[0], ()),
        DecisionRecord(manifest, ()),
        ModelRecord(AttestedManifest(manifest, ()), ()),
    ):
        scenario.assert_refused(record, RefusedError)
