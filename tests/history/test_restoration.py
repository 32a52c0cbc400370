"""Damage excuses a declaration only while the node restores its shards."""

import threading

import pytest

from fedvault.errors import UnavailableError
from tests.history.promises import check_losses
from tests.history.records import Event
from tests.history.reference import Reference
from tests.history.restoration import Restoration, list_shard_files

NODE, MEGABYTE = "member-01-storage-0", 10**6


def list_violations(
    name=NODE, damaged=1000, restored=100, blob=8, end=45, index_range=(5, 6), inactive=0, faults=()
):
    """NODE is down from 0 to 20 s, and is declared lost at `end`. The sizes are in MB.

    By default, the restart takes 5 s and the first shard 4 s, which leaves 16 s for 50 MB.
    """
    damage = {"name": name, "byte_count": damaged * MEGABYTE, "blob_bytes": blob * MEGABYTE}
    progress = index_range and {
        "index_range": index_range,
        "restored_bytes": restored * MEGABYTE,
        "active_seconds": end - 20 - inactive,
    }
    loss = {"name": NODE, "member": "member-01", "lost_after_seconds": 30, "ledger_index": 5}
    events = [
        *(Event("injector", "fault", {"names": [NODE]}, *times) for times in ((0, 20), *faults)),
        Event("injector", "shard_damage", damage | {"link_mbit": 1000, "node_count": 4}, 20, end, progress),
        Event("readback", "node_loss", loss, 1000, 1000),
    ]
    return list(check_losses(Reference(events, {})))


@pytest.mark.parametrize(
    ("accepted", "refused"),
    [
        pytest.param({}, {"name": "member-01-storage-1"}, id="damage_to_another_node"),
        pytest.param({"damaged": 126}, {"damaged": 124}, id="time_to_restore"),
        pytest.param({"restored": 51}, {"restored": 49}, id="slow_restoration"),
        pytest.param({"restored": 0, "blob": 41}, {"restored": 0, "blob": 39}, id="no_first_shard"),
        pytest.param({"restored": 1, "inactive": 16}, {"restored": 1, "inactive": 15}, id="inactive_node"),
        pytest.param({"restored": 4, "faults": [(30, 36)]}, {"restored": 4}, id="second_fault"),
        pytest.param({"end": 31}, {"end": 29}, id="declared_before_the_timeout"),
        pytest.param({}, {"end": 200}, id="declared_long_after_the_last_shard"),
        pytest.param({}, {"index_range": None}, id="declared_after_the_restoration"),
        pytest.param({}, {"index_range": (6, 7)}, id="earlier_declaration"),
        pytest.param({}, {"index_range": (4, 5)}, id="later_declaration"),
    ],
)
def test_each_condition_decides_a_declaration(accepted, refused):
    assert not list_violations(**accepted)
    assert list_violations(**refused)


@pytest.mark.parametrize(
    ("states", "expected"),
    [
        (["lost"], {"index_range": [0, 0], "restored_bytes": 0}),
        (["active", "lost"], {"index_range": [0, 1], "restored_bytes": 10}),
        (["draining", None, "lost"], {"index_range": [0, 2], "restored_bytes": 20}),
        (["active", "active", "active", "lost"], None),
    ],
)
def test_observer_counts_rewritten_files_until_the_declaration(tmp_path, monkeypatch, states, expected):
    monkeypatch.setattr("tests.history.restoration.POLL_SECONDS", 0.001)
    (bucket := tmp_path / "shards" / "0").mkdir(parents=True)
    paths = [bucket / f"{index}.shard" for index in range(4)]
    for path in paths:
        path.write_bytes(bytes(10))
    files_at_kill, remaining = list_shard_files(tmp_path), enumerate(states)
    paths[0].unlink()
    paths[1].unlink()
    paths[2].write_bytes(b"")
    restoration = Restoration(tmp_path, files_at_kill)
    (bucket / "new.shard").write_bytes(bytes(10))

    def read_node_state():
        index, state = next(remaining)
        paths[index].write_bytes(bytes(10))
        if state is None:
            raise UnavailableError("no quorum")
        return state, index

    progress = restoration.wait_for_declaration(read_node_state, lambda: True, threading.Event())
    if progress:
        assert (progress.pop("active_seconds") > 0) == ("active" in states)
    assert progress == expected
