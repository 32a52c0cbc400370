"""The checker accepts the history of a scripted session, and refuses each corruption of it."""

import copy
import math
import re
from pathlib import Path

import numpy as np
import pytest

from fedvault.formats.blobs import MODEL_MEMBER
from fedvault.formats.requests import BlobQuery
from fedvault.formats.state import BlobEntry
from tests.cluster.governance_support import execute_proposal
from tests.history import payloads
from tests.history.editable_history import History
from tests.history.inspection import (
    count_degraded_blobs,
    list_node_losses,
    list_opened_rounds,
    list_stored_blobs,
)
from tests.history.promises import check_history
from tests.history.readback import read_back, scan_disks
from tests.history.recorder import Recorder
from tests.history.records import Event, HistoryWriter, read_history
from tests.history.restoration import list_shard_keys, list_unrestored_shards
from tests.history.run import write_layout
from tests.support.storage import get_owner, locate_shards

pytestmark = pytest.mark.plaintext("test_masked.py plants the bugs of masked rounds")

REPOSITORY = Path(__file__).parents[2]
OTHER_FINGERPRINT = "ab" * 32


def record_session(cluster, directory):
    """Round 1 has a conflict, a revoked update, a NaN and a clipped update.

    Round 3 gets only a replay, and ends with a rollback to model 1. Round 4 gets one update before the task
    finishes, and a second rollback then makes model 0 the final one.
    """
    auditor, *members = (
        Recorder(cluster.get_client(name), HistoryWriter(directory, name), 120)
        for name in ("auditor-0", *cluster.members)
    )
    for round_number in (1, 2):
        parent, _ = auditor.get_model()
        auditor.get_update(round_number, "member-00")
        updates = [
            payloads.create_update(parent.tensors, f"{round_number}:{index}", 1e-3 if index else 0.1)
            for index in range(len(members) + 1)
        ]
        if round_number == 1:
            updates[2][min(updates[2])][-1, -1] = np.nan
        for index, member in enumerate(members):
            member.submit_update(
                updates[index], round_number, parent.round_number, (round_number, index) == (1, 2)
            )
            if (round_number, index) == (1, 1):
                member.submit_update(updates[index], 1, 0)
                member.submit_update(updates[-1], 1, 0, skip_checks=True)
                member.revoke_update(round_number)
                auditor.get_round()
        auditor.wait_for_model(round_number)
        auditor.list_evidence()
        auditor.list_records("member-01")
    # A conflict after the end of its round is evidence too.
    members[3].submit_update(updates[-1], 2, 1, skip_checks=True)
    members[3].submit_update(updates[3], 3, 1, skip_checks=True)
    cluster.run_cli("audit", "watch", "--once")
    members[4].revoke_update(1)
    execute_proposal(cluster, "--rollback", 1)
    (abandoned, _), (restored, _) = members[0].get_model(2), members[0].get_model()
    for model in (abandoned, restored):
        update = payloads.create_update(model.tensors, "after the rollback")
        for named_parent in (None, model, restored):
            members[0].submit_update(
                update, (named_parent or restored).next_round, model.round_number, parent=named_parent
            )
    execute_proposal(cluster, "--finish-task", "default")
    members[1].submit_update(update, 5, 1, parent=members[1].get_model()[0])
    execute_proposal(cluster, "--rollback", 0)
    read_back(cluster.auditor_home, directory)
    scan_disks(cluster.auditor_home, directory, [cluster.get_data_directory("member-00-storage-0")])


def lose_saved_update(history):
    history.get_final_round(2)["updates"].pop()


def lose_payload(history):
    del history.payloads[history.find("submit", round=2).result["fingerprint"]]


def return_other_update(history):
    history.find("get_update", round=1).result["content_hash"] = OTHER_FINGERPRINT


def return_other_model(history):
    history.find("wait_for_model", round=2).result = history.find("wait_for_model", round=1).result


def certify_second_update(history):
    log = history.get_final_log()
    log.append(next(entry for entry in log if entry["kind"] == "update") | {"index": len(log)})


def drop_evidence(history):
    history.find("list_evidence", is_final=True).result.clear()
    for entry in history.get_final_log():
        entry["kind"] = entry["kind"].replace("evidence", "restart")


def treat_retry_as_evidence(history):
    retry = history.find("submit", round=1, member="member-01")
    history.find("submit", "conflict", round=1).arguments["fingerprint"] = retry.arguments["fingerprint"]


def include_revoked_update(history):
    state = history.get_final_round(1)
    revoked = next(update for update in state["updates"] if update["revoked_index"])
    state["model"]["inputs"].append(revoked | {"weight": 1, "clip_factor": 1.0})


