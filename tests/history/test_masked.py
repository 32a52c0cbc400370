"""The checker on masked rounds: planted errors, and short seeded runs. `run --masked` is the long one."""

import copy

import numpy as np
import pytest

from tests.cluster.governance_support import execute_proposal
from tests.cluster.harness import run_cluster
from tests.history import payloads
from tests.history.acknowledgements import record_acknowledgements, verify_acknowledgements
from tests.history.assertions import assert_promises_hold
from tests.history.editable_history import History
from tests.history.lying_trainers import select_lie
from tests.history.masked import Decision, MaskedRounds
from tests.history.power_loss import mount_volumes
from tests.history.promises import check_history
from tests.history.readback import read_back, scan_disks
from tests.history.recorder import Recorder
from tests.history.records import HistoryWriter
from tests.history.reference import Reference
from tests.history.run import Scenario, run_scenario, write_layout
from tests.support.faulty_servers import spawn_faulty
from tests.support.loop_volumes import use_private_mounts
from tests.support.masked_rounds import MASKED

OUTLIER = "member-00"


def record_session(cluster, directory):
    """The outlier is excluded in round 1, and then clipped. Round 4 follows a rollback to model 1."""
    auditor, *members = (
        Recorder(cluster.get_client(name), HistoryWriter(directory, name), 120)
        for name in ("auditor-0", *cluster.members)
    )
    for round_number in (1, 2, 4):
        if round_number == 4:
            execute_proposal(cluster, "--rollback", 1)
        parent, _ = auditor.get_model()
        for index, member in enumerate(members):
            update = payloads.create_update(parent.tensors, f"{round_number}:{index}", 1e-3 if index else 0.1)
            member.submit_update(update, round_number, parent.round_number, parent=parent)
        auditor.wait_for_model(round_number)
    read_back(cluster.auditor_home, directory)
    scan_disks(cluster.auditor_home, directory, [cluster.get_data_directory("inspector-0")])


def get_claims(history, member="member-01"):
    return history.find("masking", round=2, member=member).arguments


def change_payload(history, fingerprint, change):
    payload = history.payloads[fingerprint]
    elements = change(payloads.decode_elements(payload).copy())
    history.payloads[fingerprint] = payload[: -elements.nbytes] + elements.tobytes()


def shift_one_element(history):
    """The shift is a thousandth of a typical element's change in an update."""
    fingerprint = history.get_final_round(4)["model"]["fingerprint"]
    change_payload(history, fingerprint, lambda values: values + np.eye(1, len(values), 7, "<f4")[0] * 1e-6)


def shift_one_bit(history):
    def shift(values):
        values.view("<u4")[7] ^= 1
        return values

    change_payload(history, history.get_final_round(4)["model"]["fingerprint"], shift)


def pin_other_delta_bits(history):
    pinned = history.find("masked_round", round=4).arguments
    pinned["delta_bits"] = {8: 16, 16: 8}[pinned["delta_bits"]]


def sum_another_update(history):
    history.payloads[get_claims(history)["adapter"]] = history.payloads[
        get_claims(history, "member-02")["adapter"]
    ]


def understate_norm(history):
    for claims in (get_claims(history), history.get_final_round(2)["model"]["norms"]):
        claims["norm" if "norm" in claims else "member-01"] /= 2


def skip_clipping(history):
    history.get_final_round(2)["model"]["inputs"][0]["clip_factor"] = 1.0


def exclude_correct_update(history):
    state = history.get_final_round(2)
    state["excluded"].append({"member": state["model"]["inputs"].pop()["member"], "reason": "over_bound"})


def include_outlier(history):
    history.get_final_round(1)["excluded"].clear()


def lose_masked_payload(history):
    del history.payloads[get_claims(history)["fingerprint"]]


def return_masked_update_of_another_round(history):
    fingerprint = history.find("masking", round=1, member="member-01").arguments["fingerprint"]
    history.find("get_update", round=2, member="member-01").result["content_hash"] = fingerprint


def store_unmasked_words(history):
    claims, parent = get_claims(history), history.get_final_round(1)["model"]["fingerprint"]
    update, parent = (
        payloads.decode_elements(history.payloads[item]) for item in (claims["adapter"], parent)
    )
    change_payload(history, claims["fingerprint"], lambda _: np.rint(1e6 * (update - parent)).astype("<i4"))


CORRUPTIONS = {
    shift_one_element: ("models", "differs from the float64 mean"),
    shift_one_bit: ("models", "1 values differ from the specified arithmetic"),
    pin_other_delta_bits: ("models", "differ from the specified arithmetic"),
    sum_another_update: ("models", "differs from the float64 mean"),
    understate_norm: ("models", "declares norm"),
    skip_clipping: ("models", "and clip_factor="),
    exclude_correct_update: ("models", "the exclusions are"),
    include_outlier: ("models", "the exclusions are"),
    lose_masked_payload: ("durability", "did not return it"),
    return_masked_update_of_another_round: ("reads", "expected"),
    store_unmasked_words: ("masks", "correlate"),
}


