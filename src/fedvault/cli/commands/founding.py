"""`fedvault found`."""

from itertools import count
from pathlib import Path
from typing import TYPE_CHECKING, Literal

import click

from fedvault.cli.model_options import base_model_option, load_initial_model, load_pinned_model, model_options
from fedvault.cli.options import (
    DIRECTORY,
    INPUT_FILE,
    OUTPUT_FILE,
    ROLE_CHOICES,
    format_examples,
    home_option,
    offline_options,
)
from fedvault.cli.output import print_result
from fedvault.cli.passphrases import read_first_passphrase
from fedvault.errors import InvalidInputError

if TYPE_CHECKING:
    from fedvault.formats.genesis import GenesisFile

DEFAULT_PORT = 7400
DEFAULT_INSPECTOR_PORT = 7399
DEFAULT_STORAGE_NODE_COUNT = 4

_output_option = click.option("--output", type=OUTPUT_FILE, required=True, help="The file to write.")
_encrypt_option = click.option(
    "--encrypt", is_flag=True, help="Encrypt the admin key, as `keys encrypt` does."
)


class OrderedGroup(click.Group):
    def list_commands(self, ctx: click.Context) -> list[str]:
        return list(self.commands)


@click.group(cls=OrderedGroup)
def found() -> None:
    """Found a consortium from public files only.

    The commands are listed in the order of their use. No private key leaves its home.
    """


def _print_home(home: Path, name: str) -> None:
    from fedvault.home.identity import PUBLIC_FILE_NAME

    path = home / PUBLIC_FILE_NAME
    print_result(
        {"name": name, "home": str(home), "public_file": str(path)},
        f"Created {home}. Send {path} to the other organizations, and keep the rest private.",
    )


def _write_genesis(output: Path, genesis_file: "GenesisFile") -> None:
    from fedvault.cli.summary import summarize_genesis
    from fedvault.home.directory import write_json_file

    write_json_file(output, genesis_file)
    result, lines = summarize_genesis(genesis_file.genesis)
    print_result(result, [*lines, "", f"Wrote {output}"])


@found.command(
    "member",
    epilog=format_examples(
        "found member --home ~/north --name north --region eu-west --host fv.north.example"
    ),
)
@click.option(
    "--home", type=DIRECTORY, envvar="FEDVAULT_HOME", required=True, help="The directory to create."
)
@click.option("--name", required=True, help="The member's name on the ledger.")
@click.option("--region", required=True, help="Members that can fail together name the same region.")
@click.option(
    "--role",
    "roles",
    type=click.Choice(ROLE_CHOICES),
    multiple=True,
    help="Repeatable. Default: all. The configuration decides whether it aggregates.",
)
@click.option("--host", help="The name or IP address at which the others reach the servers.")
@click.option("--port", type=click.IntRange(1, 65535), help=f"Of all servers. Default: {DEFAULT_PORT}.")
@click.option(
    "--base-port",
    type=click.IntRange(1, 65535),
    help="Give each server its own port: the validator this one, then the aggregator and the storage nodes.",
)
@click.option("--storage-nodes", type=click.IntRange(0, 64), help=f"Default: {DEFAULT_STORAGE_NODE_COUNT}.")
@click.option("--aggregator-machines", type=click.IntRange(1, 16), default=1, show_default=True)
@click.option(
    "--address",
    "overrides",
    multiple=True,
    metavar="ROLE=HOST:PORT",
    help="Another address for validator, storage-N or aggregator[-N]. Repeatable.",
)
@_encrypt_option
@offline_options
def create_member(
    home: Path,
    name: str,
    region: str,
    roles: tuple[str, ...],
    host: str | None,
    port: int | None,
    base_port: int | None,
    storage_nodes: int | None,
    aggregator_machines: int,
    overrides: tuple[str, ...],
    encrypt: bool,
) -> None:
    """Each member: create a home, its keys and its public file.

    A member that only trains needs no --host.
    """
    from fedvault.formats.config import MEMBER_ROLES, format_aggregator_process
    from fedvault.home.identity import create_member_home

    roles = roles or ROLE_CHOICES
    if port and base_port:
        raise click.UsageError("expected at most one of --port and --base-port")
    if storage_nodes and "storage" not in roles:
        raise click.UsageError("--storage-nodes needs --role storage")
    if aggregator_machines > 1 and "aggregator" not in roles:
        raise click.UsageError("--aggregator-machines needs --role aggregator")
    node_count = DEFAULT_STORAGE_NODE_COUNT if storage_nodes is None else storage_nodes
    machines = list(map(format_aggregator_process, range(1, aggregator_machines)))
    processes = ["validator", "aggregator", *(f"storage-{index}" for index in range(node_count)), *machines]
    if base_port:
        ports = dict(zip(processes, count(base_port)))
    else:
        # An aggregator's machines have the same key, so they cannot share an address.
        port = port or DEFAULT_PORT
        ports = dict.fromkeys(processes, port) | dict(zip(machines, count(port + 1)))
    addresses = {item: f"{host}:{ports[item]}" for item in processes if item.partition("-")[0] in roles}
    if addresses and host is None:
        raise click.UsageError("expected --host, because these roles run servers")
    for override in overrides:
        role, _, address = override.partition("=")
        if role not in addresses:
            expected = ", ".join(addresses) or "the servers of a --role"
            raise click.UsageError(f"--address names the role {role!r}, expected one of {expected}")
        addresses[role] = address
    validator, aggregator = addresses.pop("validator", None), addresses.pop("aggregator", None)
    other_addresses = [addresses.pop(process) for process in machines]
    member_roles = tuple(role for role in MEMBER_ROLES if role in roles)
    nodes, passphrase = list(addresses.values()), read_first_passphrase() if encrypt else None
    create_member_home(
        home, name, region, validator, aggregator, nodes, other_addresses, member_roles, passphrase
    )
    _print_home(home, name)