def omit_input(history):
    history.get_final_round(2)["model"]["inputs"].pop()


def perturb_model_element(history):
    fingerprint = history.get_final_round(2)["model"]["fingerprint"]
    payload = history.payloads[fingerprint]
    last_element = int.from_bytes(payload[-4:], "little") + 2
    history.payloads[fingerprint] = payload[:-4] + last_element.to_bytes(4, "little")


def skip_clipping(history):
    history.get_final_round(2)["model"]["inputs"][0]["clip_factor"] = 1.0


def exclude_for_wrong_reason(history):
    history.get_final_round(1)["excluded"][0]["reason"] = "out_of_range"


def exclude_well_formed_payload(history):
    history.get_final_round(1)["excluded"][0]["reason"] = "corrupt_payload"


def fail_audit(history):
    history.events.append(Event("audit", "audit", {}, 0, 1, error="exception"))


def save_without_quorum(history):
    saved = history.find("submit", round=2)
    history.events.append(Event("injector", "no_quorum", {}, saved.start - 1, saved.end + 1))


def forge_update(history):
    history.events.remove(history.find("submit", round=2, member="member-00"))


def forge_revocation(history):
    history.events.remove(history.find("revoke"))


def leave_blob_degraded(history):
    history.events.append(Event("injector", "await_repair", {}, 0, 1, {"degraded_count": 1}))


def answer_stale_latest(history):
    history.repeat_at_end(next(event for event in history.events if event.operation == "get_model"))


def answer_stale_not_found(history):
    history.repeat_at_end(history.find("get_update", "not_found"))


def answer_stale_round(history):
    history.repeat_at_end(history.find("get_round", round=None))


def report_ready_before_catching_up(history):
    history.repeat_at_end(history.find("list_records", validator="member-01")).arguments["is_ready"] = True
    history.events[-1].result = {
        "count": 1,
        "digest": payloads.compute_json_digest(history.get_final_log()[:1]),
    }


def fork_log(history):
    history.get_final_log()[0]["digest"] = OTHER_FINGERPRINT


def halt_rounds(history):
    history.events.append(Event("injector", "await_progress", {}, 0, 240, error="timeout"))


def raise_unexpected_error(history):
    history.repeat_at_end(history.find("submit")).error = "integrity"


def refuse_as_replay(history):
    history.repeat_at_end(history.find("submit", round=2)).error = "replay"


def refuse_kept_update_as_erased(history):
    history.repeat_at_end(history.find("submit", round=2)).error = "erased"


def refuse_update_before_its_revocation(history):
    """The call names a later round than the update's own, and precedes every other call."""
    event = history.repeat_at_end(history.find("submit", round=1, member="member-01"))
    event.start = event.end = min(item.start for item in history.events) - 60
    event.error, event.arguments["round"] = "replay", 2


def refuse_update_from_restored_model(history):
    history.repeat_at_end(history.find("submit", parent=1)).error = "replay"


def refuse_named_parent_as_missing(history):
    history.repeat_at_end(history.find("submit", parent=1)).error = "invalid_input"


def demand_parent_before_rollback(history):
    history.find("submit", round=1, member="member-01").error = "invalid_input"


def save_update_from_abandoned_model(history):
    refused, saved = history.find("submit", "round_closed", parent=2), history.find("submit", parent=1)
    refused.arguments["fingerprint"] = saved.arguments["fingerprint"]


def guess_parent(history):
    for event in history.events:
        if event.operation == "submit":
            event.arguments["parent"] = None


def hide_rollback(history):
    history.find("get_model", round=2).result["rolled_back_index"] = None


def hide_rollback_from_round(history):
    history.get_final_round(2)["rolled_back_index"] = None


def report_rollback_too_early(history):
    index = history.get_final_round(2)["rolled_back_index"]
    history.find("wait_for_model", round=2).result["rolled_back_index"] = index


def hide_revoked_ancestor(history):
    history.find("get_model", round=2).result["revoked_inputs"].remove([1, "member-04"])


def report_unused_update_as_revoked_input(history):
    history.find("get_model", round=2).result["revoked_inputs"].append([1, "member-01"])


def report_every_ancestry_as_unknown(history):
    for event in history.events:
        if event.operation == "get_model":
            event.result["revoked_inputs"] = "unknown"


def return_withdrawn_final_model(history):
    history.repeat_at_end(history.find("get_model", round=None)).result["rolled_back_index"] = "unknown"


def deny_rollback_without_quorum(history):
    read = history.find("wait_for_model", round=2)
    history.events.append(Event("injector", "no_quorum", {}, read.start - 1e-6, read.end + 1e-6))


