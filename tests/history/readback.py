"""The final reads, after the faults and the load have ended: the whole ledger, every blob and every disk."""

from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial
from multiprocessing import get_context
from pathlib import Path
from tempfile import TemporaryDirectory

from msgspec.structs import asdict

from fedvault import Client
from tests.cluster.harness import run_cli
from tests.history.payloads import PayloadStore, encode_payload, list_markers
from tests.history.recorder import Recorder
from tests.history.records import HistoryWriter

READ_TIMEOUT_SECONDS = 120.0
THREAD_COUNT = SCAN_PROCESS_COUNT = 8
ROUND_RECORD_KINDS = {
    "update",
    "revocation",
    "close",
    "model",
    "evidence",
    "attestation_evidence",
    "partition_evidence",
}


def _read_round(recorder, store, round_number):
    state, _ = recorder.get_round(round_number)
    for entry in state.updates if state else []:
        if entry.erased_index is not None:
            Recorder(recorder.client, recorder.writer, recorder.timeout).get_update(
                round_number, entry.member
            )
        elif update := recorder.get_update(round_number, entry.member)[0]:
            store.save(encode_payload(update.tensors))
    if state and state.model and (model := recorder.get_model(round_number)[0]):
        store.save(encode_payload(model.tensors))


def _record_losses(client, writer, log):
    ledger = client.session.ledger
    for entry in log:
        if entry.kind == "node_loss":
            claim = client.run(ledger.get_record(entry.index), READ_TIMEOUT_SECONDS).record.claim
            config = ledger.head.config
            details = {
                "name": config.nodes[claim.node_id].name,
                "member": config.node_owners[claim.node_id].name,
                "ledger_index": entry.index,
                "lost_after_seconds": config.storage.lost_after_seconds,
            }
            writer.record_event("node_loss", details)


def read_back(auditor_home, history_directory, lying_members=(), task="default"):
    """Read everything, without retries. Rounds that change meanwhile are read again."""
    store = PayloadStore(history_directory)
    with Client(auditor_home, task=task) as client, ThreadPoolExecutor(THREAD_COUNT) as executor:
        writer = HistoryWriter(history_directory, "readback")
        recorder = Recorder(client, writer, READ_TIMEOUT_SECONDS, is_final=True)
        config = client.home.genesis.config
        head = client.run(client.session.ledger.read_barrier(), READ_TIMEOUT_SECONDS)
        final_config = head.config
        for rollback in head.state.rollbacks:
            writer.record_event("rollback", asdict(rollback))
        # The run may have added members, but has changed no weight.
        weights = {member.name: member.weight for member in (*final_config.members, *config.members)}
        assert config.rule == "clipped_mean", f"rule={config.rule} has no reference computation"
        parameters = {
            "task": task,
            "weights": weights,
            "min_updates": config.rounds.min_updates,
            "deadline_seconds": config.rounds.deadline_seconds,
            "participants": sorted(set(config.trainers) & set(final_config.trainers)),
        }
        writer.record_event("genesis", parameters)
        validators = [member.name for member in final_config.validators if member.name not in lying_members]
        list(executor.map(recorder.list_records, validators))
        read_count = 0
        while log := recorder.read_ledger()[0]:
            _record_losses(client, writer, log[read_count:])
            numbers = {
                entry.round_number
                for entry in log[read_count:]
                if entry.kind in ROUND_RECORD_KINDS and entry.task == task
            }
            if not numbers:
                break
            read_count = len(log)
            recorder.list_evidence()
            list(executor.map(lambda number: _read_round(recorder, store, number), sorted(numbers)))


def audit_rounds(auditor_home, history_directory, task="default"):
    """Export and verify all ended rounds in one bundle, and alone each round that follows a rollback."""
    with Client(auditor_home, task=task) as client:
        state = client.run(client.session.ledger.read_barrier(), READ_TIMEOUT_SECONDS).state
    last_round, writer = state.round.number - 1, HistoryWriter(history_directory, "audit")
    following = [item.ended_round + 1 for item in state.rollbacks if item.ended_round < last_round]

    def verify_bundle(first, last):
        with TemporaryDirectory(dir=history_directory) as directory:
            bundle, rounds = Path(directory) / "bundle", ("--round", first, "--last-round", last)
            run_cli("audit", "export", *rounds, "--output", bundle, "--home", auditor_home, "--task", task)
            run_cli("audit", "verify", bundle, "--genesis", Path(auditor_home) / "genesis.json")

    for rounds in [(0, last_round), *zip(following, following, strict=True)]:
        writer.record_call("audit", {"rounds": rounds}, partial(verify_bundle, *rounds), str)


def _scan_directory(markers, directory):
    byte_count, matches = 0, []
    for path in directory.rglob("*"):
        try:
            content = path.read_bytes()
        except (IsADirectoryError, FileNotFoundError):
            continue  # A running node may delete a file after the listing.
        byte_count += len(content)
        if any(marker in content for marker in markers):
            matches.append(str(path))
    return {"byte_count": byte_count, "plaintext_files": matches}


def scan_disks(home, history_directory, data_directories, task="default"):
    """Search servers' files for the plaintext that every update and model of `task` contains."""
    with Client(home, task=task) as client:
        markers = list_markers(client.get_model(0, timeout=READ_TIMEOUT_SECONDS).tensors)
        writer = HistoryWriter(history_directory, f"scan-{client.home.name}")
    directories = list(map(Path, data_directories))
    # The search holds the GIL, and a store of 60 MB updates has about 100 GB.
    with ProcessPoolExecutor(SCAN_PROCESS_COUNT, get_context("spawn")) as executor:
        results = executor.map(partial(_scan_directory, markers), directories)
        for directory, result in zip(directories, results, strict=True):
            writer.record_event("scan_disk", {"directory": str(directory)}, result)
