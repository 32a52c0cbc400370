"""`fedvault audit`: replay, exports, offline verification and incident queries."""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TYPE_CHECKING, Any

import click

from fedvault.cli.client import open_client
from fedvault.cli.date_options import period_options, since_option
from fedvault.cli.options import (
    INPUT_FILE,
    PATH,
    ROUND_NUMBER,
    client_options,
    format_examples,
    get_explicit_timeout,
    get_selected_task,
    offline_options,
    round_options,
    task_filter_option,
)
from fedvault.cli.output import format_records, print_progress, print_result, show_progress
from fedvault.errors import RefusedError, UnavailableError

if TYPE_CHECKING:
    from fedvault.audit.online.live import LiveCluster
    from fedvault.audit.online.readers import Readers
    from fedvault.audit.reports import Report

READ_TIMEOUT_SECONDS = 300.0

_live_options = round_options(READ_TIMEOUT_SECONDS)
_round_option = click.option("--round", "round_number", type=ROUND_NUMBER, metavar="N", required=True)
_first_round_option = click.option(
    "--round", "round_number", type=ROUND_NUMBER, metavar="N", help="Or select by date."
)
_last_round_option = click.option(
    "--last-round", type=ROUND_NUMBER, metavar="N", help="Cover every round from --round to this one."
)
_member_option = click.option("--member", metavar="NAME", required=True)
_output_directory_option = click.option(
    "--output", type=PATH, metavar="BUNDLE_DIR", required=True, help="A new or empty directory."
)
_output_file_option = click.option("--output", type=PATH, metavar="FILE", required=True, help="A new file.")
_workers_option = click.option(
    "--workers", type=click.IntRange(1, 256), metavar="N", help="Cores to use.  [default: all, up to 8]"
)


@contextmanager
def _connect(home: Path, timeout: float, description: str) -> "Iterator[LiveCluster]":
    """An explicit --timeout bounds the command. The default bounds each read, as an audit can take hours."""
    from fedvault.audit.online.live import LiveCluster

    with open_client(home, shows_stages=False) as client, show_progress(description) as on_progress:
        yield LiveCluster(client, timeout, get_explicit_timeout(), on_progress)


def _start_readers(home: Path, worker_count: int | None) -> "Readers":
    from fedvault.audit.online.readers import Readers
    from fedvault.home.directory import Home

    return Readers(Home(home.expanduser()), worker_count, get_selected_task())


def _check_selection(first: int | None, last: int | None, since: float | None, until: float | None) -> None:
    if (first is None) == (since is None) or (last is not None and until is not None):
        raise click.UsageError(
            "expected exactly one of --round and --since, and at most one of --last-round and --until"
        )


def _select_rounds(
    cluster: "LiveCluster", first: int | None, last: int | None, since: float | None, until: float | None
) -> tuple[int, int]:
    """Return the first and the last round. Alone, --round is one round, and --since all later ones."""
    from fedvault.client.queries.round_times import select_rounds

    if first is not None and until is None:
        return first, first if last is None else last
    rounds = cluster.run(select_rounds(cluster.ledger, since, until))
    if not rounds:
        raise RefusedError("no ended round closed between those dates", "not_found")
    return rounds[0] if first is None else first, rounds[-1] if last is None else last


@contextmanager
def _open_rounds(
    description: str,
    round_number: int | None,
    last_round: int | None,
    since: float | None,
    until: float | None,
    workers: int | None,
    home: Path,
    timeout: float,
) -> "Iterator[tuple[LiveCluster, Readers, int, int]]":
    """Yield the cluster, its readers, and the first and last round that a command's options select."""
    _check_selection(round_number, last_round, since, until)
    with _start_readers(home, workers) as readers, _connect(home, timeout, description) as cluster:
        yield cluster, readers, *_select_rounds(cluster, round_number, last_round, since, until)


def _print_report(report: "Report") -> None:
    import msgspec

    from fedvault.cli.audit_text import format_report

    print_result(msgspec.to_builtins(report), format_report(report))