def refuse_read_of_finished_task(history):
    history.repeat_at_end(history.find("get_update", round=2)).error = "task_finished"


def report_finish_too_early(history):
    history.find("submit", "replay", round=3).error = "task_finished"


def exclude_readable_update(history):
    history.events.append(Event("injector", "fault", {"names": ["member-00-storage-0"]}, 0, math.inf))
    history.get_final_round(1)["excluded"][0]["reason"] = "unreadable"


def hang_past_timeout(history):
    call = history.find("submit")
    call.duration += call.arguments["timeout"] + 31


def hang_until_killed(history):
    call = history.repeat_at_end(history.find("get_model"))
    call.end, call.duration = math.inf, None
    call.monotonic_start -= call.arguments["timeout"] + 31


def accuse_honest_aggregator(history):
    history.events.append(Event("injector", "start_lying", {"member": "member-00"}, 0, 0, []))
    history.find("list_evidence", is_final=True).result[-1]["kind"] = "conflicting_attestation"


def lock_out_honest_member(history):
    history.events.append(Event("injector", "start_lying", {"member": "member-00"}, 0, 0, []))
    call = history.repeat_at_end(history.find("get_model"))
    call.error, call.arguments["is_required"] = "unauthorized", True


def keep_running_node_lost(history):
    history.events.append(Event("injector", "await_active_nodes", {}, 0, 240, ["member-01-storage-0"]))


def leave_deleted_shard_missing(history):
    history.events.append(Event("injector", "await_restoration", {}, 0, 240, ["member-01-storage-0"]))


def block_proposal(history):
    history.events.append(Event("injector", "change", {}, 0, 240, error="timeout"))


def certify_input_again(history):
    inputs = history.get_final_round(1)["model"]["inputs"]
    inputs[0]["fingerprint"] = history.get_final_round(2)["updates"][0]["fingerprint"]


def close_below_min_updates(history):
    history.find("genesis").arguments["min_updates"] = 6


def close_before_previous_round(history):
    history.get_final_round(2)["closed_at"] = history.get_final_round(1)["closed_at"] - 1


def change_close_time(history):
    history.repeat_at_end(history.find("get_round", round=None)).result["closed_at"] = 1.0


def dispute_correct_round(history):
    history.get_final_round(2)["audits"][0]["result"] = "disputed"


def keep_erased_shard(history):
    history.events.append(Event("injector", "await_erasure", {}, 0, 240, error="exception"))


def lose_acknowledged_shard(history):
    result = {"counts": {"shard": 1}, "losses": ["a shard with a receipt is lost"]}
    history.events.append(Event("injector", "verify_acknowledgements", {}, 0, 1, result))


def return_erased_update(history):
    history.get_final_round(1)["updates"][0]["erased_index"] = history.get_final_round(2)["close_index"]


def report_kept_update_as_erased(history):
    history.repeat_at_end(history.find("get_update", round=2)).error = "erased"


CORRUPTIONS = {
    "durability": [lose_saved_update, lose_payload],
    "reads": [return_other_update, return_other_model, change_close_time],
    "conflicts": [certify_second_update, drop_evidence, treat_retry_as_evidence, accuse_honest_aggregator],
    "models": [
        include_revoked_update,
        omit_input,
        perturb_model_element,
        skip_clipping,
        exclude_for_wrong_reason,
        exclude_well_formed_payload,
        exclude_readable_update,
        fail_audit,
    ],
    "lineage": [
        refuse_as_replay,
        refuse_update_from_restored_model,
        refuse_named_parent_as_missing,
        save_update_from_abandoned_model,
        guess_parent,
    ],
    "ancestry": [
        hide_rollback,
        hide_rollback_from_round,
        report_rollback_too_early,
        hide_revoked_ancestor,
        report_unused_update_as_revoked_input,
        report_every_ancestry_as_unknown,
        return_withdrawn_final_model,
    ],
    "quorum": [save_without_quorum, deny_rollback_without_quorum],
    "authenticity": [forge_update, forge_revocation, certify_input_again],
    "repair": [leave_blob_degraded, leave_deleted_shard_missing],
    "freshness": [
        answer_stale_latest,
        answer_stale_not_found,
        answer_stale_round,
        report_ready_before_catching_up,
        return_erased_update,
        report_kept_update_as_erased,
        refuse_kept_update_as_erased,
        refuse_update_before_its_revocation,
        demand_parent_before_rollback,
        report_finish_too_early,
    ],
    "agreement": [fork_log],
    "progress": [halt_rounds, lock_out_honest_member],
    "errors": [
        raise_unexpected_error,
        refuse_read_of_finished_task,
        hang_past_timeout,
        hang_until_killed,
        lock_out_honest_member,
    ],
    "losses": [keep_running_node_lost],
    "changes": [block_proposal],
    "deadlines": [lose_saved_update, close_below_min_updates, close_before_previous_round],
    "audits": [dispute_correct_round],
    "erasure": [keep_erased_shard],
    "power_loss": [lose_acknowledged_shard],
}
# These fail on a real observation instead of a corrupted history. test_masked.py covers `masks`.
CHECK_NAMES = {*CORRUPTIONS, "confidentiality", "former_readers", "masks"}


