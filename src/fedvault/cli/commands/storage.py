"""`fedvault storage status`, `locate` and `scrub`."""

from collections.abc import Iterator
from datetime import timedelta
from pathlib import Path
from typing import TYPE_CHECKING

import click

from fedvault.cli.client import open_client
from fedvault.cli.options import ROUND_NUMBER, client_options, format_examples, round_options
from fedvault.cli.output import format_bytes, format_records, format_table, print_result, show_progress
from fedvault.errors import IntegrityError

if TYPE_CHECKING:
    from fedvault.client.queries.storage_forecast import StorageForecast
    from fedvault.client.queries.storage_status import NodeStatus, StorageStatus

UNREADABLE_MESSAGE = (
    "blobs are unreadable. Start the nodes that are down, and erase none of them. "
    "For a running node, `fedvault doctor` names the fault, such as an outage of its archive"
)


def _list_problems(node: "NodeStatus") -> list[str]:
    conditions = {
        str(node.state): node.state != "active",
        f"declared by the {node.declared_by}": node.declared_by,
        "unreachable or recovering": node.state != "lost" and not node.is_reachable,
        f"{node.damaged_count} damaged": node.damaged_count,
        "full": node.is_full,
        str(node.disk_fault): node.disk_fault,
        f"failed the probes of {node.suspected_by} node(s)": node.is_reachable and node.suspected_by,
        f"failed the parity checks of {len(node.parity_reporters)} member(s)": node.parity_reporters,
    }
    return [text for text, is_true in conditions.items() if is_true]


def _format_status(
    status: "StorageStatus", forecast: "StorageForecast | None", show_all: bool
) -> Iterator[str]:
    from fedvault.client.queries.storage_forecast import describe_forecast
    from fedvault.formats.round_ids import build_round_id

    problems = f"{status.degraded_count} degraded, {status.unreadable_count} unreadable"
    yield f"Blobs: {status.blob_count}, {problems}"
    repair = status.repair
    if status.unreadable_count:
        yield f"Error: {UNREADABLE_MESSAGE}"
    if not repair.pending_shard_count:
        waiting = "waiting for the unreachable nodes or archives to return, or to be declared lost"
        yield f"Repair: {waiting if status.degraded_count else 'nothing to do'}"
    else:
        pending = f"Repair: {repair.pending_shard_count} shards ({format_bytes(repair.pending_bytes)}) to go"
        if repair.remaining_seconds is None:
            yield f"{pending}; none restored in the last 30 s"
        else:
            remaining = timedelta(seconds=min(round(repair.remaining_seconds), 10**9))
            yield f"{pending} at {format_bytes(repair.bytes_per_second)}/s, {remaining} remaining"
    if repair.blocked_shard_count:
        yield (
            f"{repair.blocked_shard_count} shards cannot move: no active node may take them. Keep "
            "draining nodes running, and add or reinstate nodes, or raise member_cap or region_cap."
        )
    for blob in status.invalid_blobs:
        round_id = build_round_id(blob.task, blob.round)
        subject = f"round {round_id}, {blob.member or 'the model'}"
        yield f"Invalid encoding, not repairable, according to {', '.join(blob.reporters)}: {subject}"
    used_bytes = sum(node.used_bytes or 0 for node in status.nodes)
    reachable_count = sum(node.is_reachable for node in status.nodes)
    yield f"Nodes: {reachable_count} of {len(status.nodes)} reachable, {format_bytes(used_bytes)} used"
    yield f"{'Warning' if forecast and forecast.is_imminent else 'Forecast'}: {describe_forecast(forecast)}"
    rows = [
        (
            node.name,
            node.region,
            node.shard_count,
            *(None if size is None else format_bytes(size) for size in (node.used_bytes, node.free_bytes)),
            ", ".join(_list_problems(node)) or "healthy",
        )
        for node in status.nodes
        if show_all or _list_problems(node)
    ]
    if rows:
        yield ""
        yield from format_table(["node", "region", "shards", "used", "free", "condition"], rows)


@click.group()
def storage() -> None:
    """Inspect and verify the stored shards."""


@storage.command("status", epilog=format_examples("storage status --home ~/north", "storage status --all"))
@click.option("--all", "show_all", is_flag=True, help="List the healthy nodes too.")
@client_options(120)
def show_status(show_all: bool, home: Path, timeout: float) -> None:
    """Show degraded blobs, the progress of repair, when the store is full, and nodes with a problem.

    The exit status is 1 if a blob is unreadable.
    """
    import asyncio

    from msgspec import to_builtins

    from fedvault.client.queries.storage_forecast import fetch_forecast
    from fedvault.client.queries.storage_status import get_storage_status
    from fedvault.client.session import Session

    async def fetch_results(session: Session) -> tuple["StorageStatus", "StorageForecast | None"]:
        return await asyncio.gather(get_storage_status(session), fetch_forecast(session))

    with open_client(home) as client:
        status, forecast = client.run(fetch_results(client.session), timeout)
    failure = {"error": "integrity", "message": UNREADABLE_MESSAGE} if status.unreadable_count else {}
    result = to_builtins(status) | {"forecast": to_builtins(forecast)} | failure
    print_result(result, _format_status(status, forecast, show_all))
    click.get_current_context().exit(IntegrityError.exit_status if failure else 0)


@storage.command(
    "locate", epilog=format_examples("storage locate --round 7 --member north", "storage locate --round 7")
)
@click.option("--round", "round_number", type=ROUND_NUMBER, required=True, metavar="N")
@click.option("--member", metavar="NAME", default="", help="The sender. Without it, the round's model.")
@round_options()
def locate_shards(round_number: int, member: str, home: Path, timeout: float) -> None:
    """List the nodes that now hold the shards of an update or model."""
    from msgspec import to_builtins

    from fedvault.client import api, storage_admin

    api.check_text("member", member, api.MAX_NAME_BYTES)
    with open_client(home) as client:
        shards = to_builtins(
            client.run(storage_admin.locate_shards(client.session, round_number, member), timeout)
        )
    print_result({"shards": shards}, format_records(shards, ["index", "node", "region", "state"]))


@storage.command(
    "scrub", epilog=format_examples("storage scrub --home ~/north", "storage scrub --node north-storage-2")
)
@click.option(
    "--node", "names", metavar="NAME", multiple=True, help="By default, own nodes that are not lost."
)
@client_options(86_400)
def scrub_nodes(names: tuple[str, ...], home: Path, timeout: float) -> None:
    """Verify every shard now, and wait until the damaged ones are restored or have moved."""
    from msgspec import to_builtins

    from fedvault.client import storage_admin

    with open_client(home, shows_stages=False) as client, show_progress("Scrubbing") as report:
        results = client.run(storage_admin.scrub_nodes(client.session, names, report), timeout)
    if failures := [result for result in results if result.repaired_count < result.damaged_count]:
        counts = ", ".join(f"{item.damaged_count - item.repaired_count} on {item.node}" for item in failures)
        raise IntegrityError(
            f"damaged shards remain: {counts}. Their repair will be retried; run `fedvault storage status`"
        )
    nodes = to_builtins(results)
    keys = ["node", "checked_count", "damaged_count", "repaired_count"]
    print_result({"nodes": nodes}, format_records(nodes, keys))