@click.group(
    epilog=format_examples(
        "audit replay --round 7 --home ~/auditor",
        "audit export --round 7 --output round-7 --home ~/auditor",
        "audit verify round-7 --genesis genesis.json",
    )
)
def audit() -> None:
    """Recompute models, export proofs, and verify them offline."""


@audit.command(
    epilog=format_examples(
        "audit replay --round 7 --home ~/auditor", "audit replay --since '3 March' --until '4 March'"
    )
)
@_first_round_option
@_last_round_option
@period_options
@_workers_option
@_live_options
def replay(**options: Any) -> None:
    """Recompute a round's model from the running cluster."""
    from fedvault.audit.online.replay import replay_rounds

    with _open_rounds("Replaying", **options) as selection:
        report = replay_rounds(*selection)
    _print_report(report)


@audit.command(epilog=format_examples("audit watch --home ~/auditor", "audit watch --once --first-round 400"))
@task_filter_option
@click.option("--first-round", type=ROUND_NUMBER, metavar="N", default=0, help="Skip the earlier rounds.")
@click.option("--once", is_flag=True, help="Stop after the rounds that have ended.")
@_workers_option
@client_options(READ_TIMEOUT_SECONDS)
def watch(
    task: str | None, first_round: int, once: bool, workers: int | None, home: Path, timeout: float
) -> int:
    """Replay each round as it ends, and sign the result on the ledger. A mismatch alerts every member.

    It ends only with --once or a given --timeout; the default timeout bounds each read. It then exits with 1
    if it disputed a round, or with 4 if one is incomplete.
    """
    from fedvault.audit.online.watch import Watcher
    from fedvault.formats.round_ids import build_round_id

    latest: dict[object, dict[str, object]] = {}
    with open_client(home, shows_stages=False) as client:
        watcher = Watcher(client, task, first_round, workers, get_explicit_timeout())
        for name, item in watcher.iterate_results(waits=not once):
            round_id = build_round_id(name, item.round_number)
            detail = f": {item.detail}" if item.detail else ""
            print_progress(f"Round {round_id} is {item.result} at ledger index {item.ledger_index}{detail}")
            latest[round_id] = {"task": name, **item.to_json()}
    outcomes = {item["result"] for item in latest.values()}
    print_result(list(latest.values()), f"Audited {len(latest)} round(s)")
    return 1 if "disputed" in outcomes else UnavailableError.exit_status if "incomplete" in outcomes else 0


@audit.command(epilog=format_examples("audit disputes --home ~/north"))
@task_filter_option
@client_options()
def disputes(task: str | None, home: Path, timeout: float) -> None:
    """List the auditors' open disputes."""
    with open_client(home, task=task) as client:
        entries = [
            item.to_json() for item in client.list_disputes(timeout=timeout) if task in (None, item.task)
        ]
    columns = ["task", "auditor", "first_round", "last_round", "detail"]
    print_result(entries, format_records(entries, columns) if entries else "No dispute is open")


@audit.command(
    epilog=format_examples("audit export --round 5 --last-round 7 --output rounds --home ~/auditor")
)
@_first_round_option
@_last_round_option
@period_options
@_output_directory_option
@click.option(
    "--proof-only", is_flag=True, help="Only manifests, signatures and the auditors' results, and no tensors."
)
@_workers_option
@_live_options
def export(output: Path, proof_only: bool, **options: Any) -> None:
    """Write a bundle of rounds. It has the models, and the updates, which only a masked task hides."""
    from fedvault.audit.online.export import export_proof, export_rounds
    from fedvault.formats.round_ids import split_round_id

    if proof_only:
        options["workers"] = 1
    with _open_rounds("Exporting", **options) as (cluster, readers, round_number, last_round):
        if proof_only:
            export_proof(cluster, round_number, last_round, output)
        erasures = [] if proof_only else export_rounds(cluster, readers, round_number, last_round, output)
    subject = (
        f"round {last_round}" if last_round == round_number else f"rounds {round_number} to {last_round}"
    )
    result = {"round": round_number, "last_round": last_round, "output": str(output)}
    erased = [
        {
            "round": split_round_id(item.round_id)[1],
            "member": item.member,
            "ledger_index": item.ledger_index,
            "reason": item.reason,
        }
        for item in erasures
    ]
    remarks = (
        f"It lacks the update of {item.member} in round {item.round_id}, "
        f"erased at ledger index {item.ledger_index} by a proposal with the reason {item.reason!r}"
        for item in erasures
    )
    print_result(
        result | ({"erased": erased} if erased else {}), [f"Exported {subject} to {output}", *remarks]
    )