@pytest.mark.parametrize("delta_bits", [8, 16])
def test_each_corruption_of_a_masked_history_fails_its_check(create_cluster, tmp_path, delta_bits):
    directory, layout = tmp_path / "history", write_layout(tmp_path / "layout.json")
    record_session(
        create_cluster(5, layout=layout, aggregation=MASKED | {"delta_bits": delta_bits}), directory
    )
    events = assert_promises_hold(directory)
    store = {path.name: path.read_bytes() for path in (directory / "payloads").iterdir()}
    assert History(events, store).get_final_round(1)["excluded"] == [
        {"member": OUTLIER, "reason": "over_bound"}
    ]
    # That shift is within the rounding of 8 bits, so only the exact comparison finds it.
    overrides = {shift_one_element: CORRUPTIONS[shift_one_bit]} if delta_bits == 8 else {}
    for corrupt, (check_name, expected) in (CORRUPTIONS | overrides).items():
        history = History(copy.deepcopy(events), dict(store))
        corrupt(history)
        violations = check_history(history.events, history.payloads)[check_name]
        assert any(expected in text for text in violations), corrupt.__name__


@pytest.mark.parametrize(("absent_round", "expected"), [(None, 0.25), (2, 1.0), (3, 1.0), (4, 1.0)])
def test_last_clip_factor_is_dropped_by_any_round_without_the_trainer(absent_round, expected):
    """Only round 1 gives a baseline, in which the outlier's norm is 4 times its median bound."""
    masked = MaskedRounds(Reference([], None), min_updates=3)
    norms = {OUTLIER: 8.0, "member-01": 1.0, "member-02": 1.0, "member-03": 1.0}
    masked.decisions = {1: Decision(norms, {}, 1.0, norms)}
    masked.weights = {number: dict.fromkeys(norms, 1) for number in range(1, 6)}
    if absent_round:
        del masked.weights[absent_round][OUTLIER]
    assert masked.compute_last_clip_factor(5, OUTLIER) == expected


@pytest.mark.parametrize(
    ("lie", "expected"),
    [
        (None, {}),
        ("false_words", {OUTLIER: "projection_mismatch"}),
        ("false_pair_seeds", {OUTLIER: "seed_mismatch"}),
        ("one_false_pair_seed", {}),
    ],
)
def test_checker_expects_a_mismatch_only_for_the_lie_of_a_lying_member(lie, expected):
    context = next(bytes([value]) for value in range(256) if select_lie(bytes([value]), OUTLIER) == lie)
    claims = {f"member-{index:02}": {"context": context.hex()} for index in range(4)}
    masked = MaskedRounds(Reference([], None), min_updates=3)
    masked.weights = {1: dict.fromkeys(claims, 1)}
    assert masked.list_mismatches(1, claims) == {}
    masked.reference.lying_members = {OUTLIER}
    assert masked.list_mismatches(1, claims) == expected


@use_private_mounts
def test_missing_fsync_of_an_inspector_is_detected(tmp_path):
    with (
        run_cluster(tmp_path / "cluster", start=False, aggregation=MASKED) as cluster,
        mount_volumes(cluster) as power_supply,
    ):
        spawn_faulty(cluster, record_acknowledgements, ["inspector-0"], ("inspector", "inspector"))
        cluster.start()
        cluster.run_round()
        power_supply.cut_power(["inspector-0"])
        power_supply.restore_power(["inspector-0"])
        losses = {
            text.partition(":")[0] for text in verify_acknowledgements(cluster, "inspector-0")["losses"]
        }
    assert losses == {"the seeds of an approved update are lost", "the decision of a release is lost"}


def create_scenario(**options):
    return Scenario(
        member_count=4,
        storage_node_count=2,
        mean_gap_seconds=1.5,
        max_fault_seconds=3,
        deadline_seconds=1.5,
        is_masked=True,
        **options,
    )


def list_inspector_faults(events):
    faults = [event.arguments for event in events if event.operation == "fault"]
    return {item["kind"] for item in faults if any(name.startswith("inspector") for name in item["names"])}


def test_promises_hold_in_masked_rounds_under_random_faults(tmp_path):
    kinds = ("kill:inspector", "pause:inspector", "wipe:inspector", "kill_worker", "partition", "kill_all")
    run_scenario(tmp_path, create_scenario(seed=5, seconds=15, required_kinds=kinds, has_audit_watch=True))
    assert list_inspector_faults(assert_promises_hold(tmp_path / "history")) >= {"kill", "pause", "wipe"}


def test_promises_hold_in_masked_rounds_with_a_lying_member_and_inspector(tmp_path):
    kinds = ("change_lies:inspector", "kill:inspector", "change_lies:aggregator")
    run_scenario(tmp_path, create_scenario(seed=6, seconds=10, required_kinds=kinds, lying_member_count=1))
    assert "change_lies" in list_inspector_faults(assert_promises_hold(tmp_path / "history"))


@use_private_mounts
def test_promises_hold_in_masked_rounds_under_power_loss(tmp_path):
    run_scenario(tmp_path, create_scenario(seed=7, seconds=4, has_power_loss=True))
    verified = [
        item
        for item in assert_promises_hold(tmp_path / "history")
        if item.operation == "verify_acknowledgements"
    ]
    for kind in ("seeds", "release"):
        assert any(event.result["counts"][kind] for event in verified)
