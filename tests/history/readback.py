"""The final reads, after the faults and the load have ended: the whole ledger, every blob and every disk."""

from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial
from multiprocessing import get_context
from pathlib import Path
from tempfile import TemporaryDirectory

from msgspec.structs import asdict

from fedvault import Client
from fedvault.client.queries.ledger_reads import get_round_state
from tests.cluster.harness import run_cli
from tests.history.inspection import describe_abort, describe_masked_round, list_node_losses
from tests.history.payloads import PayloadStore, encode_payload, list_markers
from tests.history.recorder import Recorder, get_update_payload
from tests.history.records import HistoryWriter

READ_TIMEOUT_SECONDS = 120.0
THREAD_COUNT = SCAN_PROCESS_COUNT = 8
ROUND_RECORD_KINDS = {
    "update",
    "revocation",
    "close",
    "exclusion",
    "model",
    "failure",
    "evidence",
    "attestation_evidence",
    "partition_evidence",
}


def _read_round(recorder, store, round_number):
    state, _ = recorder.get_round(round_number)
    if state and round_number and recorder.client.home.genesis.config.is_masked:
        description = describe_masked_round(recorder.client.session.ledger, round_number)
        for operation, arguments in recorder.client.run(description, READ_TIMEOUT_SECONDS):
            if operation == "masking":
                arguments["adapter"] = store.resolve_tag(arguments["adapter"])
            recorder.writer.record_event(operation, arguments)
    for entry in state.updates if state else []:
        if entry.erased_index is not None:
            Recorder(recorder.client, recorder.writer, recorder.timeout).get_update(
                round_number, entry.member
            )
        elif update := recorder.get_update(round_number, entry.member)[0]:
            store.save(get_update_payload(update))
    if state and state.model and (model := recorder.get_model(round_number)[0]):
        store.save(encode_payload(model.tensors))
    if state and state.state == "ended" and state.model is None:
        client = recorder.client
        if abort := client.run(describe_abort(client.session.ledger, round_number), READ_TIMEOUT_SECONDS):
            recorder.writer.record_event("abort", abort)


def _record_losses(client, writer):
    ledger = client.session.ledger
    head = client.run(ledger.read_barrier(), READ_TIMEOUT_SECONDS)
    for loss in client.run(list_node_losses(ledger, head), READ_TIMEOUT_SECONDS):
        writer.record_event("node_loss", loss)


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
        if head.state.is_finished:
            read_state = get_round_state(client.session.ledger, head, head.state.last_opened_round)
            state = client.run(read_state, READ_TIMEOUT_SECONDS)
            writer.record_event("finish", {"ended_round": state.number, "ledger_index": state.end_index})
        # The run may have added members, but has changed no weight.
        weights = {member.name: member.weight for member in (*final_config.members, *config.members)}
        assert config.rule == "scaled_clipped_mean", f"rule={config.rule} has no reference computation"
        parameters = {
            "task": task,
            "weights": weights,
            "node_owners": {node.name: item.name for item in config.members for node in item.storage_nodes},
            "member_cap": config.storage.member_cap,
            "parity_shards": config.storage.code.parity_shards,
            "min_updates": config.rounds.min_updates,
            "deadline_seconds": config.rounds.deadline_seconds,
            "participants": sorted(set(config.trainers) & set(final_config.trainers)),
        }
        writer.record_event("genesis", parameters)
        validators = [member.name for member in final_config.validators if member.name not in lying_members]
        list(executor.map(recorder.list_records, validators))
        read_count = 0
        while log := recorder.read_ledger()[0]:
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
        _record_losses(client, writer)


def _read_state(home, task):
    with Client(home, task=task) as client:
        return client.run(client.session.ledger.read_barrier(), READ_TIMEOUT_SECONDS).state


def replay_rounds(auditor_home, history_directory, task):
    """Replay all ended rounds from the cluster."""
    last_round = _read_state(auditor_home, task).round.number - 1
    options = ("--round", 0, "--last-round", last_round, "--home", auditor_home, "--task", task)
    replay = partial(run_cli, "audit", "replay", *options)
    HistoryWriter(history_directory, "audit").record_call("audit", {"rounds": (0, last_round)}, replay, bool)


def audit_rounds(auditor_home, history_directory, task="default"):
    """Export and verify all ended rounds in one bundle, and alone each round that follows a rollback."""
    state = _read_state(auditor_home, task)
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