@audit.command("export-ledger", epilog=format_examples("audit export-ledger --output ledger --home ~/north"))
@_output_directory_option
@client_options(READ_TIMEOUT_SECONDS)
def export_ledger(output: Path, home: Path, timeout: float) -> None:
    """Write every block since genesis. It has no tensors."""
    from fedvault.audit.online import export

    with _connect(home, timeout, "Exporting") as cluster:
        height = export.export_ledger(cluster, output)
    print_result({"height": height, "output": str(output)}, f"Exported {height} blocks to {output}")


@audit.command(
    "export-certificate",
    epilog=format_examples(
        "audit export-certificate --round 7 --member north --output north-7.proof --home ~/north"
    ),
)
@_round_option
@click.option("--member", metavar="NAME", help="The update's sender. Without it: the round's model.")
@_output_file_option
@_live_options
def export_certificate(
    round_number: int, member: str | None, output: Path, home: Path, timeout: float
) -> None:
    """Write the certificate of an update or a model as one small file."""
    from fedvault.audit.online import export

    with _connect(home, timeout, "Exporting") as cluster:
        ledger_index = export.export_certificate(cluster, round_number, member, output)
    _print_record_export(ledger_index, output)


@audit.command(
    "export-evidence",
    epilog=format_examples(
        "audit export-evidence --round 7 --member south --output south-7.proof --home ~/north"
    ),
)
@_round_option
@_member_option
@_output_file_option
@_live_options
def export_evidence(round_number: int, member: str, output: Path, home: Path, timeout: float) -> None:
    """Write the evidence against a member as one small file."""
    from fedvault.audit.online import export

    with _connect(home, timeout, "Exporting") as cluster:
        ledger_index = export.export_evidence(cluster, round_number, member, output)
    _print_record_export(ledger_index, output)


@audit.command(
    "export-record",
    epilog=format_examples("audit export-record --index 310 --output 310.proof --home ~/north"),
)
@click.option("--index", type=ROUND_NUMBER, metavar="N", required=True, help="The record's ledger index.")
@_output_file_option
@client_options(READ_TIMEOUT_SECONDS)
def export_record(index: int, output: Path, home: Path, timeout: float) -> None:
    """Write any record of the ledger as one small file."""
    from fedvault.audit.online import export

    with _connect(home, timeout, "Exporting") as cluster:
        ledger_index = export.export_record(cluster, index, output)
    _print_record_export(ledger_index, output)


@audit.command(
    "export-epoch", epilog=format_examples("audit export-epoch --output trusted-epoch --home ~/north")
)
@_output_file_option
@client_options(READ_TIMEOUT_SECONDS)
def export_epoch(output: Path, home: Path, timeout: float) -> None:
    """Write the current validators' epoch, for `verify --trusted-epoch` and for a new home."""
    from fedvault.audit.online import export

    with _connect(home, timeout, "Exporting") as cluster:
        epoch = export.export_epoch(cluster, output)
    print_result({"epoch": epoch, "output": str(output)}, f"Exported epoch {epoch} to {output}")


def _print_record_export(ledger_index: int, output: Path) -> None:
    result = {"ledger_index": ledger_index, "output": str(output)}
    print_result(result, f"Exported record {ledger_index} to {output}")