@pytest.fixture
def small_cluster(create_cluster, tmp_path):
    return create_cluster(5, layout=write_layout(tmp_path / "layout.json"))


def test_each_corruption_fails_its_check(small_cluster, tmp_path):
    directory = tmp_path / "history"
    record_session(small_cluster, directory)
    events = read_history(directory)
    store = {path.name: path.read_bytes() for path in (directory / "payloads").iterdir()}
    violations = check_history(events, store)
    assert not any(violations.values()), violations
    assert violations.keys() == CHECK_NAMES
    assert History(events, store).find("submit", "replay", round=3)
    for check_name, corruptions in CORRUPTIONS.items():
        for corrupt in corruptions:
            history = History(copy.deepcopy(events), dict(store))
            corrupt(history)
            assert check_history(history.events, history.payloads)[check_name], corrupt.__name__

    # The scan must find even one data shard of an unencrypted update.
    payload = store[History(events, store).find("submit", round=2).result["fingerprint"]]
    (tmp_path / "disk").mkdir()
    (tmp_path / "disk" / "shard").write_bytes(payload[: len(payload) // 10])
    scan_disks(small_cluster.auditor_home, directory, [tmp_path / "disk"])
    assert check_history(read_history(directory), store)["confidentiality"]

    # An aggregator is a reader, and so is whoever chose the secret.
    auditor, config = small_cluster.get_client(), small_cluster.genesis.config
    outsider = min(set(small_cluster.members) - set(config.aggregators))
    for member, chosen_keys, expected in (
        (outsider, [], False),
        (outsider, [config.get_group_key("updates").public_key], True),
        (config.aggregators[0], [], True),
    ):
        home = small_cluster.get_client(member).home
        opened = auditor.run(list_opened_rounds(auditor.session.ledger, home, ["updates"], 2, chosen_keys))
        observation = Event("injector", "open_rounds", {}, 0, 0, opened)
        assert bool(check_history([*events, observation], store)["former_readers"]) == expected

    # The replay has each blob of the ended rounds, with the entry on which the validators agree.
    ledger, names = auditor.session.ledger, [MODEL_MEMBER, *small_cluster.members]
    head = auditor.run(ledger.read_barrier())
    queries = [BlobQuery(number, name) for number in range(head.state.round.number) for name in names]
    expected_entries = {auditor.run(ledger.run_query(query, BlobEntry | None, head)) for query in queries}
    assert set(auditor.run(list_stored_blobs(ledger, head))) == expected_entries - {None} != set()

    # A missing shard counts, unless a lying member holds it.
    small_cluster.kill(holder := locate_shards(small_cluster, 2)[0])
    assert auditor.run(count_degraded_blobs(auditor.session, []))["degraded_count"]
    assert not auditor.run(count_degraded_blobs(auditor.session, [get_owner(holder)]))["degraded_count"]

    # A deleted shard is unrestored until it is on the disk of an active holder.
    keys = list_shard_keys(small_cluster.get_data_directory(holder))
    entries = expected_entries - {None}
    assert not list_unrestored_shards(small_cluster, head.config, entries, keys)
    assert list_unrestored_shards(small_cluster, head.config, entries, keys, stopped_name=holder)
    small_cluster.run_cli("node", "declare-lost", holder, home=get_owner(holder))
    later_head = auditor.run(ledger.read_barrier())
    assert list_unrestored_shards(small_cluster, later_head.config, entries, keys)
    small_cluster.wipe(holder)
    assert list_unrestored_shards(small_cluster, head.config, entries, keys)
    losses = auditor.run(list_node_losses(ledger, later_head))
    assert [(loss["name"], loss["has_votes"]) for loss in losses] == [(holder, False)]


def test_reference_bounds_equal_the_documented_example():
    assert payloads.compute_bounds([100, 4, 1], [81, 16, 1]) == pytest.approx([54, 59.26, 8], abs=0.005)


def test_index_of_tests_names_every_check():
    section = (REPOSITORY / "tests" / "README.md").read_text().split("\n## ")[1]
    assert set(re.findall(r"`(?!test_)(\w+)`", section)) == CHECK_NAMES
