"""`fedvault submit`, `revoke`, `update get`, `update open` and `fingerprint`."""

import importlib
import threading
from pathlib import Path

import click

from fedvault.cli.client import open_client
from fedvault.cli.options import (
    OUTPUT_FILE,
    PATH,
    ROUND_NUMBER,
    format_examples,
    offline_options,
    round_options,
)
from fedvault.cli.output import print_result

TRANSFER_TIMEOUT_SECONDS = 300


@click.command(
    epilog=format_examples(
        "submit ./adapter --parent ./global --home ~/north", "submit ./adapter --round 7 --home ~/north"
    )
)
@click.argument("adapter", type=PATH)
@click.option(
    "--round",
    "round_number",
    type=ROUND_NUMBER,
    help="The round to submit to, until the task's first rollback.",
)
@click.option(
    "--parent",
    type=PATH,
    metavar="MODEL_DIR",
    help="The model that ADAPTER was trained from, instead of --round.",
)
@click.option(
    "--reference",
    default="",
    metavar="TEXT",
    help="The id of its data set, consent or code. It is signed, and every member can read it.",
)
@click.option(
    "--skip-checks",
    is_flag=True,
    help="Sign and send what the client would refuse. A conflict becomes evidence against you.",
)
@round_options(TRANSFER_TIMEOUT_SECONDS)
def submit(
    adapter: Path,
    round_number: int | None,
    parent: Path | None,
    reference: str,
    skip_checks: bool,
    home: Path,
    timeout: float,
) -> None:
    """Submit a trained adapter, checkpoint or state dict, and wait until it is saved.

    Repeating the command with the same adapter is safe, and prints the same certificate.
    """
    if (round_number is None) == (parent is None):
        raise click.UsageError("expected exactly one of --round and --parent")
    # OpenBLAS exits the process if the buffers have left it no memory, so it loads first.
    importlib.import_module("numpy")
    with open_client(home) as client:
        client.run(client.session.open_task(), timeout)
        # This thread meanwhile reads the adapter (journal/97).
        threading.Thread(target=client.session.prefault_buffers).start()
        certificate = client.submit_update(
            adapter,
            round_number,
            parent=parent,
            reference=reference,
            timeout=timeout,
            skip_checks=skip_checks,
        )
    print_result(
        certificate.to_json(),
        f"Saved update {certificate.fingerprint} of {certificate.member} in round {certificate.round_number} "
        f"of task {certificate.task} at ledger index {certificate.ledger_index}",
    )


@click.command(epilog=format_examples('revoke --round 7 --reason "wrong data set" --home ~/north'))
@click.option("--round", "round_number", type=ROUND_NUMBER, required=True, help="The round of the update.")
@click.option("--reason", required=True, help="Goes on the ledger, where every member can read it.")
@round_options()
def revoke(round_number: int, reason: str, home: Path, timeout: float) -> None:
    """Withdraw your update from a round.

    After the round's close, a revocation is recorded but changes no model.
    """
    with open_client(home) as client:
        revocation = client.revoke_update(round_number, reason, timeout=timeout)
    print_result(
        revocation.to_json(),
        f"Revoked the update of {revocation.member} in round {round_number} "
        f"of task {revocation.task} at ledger index {revocation.ledger_index}",
    )


@click.group()
def update() -> None:
    """Read certified updates."""


@update.command(
    "get",
    epilog=format_examples("update get --round 7 --member north --output north.safetensors --home ~/audit"),
)
@click.option("--round", "round_number", type=ROUND_NUMBER, required=True, help="The round of the update.")
@click.option("--member", required=True, help="Its sender.")
@click.option("--output", type=OUTPUT_FILE, required=True, help="The safetensors file to write.")
@round_options(TRANSFER_TIMEOUT_SECONDS)
def get_update(round_number: int, member: str, output: Path, home: Path, timeout: float) -> None:
    """Write an update's verified payload. In a masked round, that is the masked payload."""
    with open_client(home) as client:
        result = client.get_update(round_number, member, timeout=timeout)
        result.save(output)
    kind = "the masked update" if result.masking else "update"
    print_result(result.to_json(), f"Wrote {kind} {result.fingerprint} to {output}")


@update.command(
    "open",
    epilog=format_examples(
        "update open --round 7 --output own.safetensors --home ~/north",
        "update open --round 7 --member north --output north.safetensors --home ~/audit",
    ),
)
@click.option("--round", "round_number", type=ROUND_NUMBER, required=True, help="The round of the update.")
@click.option("--member", help="For an auditor: the sender that an approved investigation names.")
@click.option("--output", type=OUTPUT_FILE, required=True, help="The safetensors file to write.")
@round_options(TRANSFER_TIMEOUT_SECONDS)
def open_update(round_number: int, member: str | None, output: Path, home: Path, timeout: float) -> None:
    """Unmask your own update, clipped as it enters the sum."""
    with open_client(home) as client:
        result = client.open_update(round_number, member, timeout=timeout)
        result.save(output)
    print_result(
        result.to_json(),
        f"Wrote the unmasked update of {result.member} in round {round_number} to {output}; "
        f"its clip factor is {result.clip_factor:.3g}",
    )


@click.command(epilog=format_examples("fingerprint north.safetensors", "fingerprint ./global"))
@click.argument("file", type=PATH)
@offline_options
def fingerprint(file: Path) -> None:
    """Print the fingerprint of a payload. Needs no home.

    FILE is the output of `update get` or `model get`, or a payload of an audit bundle. What release 0.1
    certified keeps its earlier fingerprint, which b3sum prints.
    """
    from fedvault.adapters.payload_files import compute_file_fingerprint

    value = compute_file_fingerprint(file).hex()
    print_result({"fingerprint": value}, value)
