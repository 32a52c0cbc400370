"""Each condition under which `losses` accepts the declaration of an honest node."""

import pytest

from tests.history.freshness import Timeline
from tests.history.losses import check_losses
from tests.history.records import Event
from tests.history.reference import Reference

NODE, OTHER_NODE = "member-01-storage-0", "member-01-storage-1"


def list_violations(outages=(), damage_times=(), repair_times=(), final_kills=(), name=NODE, **loss):
    """Record 3 commits at 280 s. Record 5, which declares NODE lost, commits at 300 s."""
    defaults = {"name": NODE, "member": "member-01", "lost_after_seconds": 39, "ledger_index": 5}
    defaults |= {"reinstated_index": -1, "has_votes": True}
    read = {"first_index": 0, "validator": None}
    events = [
        *(Event("injector", "fault", {"names": [name]}, *times) for times in outages),
        *(Event("injector", "damage_disk", {"name": name}, time, time) for time in damage_times),
        *(Event("injector", "await_repair", {}, time, time) for time in repair_times),
        *(
            Event("injector", "final_kill", {"names": [name], "record_count": count}, time, time)
            for time, count in final_kills
        ),
        *(
            Event("member-00", "list_records", read, time, time, {"count": count})
            for time, count in ((280, 3), (280, 4), (300, 5), (300, 6))
        ),
        Event("readback", "node_loss", defaults | loss, 1000, 1000),
    ]
    reference = Reference(events, {})
    return list(check_losses(reference, Timeline(reference)))


@pytest.mark.parametrize(
    ("accepted", "change"),
    [
        pytest.param({"outages": [(260, 295)]}, {"outages": [(260, 293)]}, id="short_outage"),
        pytest.param({"outages": [(260, 295)]}, {"outages": []}, id="run_without_an_injector"),
        pytest.param({"outages": [(260, 400)]}, {"outages": [(262, 400)]}, id="before_the_timeout"),
        pytest.param({"outages": [(260, 300)]}, {"outages": [(500, 540)]}, id="before_the_outage"),
        pytest.param({"outages": [(200, 257)]}, {"outages": [(200, 255)]}, id="long_after_the_outage"),
        pytest.param({"outages": [(200, 270)]}, {"reinstated_index": 3}, id="twice_for_one_outage"),
        pytest.param({"outages": [(260, 300)]}, {"name": OTHER_NODE}, id="outage_of_another_node"),
        pytest.param({"final_kills": [(260, 5)]}, {"final_kills": [(260, 6)]}, id="before_the_final_kill"),
        pytest.param({"final_kills": [(260, 5)]}, {"final_kills": [(262, 5)]}, id="soon_after_a_final_kill"),
        pytest.param(
            {"outages": [(250, 270), (274, 300)]}, {"outages": [(250, 270), (276, 300)]}, id="two_outages"
        ),
        pytest.param(
            {"outages": [(260, 270)], "damage_times": [260], "has_votes": False},
            {"has_votes": True},
            id="votes_against_a_running_node_with_an_empty_disk",
        ),
    ],
)
def test_validators_declare_a_node_only_after_its_outage(accepted, change):
    assert not list_violations(**accepted)
    assert list_violations(**accepted | change)


@pytest.mark.parametrize(
    "change",
    [
        {"damage_times": [], "outages": [(200, 290)]},
        {"damage_times": [301]},
        {"repair_times": [290]},
        {"name": OTHER_NODE},
    ],
    ids=str,
)
def test_node_declares_itself_only_with_unrepaired_damage(change):
    accepted = {"has_votes": False, "damage_times": [260], "repair_times": [250, 310]}
    assert not list_violations(**accepted)
    assert list_violations(**accepted | change)
