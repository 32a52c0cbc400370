"""Named schedules of the aggregators' round. The simulation checks its invariants in each."""

import pytest

from fedvault.aggregation.partitions import plan_partitions
from tests.simulation.rounds.faults import Crash, LoseInput, ReplaceAggregator, Revoke, RollBack, StoreOutage
from tests.simulation.rounds.lying_aggregator import ALL_LIES, LIES
from tests.simulation.rounds.network import REPLY_FAULTS
from tests.simulation.rounds.scenario import ONE_SLICE, SETTINGS, SMALL, Scenario, Setting, list_ring
from tests.simulation.rounds.simulation import Simulation

OMISSIONS = dict.fromkeys(("partitions", "decision_signature", "signed_manifest", "records"), ("omitted",))


def certify_round(setting, *faults, **options):
    """Return the certified manifest of round 1, which must have a model."""
    manifest = (
        Simulation(Scenario(setting, faults, **options), 0).run().checker.model_records[1].attested.manifest
    )
    assert manifest.model
    return manifest


def list_excluded(manifest):
    return [item.member for item in manifest.excluded]


@pytest.mark.parametrize("setting_name", ["five", "machines", "members"])
def test_update_with_one_invalid_slice_is_excluded_although_liars_accept_it(setting_name):
    manifest = certify_round(
        SETTINGS[setting_name],
        senders={6: "invalid_slice", 7: "large"},
        lying_aggregators=(0, 1),
        lies={"measurements": ("valid",)},
    )
    assert list_excluded(manifest) == ["member-06"]
    assert [item.member for item in manifest.inputs if item.clip_factor < 1] == ["member-07"]


@pytest.mark.parametrize("setting_name", ["five", "machines", "members"])
def test_partitions_agree_on_scaled_bounds_although_liars_change_measurements(setting_name):
    manifest = certify_round(
        SETTINGS[setting_name],
        rule="scaled_clipped_mean",
        senders={7: "large"},
        lying_aggregators=(0, 1),
        lies=LIES,
    )
    assert [item.member for item in manifest.inputs if item.clip_factor < 1] == ["member-07"]


@pytest.mark.parametrize(
    ("field", "lie"), [(field, lie) for field in ALL_LIES for lie in ALL_LIES[field][1:]]
)
def test_no_single_lie_changes_the_inputs(field, lie):
    assert len(certify_round(SMALL, lying_aggregators=(0, 1), lies={field: (lie,)}).inputs) == 8


@pytest.mark.parametrize("fault", REPLY_FAULTS[1:])
def test_round_finishes_with_lying_holders_relays_and_model_servers(fault):
    manifest = certify_round(
        SETTINGS["five"], lying_aggregators=(0, 1), lying_nodes=(6, 7), reply_faults=(fault,)
    )
    assert len(manifest.inputs) == 8


def test_round_finishes_with_13_of_40_aggregating_members_down_and_2_lying():
    setting = Setting(40, (1,) * 40, 250_000)
    ring = list_ring(setting)
    manifest = certify_round(
        setting,
        down_members=ring[:13],
        lying_aggregators=ring[13:15],
        lies=LIES,
        deadline_seconds=2,
    )
    assert len(manifest.inputs) == 27


@pytest.mark.parametrize(("phase", "expected_count"), [("decision_signed", 7), ("closed", 8), ("decided", 8)])
def test_revocation_counts_only_before_the_close(phase, expected_count):
    assert len(certify_round(SMALL, Revoke(phase, 0.2, 7), close_delay_seconds=3).inputs) == expected_count


@pytest.mark.parametrize("informed_members", [(2,), (3, 4)])
def test_round_finishes_if_liars_report_to_only_some_machines(informed_members):
    manifest = certify_round(
        SMALL, lying_aggregators=(0, 1), lies=OMISSIONS, informed_members=informed_members
    )
    assert len(manifest.inputs) == 8


@pytest.mark.parametrize("first_index", range(3))
def test_round_finishes_if_three_signers_of_the_manifest_die(first_index):
    signers = list_ring(SETTINGS["members"])[first_index:][:3]
    manifest = certify_round(SETTINGS["members"], Crash("manifest_signed", 0.1, "aggregator", signers))
    assert len(manifest.inputs) == 10


def test_aggregators_that_return_after_their_absence_record_still_substitute():
    setting = Setting(7, (1,) * 7, 160_000)
    ring = list_ring(setting)
    faults = [Crash("open", 0, "aggregator", ring[:2]), Crash("open", 0, "aggregator", ring[3:], 8)]
    manifest = certify_round(setting, *faults, lying_aggregators=ring[2:3], lies=OMISSIONS)
    assert len(manifest.inputs) == 7


