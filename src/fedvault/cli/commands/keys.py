"""`fedvault keys`."""

import time
from dataclasses import asdict
from pathlib import Path
from typing import TYPE_CHECKING

import click

from fedvault.cli.commands.governance import parse_public_key, run_operation
from fedvault.cli.options import (
    INPUT_FILE,
    client_options,
    format_examples,
    get_explicit_timeout,
    home_option,
    offline_options,
)
from fedvault.cli.output import format_records, print_progress, print_result
from fedvault.cli.passphrases import read_first_passphrase, read_new_passphrase

if TYPE_CHECKING:
    from fedvault.client.session import Session
    from fedvault.governance.own_keys import NewKey

CONFIRMATION_INTERVAL_SECONDS = 60


@click.group()
def keys() -> None:
    """Rotate your keys, respond to a stolen one, and maintain the group keys."""


@keys.command("list", epilog=format_examples("keys list"))
@client_options()
def list_own_keys(home: Path, timeout: float) -> None:
    """Show your keys on the ledger, and which of them this home has."""
    from fedvault.governance.own_keys import list_keys

    records = [asdict(status) for status in run_operation(home, timeout, list_keys)]
    print_result(records, format_records(records, ["name", "public_key", "is_in_home"]))


@keys.command(epilog=format_examples("keys create validator"))
@click.argument("name")
@home_option
@offline_options
def create(name: str, home: Path) -> None:
    """Create a secret in this home and print its public key. Nothing uses it until the ledger names it."""
    from fedvault.governance.own_keys import create_key
    from fedvault.home.directory import Home

    public_key = create_key(Home(home), name).to_hex()
    print_result({"name": name, "public_key": public_key}, public_key)


@keys.command(epilog=format_examples("keys encrypt", "keys encrypt --new-passphrase-file /run/secrets/new"))
@click.option("--new-passphrase-file", type=INPUT_FILE, help="Its first line replaces the prompt.")
@home_option
@offline_options
def encrypt(new_passphrase_file: Path | None, home: Path) -> None:
    """Encrypt the admin key with a passphrase, or change its passphrase.

    Commands then ask for it, or read the file that FEDVAULT_PASSPHRASE_FILE names.
    """
    from fedvault.governance.own_keys import set_admin_passphrase
    from fedvault.home.directory import Home

    own_home = Home(home)
    own_home.load_secrets("admin")
    is_first = not (new_passphrase_file or own_home.is_key_encrypted("admin"))
    set_admin_passphrase(
        own_home, read_first_passphrase() if is_first else read_new_passphrase(new_passphrase_file)
    )
    text = "The admin key is encrypted. Earlier copies stay valid until: fedvault keys rotate admin"
    print_result({"is_encrypted": True}, text)


@keys.command(epilog=format_examples("keys decrypt"))
@home_option
@offline_options
def decrypt(home: Path) -> None:
    """Store the admin key without a passphrase."""
    from fedvault.governance.own_keys import set_admin_passphrase
    from fedvault.home.directory import Home

    set_admin_passphrase(Home(home), None)
    print_result({"is_encrypted": False}, "The admin key is not encrypted.")


@keys.command(epilog=format_examples("keys rotate submit client", "keys rotate validator --public-key HEX"))
@click.argument("names", nargs=-1, required=True)
@click.option("--public-key", type=parse_public_key, metavar="HEX", help="From `keys create` on the server.")
@client_options()
def rotate(names: tuple[str, ...], public_key: "NewKey | None", home: Path, timeout: float) -> None:
    """Replace the named keys of `keys list`. Running servers and clients switch by themselves.

    The name `monitor` adds a key that reads the ledger, but no update or model.
    """
    from fedvault.governance.own_keys import rotate_keys

    if public_key and len(names) > 1:
        raise click.UsageError(f"--public-key replaces one key, but {len(names)} are named")
    public_keys = dict.fromkeys(names, public_key)
    ledger_index = run_operation(home, timeout, lambda session: rotate_keys(session, public_keys))
    lines = [f"Rotated {', '.join(public_keys)} at ledger index {ledger_index}."]
    if any(name.endswith("decryption") for name in names):
        lines.append("The aggregators now rotate the group keys that the old key opened.")
    if "inspector" in names:
        lines.append(
            "Open rounds keep the old key, which also opens the stored seeds: keep it in the key file."
        )
    print_result({"keys": list(public_keys), "ledger_index": ledger_index}, lines)


@keys.command("disable-submit", epilog=format_examples("keys disable-submit"))
@client_options()
def disable_submit(home: Path, timeout: float) -> None:
    """Disable your submit key at once. `keys rotate submit` enables a new one."""
    from fedvault.governance.own_keys import disable_submit_key

    ledger_index = run_operation(home, timeout, disable_submit_key)
    text = "The submit key is disabled. See what it signed with: fedvault audit signatures"
    print_result({"ledger_index": ledger_index}, text)


@keys.command(epilog=format_examples("keys sync", "keys sync --watch"))
@click.option("--watch", is_flag=True, help="Keep running, up to a given --timeout, and act when it is due.")
@client_options()
def sync(watch: bool, home: Path, timeout: float) -> None:
    """Give new readers the group keys that this home has, including those of earlier rounds.

    An auditor that can open every round also signs that, so that a proposal can remove another auditor.
    """
    import asyncio

    from fedvault.governance.key_history import confirm_own_keys
    from fedvault.remote.key_sharing import KeySharer
    from fedvault.remote.keyring import Keyring
    from fedvault.runtime.tasks import gather_all, run_with_timeout, wait_at_most

    async def synchronize(session: "Session") -> list[str]:
        actions = list[str]()
        report = print_progress if watch else actions.append

        async def confirm_keys() -> None:
            if await confirm_own_keys(session):
                report("confirmed that this auditor can read every round")

        async def watch_own_keys() -> None:
            while True:
                await confirm_keys()
                await asyncio.sleep(CONFIRMATION_INTERVAL_SECONDS)

        key_names = [
            name
            for name in ("decryption", "aggregator-decryption")
            if session.home.get_key_path(name).exists()
        ]
        # The client key comes first, because the aggregator's budget for shares also serves its rounds.
        has_client_key = session.home.get_key_path("client").exists()
        signer_name = (
            "aggregator" if "aggregator-decryption" in key_names and not has_client_key else "client"
        )
        sharer = KeySharer(
            session.ledger,
            Keyring(session.home, *key_names),
            lambda: session.home.load_signing_keys(signer_name),
            report,
        )
        if watch:
            # The timeout is the normal end of a watch, unless that never reached the ledger.
            start_time = time.monotonic()
            await run_with_timeout(session.ledger.read_barrier(), duration)
            watches = gather_all([sharer.watch_readers(), watch_own_keys()])
            await wait_at_most(watches, duration and duration + start_time - time.monotonic())
        else:
            await sharer.share_all_keys()
            await confirm_keys()
        return actions

    duration = get_explicit_timeout()
    actions = run_operation(home, None if watch else timeout, synchronize, shows_stages=not watch)
    print_result({"actions": actions}, actions or "Nothing is due from this home.")