@audit.command(epilog=format_examples("audit verify round-7 --genesis genesis.json"))
@click.argument("export_path", metavar="EXPORT", type=PATH)
@click.option(
    "--genesis", type=INPUT_FILE, required=True, help="A genesis file that did not come with the export."
)
@click.option(
    "--trusted-epoch",
    type=INPUT_FILE,
    help="A file from `audit export-epoch`, which the export must include.",
)
@click.option("--model", type=PATH, help="A saved model, which must be that of the bundle's last round.")
@_workers_option
@offline_options
def verify(
    export_path: Path, genesis: Path, trusted_epoch: Path | None, model: Path | None, workers: int | None
) -> None:
    """Verify a bundle, a ledger or a record file. Needs no network, home or key."""
    from fedvault.audit.verify import verify_export
    from fedvault.home.directory import read_genesis
    from fedvault.home.trusted_epochs import read_trusted_epoch

    trust_root = read_genesis(genesis)
    epochs = read_trusted_epoch(trusted_epoch, trust_root.consortium_id) if trusted_epoch else ()
    _print_report(verify_export(export_path, trust_root, workers, epochs, model))


@audit.command(epilog=format_examples("audit suspects --round 400 --last-round 420 --home ~/auditor"))
@_first_round_option
@_last_round_option
@period_options
@_workers_option
@_live_options
def suspects(**options: Any) -> None:
    """Look for a poisoned update: rank the inputs by their norm and, unless masked, their direction."""
    import msgspec

    from fedvault.audit.online.suspects import find_suspects
    from fedvault.cli.audit_text import format_suspects

    with _open_rounds("Comparing", **options) as selection:
        report = find_suspects(*selection)
    print_result(msgspec.to_builtins(report), format_suspects(report))


@audit.command(epilog=format_examples("audit impact --round 7 --member south --home ~/north"))
@_round_option
@_member_option
@_live_options
def impact(round_number: int, member: str, home: Path, timeout: float) -> None:
    """List every model that descends from an update, and the model to roll back to."""
    import msgspec

    from fedvault.audit.online.queries import compute_impact
    from fedvault.cli.audit_text import format_impact

    with _connect(home, timeout, "Reading rounds") as cluster:
        report = compute_impact(cluster, round_number, member)
    print_result(msgspec.to_builtins(report), format_impact(report))


@audit.command(epilog=format_examples("audit signatures --member north --first-round 120 --home ~/north"))
@_member_option
@click.option(
    "--first-round", type=ROUND_NUMBER, metavar="N", default=0, help="Start where this round opened."
)
@since_option
@_live_options
def signatures(member: str, first_round: int, since: float | None, home: Path, timeout: float) -> None:
    """List what a member's submit keys signed, for example after a theft."""
    import msgspec

    from fedvault.audit.online.queries import list_signatures
    from fedvault.formats.round_ids import DEFAULT_TASK, build_round_id
    from fedvault.home.signing_log import read_reserved_fingerprint

    with _connect(home, timeout, "Reading blocks") as cluster:
        entries = msgspec.to_builtins(list_signatures(cluster, member, first_round, since))
    own_home = cluster.session.home
    for entry in entries:
        # A home logs only the updates that it signs. A restored home lacks some rounds.
        is_own_update = member == own_home.name and entry["kind"] in ("update", "evidence")
        round_id = build_round_id(entry.get("task", DEFAULT_TASK), entry["round"])
        logged = read_reserved_fingerprint(own_home, round_id) if is_own_update else None
        entry["is_from_home"] = None if logged is None else logged == entry["fingerprint"]
    rows = [
        {"task": DEFAULT_TASK}
        | entry
        | ({"is_from_home": "unknown"} if entry["is_from_home"] is None else {})
        for entry in entries
    ]
    columns = ["ledger_index", "kind", "task", "round", "fingerprint", "is_from_home", "key"]
    print_result(entries, format_records(rows, columns))