def test_input_that_one_correct_machine_has_read_is_used_although_it_is_lost():
    faults = [Crash("open", 0, "aggregator", (3, 4), 4), LoseInput("open", 3.9, 7)]
    manifest = certify_round(
        SMALL, *faults, lying_aggregators=(0, 1), lies=OMISSIONS, reply_faults=("refuse",)
    )
    assert len(manifest.inputs) == 8


@pytest.mark.parametrize("reader_count", range(4))
@pytest.mark.parametrize("fault", ["refuse", "corrupt", "stall"])
def test_withheld_input_is_excluded_only_if_no_correct_machine_can_read_it(reader_count, fault):
    loss = LoseInput("open", 0, 7, readers=(1, 2, 3)[:reader_count])
    manifest = certify_round(SMALL, loss, lying_aggregators=(0,), lies=OMISSIONS, reply_faults=(fault,))
    assert list_excluded(manifest) == ([] if reader_count else ["member-07"])


@pytest.mark.parametrize(("setting", "running_indexes"), [(SMALL, (0,)), (ONE_SLICE, (0,)), (SMALL, (0, 2))])
def test_decided_round_ends_while_one_machine_has_the_lost_input(setting, running_indexes):
    restarted = tuple(item for index, item in enumerate(list_ring(setting)) if index not in running_indexes)
    faults = LoseInput("decided", 0, 7), Crash("decided", 0, "aggregator", restarted, 1)
    assert len(certify_round(setting, *faults).inputs) == 8


@pytest.mark.parametrize("is_silent", [False, True])
def test_two_liars_exclude_nothing_when_the_store_returns(is_silent):
    manifest = certify_round(
        ONE_SLICE,
        StoreOutage("open", 0, 50, is_silent),
        link_mbit=dict.fromkeys(range(5), 10),
        lying_aggregators=(0, 1),
        lies={"unreadable": ("signed",), "measurements": ("omitted",)},
        reply_faults=("refuse",),
    )
    assert len(manifest.inputs) == 8


def test_added_standbys_read_only_the_partitions_that_lack_an_agreement():
    setting = SETTINGS["members"]
    simulation = Simulation(Scenario(setting, idle_aggregators=list_ring(setting)[5:8]), 0).run()
    assert (simulation.counters["OverdueRecord"], simulation.counters["AbsenceRecord"]) == (1, 0)
    for partition in plan_partitions(simulation.genesis, simulation.genesis.config):
        readers = simulation.checker.readers[1, partition.slices]
        lacks_agreement = partition.organizations.issuperset(simulation.idle_aggregators)
        assert bool(readers - partition.organizations) == lacks_agreement


def test_stalling_holder_does_not_turn_a_short_outage_into_an_exclusion():
    manifest = certify_round(
        SMALL, LoseInput("open", 0, 7, 10), lying_nodes=(5, 6), reply_faults=("refuse", "refuse", "stall")
    )
    assert list_excluded(manifest) == []


@pytest.mark.parametrize("phase", ["read", "decision_signed", "decided", "manifest_signed"])
def test_round_finishes_if_an_aggregator_is_replaced(phase):
    manifest = certify_round(
        SMALL, ReplaceAggregator(phase, 0, 2, 5), down_members=(0, 1), deadline_seconds=1
    )
    assert len(manifest.inputs) == 6


@pytest.mark.parametrize("phase", ["read", "decision_signed", "decided", "manifest_signed"])
def test_round_after_a_rollback_finishes(phase):
    assert list(
        Simulation(Scenario(SMALL, (RollBack(phase, 0),), round_count=2), 0).run().checker.model_records
    ) == [0, 2]


def test_decided_round_waits_for_a_lost_input_until_a_rollback():
    faults = (LoseInput("decided", 0, 7), Crash("decided", 0, "aggregator", tuple(range(5)), 1))
    counters = Simulation(Scenario(SMALL, faults), 0).run().counters
    assert (counters["rollbacks for lost inputs"], counters["ExclusionRecord"]) == (1, 0)


def test_decided_round_with_a_lost_input_ends_without_a_rollback():
    faults = (LoseInput("decided", 0, 7), Crash("decided", 0, "aggregator", tuple(range(5)), 1))
    scenario = Scenario(
        SMALL, faults, round_count=2, rolls_back_lost_inputs=False, progress_timeout_seconds=350
    )
    simulation = Simulation(scenario, 0).run()
    assert (list(simulation.checker.model_records), simulation.counters["ExclusionRecord"]) == ([0, 2], 1)


@pytest.mark.parametrize("is_silent", [False, True])
def test_input_that_is_lost_during_a_short_outage_is_excluded_within_the_bound(is_silent):
    faults = (LoseInput("open", 0, 7), StoreOutage("open", 0, 22, is_silent))
    assert list_excluded(certify_round(SMALL, *faults)) == ["member-07"]