@found.command("auditor", epilog=format_examples("found auditor --home ~/audit --name audit-office"))
@click.option(
    "--home", type=DIRECTORY, envvar="FEDVAULT_HOME", required=True, help="The directory to create."
)
@click.option("--name", required=True, help="The auditor's name on the ledger.")
@_encrypt_option
@offline_options
def create_auditor(home: Path, name: str, encrypt: bool) -> None:
    """Each auditor: create a home, its keys and its public file."""
    from fedvault.home.identity import create_auditor_home

    create_auditor_home(home, name, read_first_passphrase() if encrypt else None)
    _print_home(home, name)


@found.command(
    "inspector",
    epilog=format_examples(
        "found inspector --home ~/notary --name notary --host fv.notary.example",
        "found inspector --home ~/north --host fv.north.example",
    ),
)
@click.option(
    "--home",
    type=DIRECTORY,
    envvar="FEDVAULT_HOME",
    required=True,
    help="The directory to create or, without --name, the home of a member or an auditor.",
)
@click.option("--name", help="A neutral organization's name on the ledger.")
@click.option("--host", required=True, help="The name or IP address at which the others reach the server.")
@click.option(
    "--port",
    type=click.IntRange(1, 65535),
    help=f"Default: {DEFAULT_INSPECTOR_PORT}, or in a member's home the port of its other servers.",
)
@_encrypt_option
@offline_options
def create_inspector(home: Path, name: str | None, host: str, port: int | None, encrypt: bool) -> None:
    """Each inspector of masked rounds: create its keys and its public file.

    A member or an auditor that also inspects can read every update.
    """
    from fedvault.home import identity
    from fedvault.home.directory import IDENTITY_FILE_NAME, Home

    if name is not None:
        passphrase = read_first_passphrase() if encrypt else None
        identity.create_inspector_home(home, name, f"{host}:{port or DEFAULT_INSPECTOR_PORT}", passphrase)
        _print_home(home, name)
        return
    if encrypt or not (home / IDENTITY_FILE_NAME).exists():
        raise click.UsageError("expected --name, or the --home of a member or an auditor and no --encrypt")
    port = port or identity.find_member_port(Home(home)) or DEFAULT_INSPECTOR_PORT
    inspector = identity.create_hosted_inspector(Home(home), f"{host}:{port}")
    path = home / identity.INSPECTOR_FILE_NAME
    print_result(
        {"name": inspector.name, "home": str(home), "public_file": str(path)},
        f"Send {path} to the other organizations. As an inspector, {inspector.name} reads every update.",
    )


@found.command(
    "draft",
    epilog=format_examples(
        "found draft public/*.json --config consortium.toml --model ./adapter --base-model ./base "
        "--output draft.json"
    ),
)
@click.argument("public_files", nargs=-1, required=True, type=INPUT_FILE)
@click.option("--config", type=INPUT_FILE, required=True, help="A TOML file with the members and parameters.")
@click.option(
    "--privacy", type=click.Choice(["masked", "plaintext"]), help="Default: masked, or as in --config."
)
@model_options
@base_model_option
@_output_option
@offline_options
def create_draft(
    public_files: tuple[Path, ...],
    config: Path,
    privacy: Literal["masked", "plaintext"] | None,
    model: Path | None,
    layout: Path | None,
    base_model: str | None,
    output: Path,
) -> None:
    """Anyone: assemble a draft genesis from the public files."""
    from fedvault.formats.genesis import GenesisFile
    from fedvault.founding.ceremony import assemble_draft
    from fedvault.founding.settings import override_privacy, read_settings
    from fedvault.home.identity import read_public_file

    settings = override_privacy(read_settings(config), privacy)
    if not any(member.weight for member in settings.members):
        raise InvalidInputError(
            "members.weight is missing, expected each trainer's example count. With weight = 1 for all, "
            "small members count as much as large ones, and a large member's longer epoch is clipped"
        )
    organizations = [read_public_file(path) for path in public_files]
    draft = assemble_draft(organizations, settings, *load_pinned_model(model, layout, base_model))
    _write_genesis(output, GenesisFile(draft, {}))


