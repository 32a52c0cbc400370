"""A prototype of one aggregator on several machines, beside a running consortium (journal/44).

    serve HOME LIBRARY INDEX RESULTS VARIANT...    on each machine; one round for each MODE:MACHINE_COUNT
    submit HOME INDEX RESULTS ARRIVALS...          on each member; one round for each SPREAD_SECONDS:SEED
    report DIRECTORY                               anywhere, with every *.jsonl and *.log under DIRECTORY

The home of `serve` is an auditor's, which may read updates. LIBRARY is BLAKE3's reference C implementation,
built as a shared library. The hosts' clocks must agree.
"""

import asyncio
import json
import time
from collections import defaultdict
from datetime import datetime
from pathlib import Path

import click

from benchmarks.split_aggregator.exchange import Exchange
from benchmarks.split_aggregator.hash_state import HashLibrary
from benchmarks.split_aggregator.machine import MODES, Machine, SplitRound
from fedvault.cli.bench.member import Member
from fedvault.cli.bench.runner import draw_arrivals
from fedvault.client.blob_reads import get_model
from fedvault.client.results import Manifest
from fedvault.client.session import Session
from fedvault.disk.home import Home
from fedvault.network.loop import run_event_loop

PATH = click.Path(path_type=Path)
TIMEOUT_SECONDS = 200


@click.group(help=__doc__)
def main():
    pass


def compare_models(machine, outcome, fingerprint, certified):
    manifest = Manifest.from_certified(outcome.create_manifest(None))
    return (
        fingerprint.hex() == certified.fingerprint
        and bytes(machine.model) == bytes(certified.payload)
        and (manifest.inputs, manifest.excluded) == (certified.manifest.inputs, certified.manifest.excluded)
    )


async def serve_rounds(home, library, index, results, variants, addresses, listen_address):
    session = Session(Home(home))
    exchange = Exchange(session.home.load_signing_key("client"), session.pool, addresses)
    await exchange.server.start(listen_address or addresses[index])
    machine = Machine(session, exchange, HashLibrary(library), index)
    parent = await get_model(session, None)
    await session.pool.connect_all(node.endpoint for node in session.ledger.head.config.nodes.values())
    click.echo("ready")
    for round_number, variant in enumerate(variants, parent.next_round):
        mode, machine_count = variant.split(":")
        assert mode in MODES, f"mode={mode!r}, expected one of {MODES}"
        if index >= int(machine_count):
            continue
        head = await session.ledger.wait_for_head(min_round=round_number)
        if parent.next_round != round_number:
            parent = await get_model(session, round_number - 1)
        exchange.received_bytes, cpu_start = 0, time.process_time()
        split_round = SplitRound(machine, head, round_number, parent.payload, mode, int(machine_count))
        result = {"round": round_number, "variant": variant, "machine": index, "started": time.time()}
        outcome, fingerprint = await split_round.compute_model()
        result |= split_round.times
        result |= {"cpu_seconds": time.process_time() - cpu_start, "peer_bytes": exchange.received_bytes}
        parent = await get_model(session, round_number, wait=True)
        if fingerprint:
            result["is_identical"] = compare_models(machine, outcome, fingerprint, parent)
        print(json.dumps(result), file=results, flush=True)
    # The other machines may still fetch this machine's values.
    await asyncio.Event().wait()


@main.command("serve")
@click.argument("home", type=PATH)
@click.argument("library", type=PATH)
@click.argument("index", type=int)
@click.argument("results", type=click.File("a"))
@click.argument("variants", nargs=-1, required=True)
@click.option("--addresses", required=True, help="Every machine's HOST:PORT, separated by commas.")
@click.option("--listen-address", help="Default: this machine's entry in --addresses.")
def serve_machine(home, library, index, results, variants, addresses, listen_address):
    """Run until terminated."""
    run_event_loop(
        serve_rounds(home, library, index, results, variants, addresses.split(","), listen_address)
    )


@main.command("submit")
@click.argument("home", type=PATH)
@click.argument("index", type=int)
@click.argument("results", type=click.File("a"))
@click.argument("arrivals", nargs=-1, required=True)
@click.option("--pause-seconds", default=4.0, show_default=True)
def submit_updates(home, index, results, arrivals, pause_seconds):
    """Rounds with equal SPREAD_SECONDS:SEED have equal arrival times."""
    member, member_count = Member(home, index, TIMEOUT_SECONDS), len(Home(home).genesis.config.members)
    member.prepare_update()
    start = time.time()
    for pattern in arrivals:
        spread_seconds, seed = pattern.split(":")
        round_number = member._model.next_round
        times = member.run_round(start + draw_arrivals(member_count, float(spread_seconds), int(seed))[index])
        start = pause_seconds + next(
            at for at, stage in times.stages if stage.startswith("reading the model")
        )
        result = {"round": round_number, "arrivals": pattern, "submitted": times.submitted_at}
        print(
            json.dumps(result | {"saved": times.saved_at, "held": times.model_at}), file=results, flush=True
        )
        member.prepare_update()


def read_entries(directory, pattern):
    lines = (line for path in directory.rglob(pattern) for line in path.read_text().splitlines())
    return [json.loads(line) for line in lines if line.startswith("{")]


@main.command("report")
@click.argument("directory", type=PATH)
def print_report(directory):
    """Times are seconds since the last `saved`. Start the aggregators with FEDVAULT_LOG_LEVEL=debug."""
    rounds = defaultdict(lambda: defaultdict(list))
    for entry in read_entries(directory, "*.jsonl"):
        for name, value in entry.items():
            rounds[entry["round"]][name].append(value)
    computed_times = [
        datetime.fromisoformat(entry["time"]).timestamp()
        for entry in read_entries(directory, "*-aggregator.log")
        if entry["message"] == "computed the model"
    ]
    for round_number, values in sorted(rounds.items()):
        if not values["saved"] or not values["is_identical"]:
            click.echo(f"{round_number} is incomplete")
            continue
        start, origin, end = min(values["submitted"]), max(values["saved"]), max(values["held"])
        stages = ("complete", "read", "computed", "hashed", "gathered", "held")
        click.echo(
            f"{round_number} {values['variant'][0]} {values['arrivals'][0]} {values['is_identical']} "
            f"late={max(values['started']) - start:.1f} last_saved={origin - start:.2f} "
            + " ".join(f"{stage}={max(values[stage]) - origin:.2f}" for stage in stages)
            + f" cpu={sum(values['cpu_seconds']):.1f} peer_mb={sum(values['peer_bytes']) / 1e6:.1f} real="
            + ",".join(f"{at - origin:.2f}" for at in sorted(computed_times) if start < at < end)
        )


if __name__ == "__main__":
    main()
