"""`fedvault bench`."""

import math
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path
from typing import Any, Literal

import click

from fedvault.cli.options import DIRECTORY, INPUT_FILE, F, format_examples, json_option, timeout_option
from fedvault.cli.output import print_progress, print_result
from fedvault.local_cluster.bench.traffic import TRAFFIC_PRESETS

DEFAULT_MEMBER_COUNT = 40
LOOPBACK_SPREAD_SECONDS, NETWORK_SPREAD_SECONDS = 6.0, 30.0


def _reject_nan(context: click.Context, parameter: click.Parameter, value: float | None) -> float | None:
    if value is not None and math.isnan(value):
        raise click.BadParameter("expected a number")
    return value


def _traffic_option(name: str, field: str, value_type: Any, description: str) -> Callable[[F], F]:
    """Return an option that overrides one `field` of the --traffic preset."""
    defaults = ", ".join(f"{key} {getattr(preset, field):g}" for key, preset in TRAFFIC_PRESETS.items())
    return click.option(
        name, field, type=value_type, callback=_reject_nan, help=f"{description} ({defaults})."
    )


@click.command(
    epilog=format_examples(
        "bench",
        "bench --members 7 --arrivals burst --rounds 5 --json",
        "bench --privacy plaintext --members 12",
        "bench --network stock --members 8 --arrivals uneven",
        "bench --network equal --arrivals burst --aggregators members",
        "bench --network equal --trainers 300 --privacy plaintext --aggregators members",
        "bench --network tuned+uneven --members 8 --declare-links --seed 2 --loss-percent 0.1",
    )
)
@click.option("--members", type=click.IntRange(4, 1000), help=f"Default: {DEFAULT_MEMBER_COUNT}.")
@click.option(
    "--trainers", type=click.IntRange(4, 1000), help="Add members that only train, up to this total."
)
@click.option("--config", type=INPUT_FILE, help="A TOML file with the members and parameters.")
@click.option(
    "--privacy", type=click.Choice(["masked", "plaintext"]), help="Default: masked, or as in --config."
)
@click.option("--aggregators", metavar="members|NAME,...", help="Override the members that aggregate.")
@click.option(
    "--aggregator-machines", type=click.IntRange(1, 16), help="Override the machines of each aggregator."
)
@click.option(
    "--rounds", type=click.IntRange(1, 10**6), default=3, show_default=True, help="For each pattern."
)
@click.option("--arrivals", type=click.Choice(["burst", "uneven", "both"]), default="both", show_default=True)
@click.option(
    "--spread-seconds",
    type=click.FloatRange(0, 500),
    callback=_reject_nan,
    help="The time over which uneven arrivals are spread. "
    f"Default: {LOOPBACK_SPREAD_SECONDS:g}, or {NETWORK_SPREAD_SECONDS:g} with --network.",
)
@click.option(
    "--layout", type=INPUT_FILE, help="Tensor names and shapes. Default: 60 MB of LoRA for Llama-2-7B."
)
@click.option(
    "--network",
    metavar="NAME[+NAME]",
    help="Run on a test network with link limits, delay and loss: stock, tuned, jumbo, equal, uneven or a "
    "TOML file.",
)
@click.option(
    "--scale",
    type=click.IntRange(1, 1000),
    help="Divide the layout's size and the links' rates. Default: 1, or the network's scale.",
)
@click.option("--mtu", type=int, help="Override the network's largest packet, in bytes.")
@click.option("--loss-percent", type=float, help="Override the network's packet loss.")
@click.option("--seed", type=int, help="Override the seed of the network's slow links and losses.")
@click.option("--declare-links", is_flag=True, help="Set each member's link_mbit to its rate on the network.")
@click.option(
    "--traffic",
    type=click.Choice(list(TRAFFIC_PRESETS)),
    default="realistic",
    show_default=True,
    help="The defaults of the next five options.",
)
@_traffic_option(
    "--clipped-fraction", "clipped_fraction", click.FloatRange(0, 0.49), "The share of updates to be clipped"
)
@_traffic_option(
    "--arrival-exponent",
    "arrival_exponent",
    click.FloatRange(0.01, 100),
    "Below 1, arrivals are densest at the end of the spread; above 1, at its start",
)
@_traffic_option(
    "--revocations", "revocation_count", click.IntRange(0), "Members that revoke when the last one submits"
)
@_traffic_option(
    "--audit-reads-per-second", "audit_reads_per_second", click.FloatRange(0, 100), "Reads of old updates"
)
@_traffic_option(
    "--audit-zipf-exponent",
    "audit_zipf_exponent",
    click.FloatRange(0, 10),
    "How much auditors prefer the oldest rounds",
)
@click.option(
    "--directory", type=DIRECTORY, help="A new or empty directory. Default: in $TMPDIR or /var/tmp."
)
@timeout_option(600)
@json_option
def bench(
    members: int | None,
    trainers: int | None,
    config: Path | None,
    privacy: Literal["masked", "plaintext"] | None,
    aggregators: str | None,
    aggregator_machines: int | None,
    rounds: int,
    arrivals: str,
    spread_seconds: float | None,
    layout: Path | None,
    network: str | None,
    scale: int | None,
    mtu: int | None,
    loss_percent: float | None,
    seed: int | None,
    declare_links: bool,
    traffic: str,
    directory: Path | None,
    timeout: float,
    **traffic_fields: Any,
) -> None:
    """Time rounds on a temporary local cluster, with one process for each member.

    Start-up, one warm-up round and the check of every model are not timed.
    """
    from fedvault.cli.bench_text import format_report, format_round
    from fedvault.founding.settings import override_privacy, read_settings
    from fedvault.local_cluster.bench.scenario import Conditions, run_scenario
    from fedvault.local_cluster.bench.topology import override_aggregators
    from fedvault.local_cluster.creation import create_default_settings
    from fedvault.local_cluster.emulation.profile import load_profile

    if members and config:
        raise click.UsageError("expected at most one of --members and --config")
    member_count = members or DEFAULT_MEMBER_COUNT
    if trainers and (config or trainers < member_count):
        raise click.UsageError(
            f"expected --trainers without --config, and at least --members, {member_count}"
        )
    if network is None and (declare_links or (mtu, loss_percent, seed) != (None, None, None)):
        raise click.UsageError("--mtu, --loss-percent, --seed and --declare-links need --network")
    settings = read_settings(config) if config else create_default_settings(member_count, trainers or 0)
    settings = override_aggregators(override_privacy(settings, privacy), aggregators, aggregator_machines)
    profile = (
        None if network is None else load_profile(network, mtu=mtu, loss_percent=loss_percent, seed=seed)
    )
    overrides = {field: value for field, value in traffic_fields.items() if value is not None}
    conditions = Conditions(
        replace(TRAFFIC_PRESETS[traffic], **overrides),
        profile,
        scale or (profile.scale if profile else 1),
        declare_links,
    )
    if spread_seconds is None:
        spread_seconds = NETWORK_SPREAD_SECONDS if profile else LOOPBACK_SPREAD_SECONDS
    patterns = {"burst": 0.0, "uneven": spread_seconds}
    spreads = {name: spread for name, spread in patterns.items() if arrivals in (name, "both")}

    def print_round(entry: dict[str, Any]) -> None:
        print_progress(format_round(entry))

    report = run_scenario(settings, layout, directory, conditions, spreads, rounds, timeout, print_round)
    print_result(report, format_report(report))