@found.command("keys", epilog=format_examples("found keys draft.json --home ~/audit --output proposal.json"))
@click.argument("draft", type=INPUT_FILE)
@home_option
@_output_option
@offline_options
def create_group_keys(draft: Path, home: Path, output: Path) -> None:
    """One auditor: add the group keys to the draft, and sign it."""
    from fedvault.founding.ceremony import create_proposal
    from fedvault.home.directory import Home, read_genesis

    _write_genesis(output, create_proposal(read_genesis(draft), Home(home)))


@found.command("show", epilog=format_examples("found show proposal.json"))
@click.argument("genesis", type=INPUT_FILE)
@offline_options
def show_genesis(genesis: Path) -> None:
    """Anyone: print what a genesis decides and survives."""
    from fedvault.cli.summary import summarize_genesis
    from fedvault.home.directory import read_genesis
    from fedvault.ledger.config_rules import check_config

    value = read_genesis(genesis)
    check_config(value.config)
    print_result(*summarize_genesis(value))


@found.command(
    "approve",
    epilog=format_examples(
        "found approve proposal.json --home ~/north --model ./adapter --base-model ./base "
        "--output north.approval"
    ),
)
@click.argument("proposal", type=INPUT_FILE)
@home_option
@model_options
@base_model_option
@_output_option
@offline_options
def approve_proposal(
    proposal: Path, home: Path, model: Path | None, layout: Path | None, base_model: str | None, output: Path
) -> None:
    """Each member: check the proposal and sign it.

    The checks cover the member's own keys and addresses, the group keys and their auditor's signature, and
    model 0. Read the printed parameters before you send the approval to the others.
    """
    from fedvault.cli.summary import summarize_genesis
    from fedvault.formats.genesis import GenesisFile
    from fedvault.founding.ceremony import approve_genesis, check_group_key_author, check_model
    from fedvault.home.directory import Home, read_json_file, write_json_file

    genesis_file = read_json_file(proposal, GenesisFile)
    genesis = genesis_file.genesis
    check_model(genesis, *load_pinned_model(model, layout, base_model))
    approval = approve_genesis(genesis, Home(home))
    check_group_key_author(genesis_file)
    write_json_file(output, approval)
    result, lines = summarize_genesis(genesis)
    print_result(result, [*lines, "", f"If you agree to the above, send {output} to the others."])


@found.command("merge", epilog=format_examples("found merge proposal.json *.approval --output genesis.json"))
@click.argument("proposal", type=INPUT_FILE)
@click.argument("approvals", nargs=-1, required=True, type=INPUT_FILE)
@_output_option
@offline_options
def merge_genesis(proposal: Path, approvals: tuple[Path, ...], output: Path) -> None:
    """Anyone: merge every member's approval into the genesis file."""
    from fedvault.founding.ceremony import Approval, merge_approvals
    from fedvault.home.directory import read_genesis, read_json_file

    values = [read_json_file(path, Approval) for path in approvals]
    _write_genesis(output, merge_approvals(read_genesis(proposal), values))


@found.command(
    "install",
    epilog=format_examples(
        "found install genesis.json --home ~/north --model ./adapter --data-directory /srv/validator",
        "found install genesis.json --home ~/audit",
    ),
)
@click.argument("genesis", type=INPUT_FILE)
@home_option
@model_options
@click.option("--data-directory", type=DIRECTORY, help="That of `serve all` or of `serve validator`.")
@offline_options
def install_genesis(
    genesis: Path, home: Path, model: Path | None, layout: Path | None, data_directory: Path | None
) -> None:
    """Each founder, once: put the genesis into its home.

    For a validator, this also creates its first vote log, so run it on the validator's machine.
    A member that runs an aggregator also passes model 0.
    """
    from fedvault.formats.genesis import GenesisFile
    from fedvault.founding import ceremony
    from fedvault.home.directory import Home, read_json_file

    genesis_file, payload = read_json_file(genesis, GenesisFile), None
    if model or layout:
        spec, payload = load_initial_model(model, layout)
        ceremony.check_model(genesis_file.genesis, spec, payload)
    has_log = ceremony.install_genesis(genesis_file, Home(home), payload, data_directory)
    consortium_id = genesis_file.genesis.consortium_id.hex()
    lines = [f"{home} now belongs to the consortium {consortium_id}"]
    if data_directory and not has_log:
        lines.append(
            "Its validator key may have voted, so it gets no empty vote log, and recovers from the others"
        )
    print_result({"consortium_id": consortium_id}, lines)
