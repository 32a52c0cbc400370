"""`fedvault governance`."""

from collections.abc import Awaitable, Callable, Iterator
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Any, TypeVar

import click

from fedvault.cli.addresses import address_argument
from fedvault.cli.client import open_client
from fedvault.cli.model_options import base_model_option, load_pinned_model, model_options
from fedvault.cli.options import (
    INPUT_FILE,
    ROLE_CHOICES,
    ROUND_NUMBER,
    Quantity,
    client_options,
    format_examples,
    round_options,
)
from fedvault.cli.output import format_records, print_result

if TYPE_CHECKING:
    from fedvault.client.session import Session
    from fedvault.governance.own_keys import NewKey
    from fedvault.governance.proposals import ProposalStatus

T = TypeVar("T")

_update_option = partial(click.option, type=(ROUND_NUMBER, str), metavar="ROUND MEMBER", multiple=True)
_ROLE_CHANGE = (str, click.Choice(ROLE_CHOICES))


def parse_public_key(text: str) -> "NewKey":
    """The type of an option whose value is the output of `fedvault keys create`."""
    from fedvault.governance.own_keys import NewKey

    return NewKey.from_hex(text)


def run_operation(
    home: Path,
    timeout: float | None,
    operation: "Callable[[Session], Awaitable[T]]",
    *,
    shows_stages: bool = True,
    task: str | None = None,
) -> T:
    with open_client(home, shows_stages=shows_stages, task=task) as client:

        async def run() -> T:
            return await operation(client.session)

        return client.run(run(), timeout)


def _format_status(status: "ProposalStatus") -> Iterator[str]:
    from fedvault.formats.round_ids import describe_task
    from fedvault.ledger.proposals.descriptions import describe_change

    proposal = status.proposal
    yield f"Proposal {status.number} by {proposal.proposer}: {proposal.reason}"
    for change in proposal.changes:
        first, *details = describe_change(change)
        yield f"  - {first}"
        yield from (f"      {line}" for line in details)
    for task, names in status.update_readers.items():
        readers = ", ".join(names) or "no single organization"
        yield f"Readers of later updates{describe_task(task)}: {readers}."
    if status.withheld_tasks:
        yield f"Finished tasks withheld from the auditors that it admits: {', '.join(status.withheld_tasks)}."
    if status.state == "open":
        yield f"Approved by {len(status.approvers)} of {status.threshold}: {', '.join(status.approvers)}"
        for key, trainers in status.approvals.participants.items():
            task, _, round_number = key.partition("/")
            subject = (
                f"opens an update of round {round_number}" if round_number else "changes readers or trainers"
            )
            yield (
                f"It {subject}{describe_task(task)}. "
                f"Approved by {len(trainers.approvers)} of {trainers.threshold} trainers: "
                f"{', '.join(trainers.approvers)}"
            )
        if status.conflict:
            yield f"It cannot be executed: {status.conflict}."
        else:
            yield f"Until period {proposal.expiry_round} begins: fedvault governance approve {status.number}"
    elif status.state == "executed":
        yield f"Executed at ledger index {status.executed_index}."
    else:
        yield "Withdrawn or expired."
    if status.due_groups:
        yield f"Group keys that the aggregators now rotate: {', '.join(status.due_groups)}."


def print_status(status: "ProposalStatus") -> None:
    print_result(status.to_json(), _format_status(status))


@click.group()
def governance() -> None:
    """Change the members, the parameters and your own servers."""


@governance.command(
    epilog=format_examples(
        "governance propose --add east-public.json --weight east 5200 --reason 'East joins'",
        "governance propose --remove-aggregator north --add-aggregator east --reason 'North is down'",
        "governance propose --aggregators members --link-mbit west 200 --reason 'Shorter rounds'",
        "governance propose --add-role east storage --remove-role west trainer --reason 'Review'",
        "governance propose --create-task summaries --model ./adapter --reason 'A second base model'",
        "governance propose --task summaries --participant east --weight east 900 --reason 'East joins'",
        "governance propose --add neutral-a.json --privacy masked --reason 'Mask the updates'",
        "governance propose --revoke 412 west --rollback 411 --reason 'Poisoned update'",
        "governance propose --set rule trimmed_mean --set deadline_seconds 900 --reason 'Review'",
    )
)
@click.option("--reason", required=True, help="Shown to the approvers, and kept on the ledger.")
@click.option("--add", "public_files", type=INPUT_FILE, multiple=True, help="A newcomer's public file.")
@click.option("--suspend", "suspended", metavar="NAME", multiple=True, help="Stop its updates and reads.")
@click.option("--reinstate", "reinstated", metavar="NAME", multiple=True, help="End a suspension.")
@click.option("--remove", "removed", metavar="NAME", multiple=True, help="Remove it permanently.")
@click.option("--remove-inspector", "removed_inspectors", metavar="NAME", multiple=True)
@click.option("--add-role", "added_roles", type=_ROLE_CHANGE, metavar="MEMBER ROLE", multiple=True)
@click.option("--remove-role", "removed_roles", type=_ROLE_CHANGE, metavar="MEMBER ROLE", multiple=True)
@click.option("--add-aggregator", "added_aggregators", metavar="MEMBER", multiple=True)
@click.option("--remove-aggregator", "removed_aggregators", metavar="MEMBER", multiple=True)
@click.option("--aggregators", metavar="members|NAME,...", help="Replace all the aggregators.")
@click.option(
    "--add-machine",
    "added_machines",
    type=(str, str),
    metavar="MEMBER HOST:PORT",
    multiple=True,
    help="Add a machine to the member's aggregator.",
)
@click.option(
    "--keep-machines",
    "kept_machine_counts",
    type=(str, click.IntRange(1)),
    metavar="MEMBER COUNT",
    multiple=True,
    help="Remove all but the first COUNT machines of the member's aggregator.",
)
@click.option("--link-mbit", "link_rates", type=(str, Quantity("mbit")), metavar="MEMBER RATE", multiple=True)
@click.option("--weight", "weights", type=(str, int), metavar="MEMBER WEIGHT", multiple=True)
@click.option(
    "--set",
    "parameters",
    type=(str, str),
    metavar="PARAMETER VALUE",
    multiple=True,
    help="A parameter of `governance status`.",
)
@click.option(
    "--replace-key",
    "replaced_keys",
    type=(str, str, parse_public_key),
    metavar="NAME KEY PUBLIC_KEY",
    multiple=True,
    help="For an organization that cannot sign, such as one without its admin key.",
)
@click.option("--rotate-group-key", "rotated_groups", type=click.Choice(["updates", "models"]), multiple=True)
@_update_option("--revoke", "revoked")
@_update_option("--annul-revocation", "annulled", help="Undo a revocation that followed the round's close.")
@_update_option("--erase", "erased", help="Delete the update's bytes permanently, if the genesis allows it.")
@click.option(
    "--investigate",
    "investigated",
    type=(ROUND_NUMBER, str, str),
    metavar="ROUND MEMBER AUDITOR",
    multiple=True,
    help="Let the auditor unmask this update, within 30 days of its round.",
)
@click.option("--dismiss-dispute", "dismissed_auditors", metavar="AUDITOR", multiple=True)
@click.option("--rollback", "rollback_round", type=ROUND_NUMBER, help="Return to this round's model.")
@click.option("--create-task", metavar="NAME", help="Start a task from --model. It replaces --task.")
@click.option(
    "--privacy",
    type=click.Choice(["masked", "plaintext"]),
    help="Of the new task. For an existing one, masked applies from its next round on, and is permanent.",
)
@model_options
@base_model_option
@click.option(
    "--participant",
    "added_participants",
    metavar="MEMBER",
    multiple=True,
    help="Add it to the task. Default for a new task: every trainer.",
)
@click.option("--remove-participant", "removed_participants", metavar="MEMBER", multiple=True)
@click.option(
    "--pause-task", "paused_tasks", metavar="NAME", multiple=True, help="Stop its updates and deadline."
)
@click.option("--resume-task", "resumed_tasks", metavar="NAME", multiple=True)
@click.option("--finish-task", "finished_tasks", metavar="NAME", multiple=True, help="End it permanently.")
@click.option(
    "--approve-auditor",
    "approved_auditors",
    metavar="AUDITOR",
    multiple=True,
    help="Let it read the --task that finished before it was admitted.",
)
@click.option(
    "--withhold-task",
    "withheld_tasks",
    metavar="NAME",
    multiple=True,
    help="Admit an auditor without access to this finished task, and without its participants' approval.",
)
@click.option(
    "--expire-after", type=click.IntRange(1, 10_000), metavar="PERIODS", help="Default: 14 days' worth."
)
@click.option("--accept-risks", is_flag=True, help="Ask the approvers to accept what a refusal has named.")
@round_options(300)
def propose(
    home: Path,
    timeout: float,
    reason: str,
    expire_after: int | None,
    accept_risks: bool,
    create_task: str | None,
    **options: Any,
) -> None:
    """Propose changes that take effect together. This counts as your approval."""
    from fedvault.client.task_selection import check_task_named
    from fedvault.governance.drafts import Draft, resolve_changes
    from fedvault.governance.proposals import submit_proposal
    from fedvault.governance.task_drafts import NewTask, depends_on_selected_task
    from fedvault.governance.upgraded_copies import add_upgraded_copies
    from fedvault.ledger.proposals.task_changes import MAX_ELEMENT_COUNT

    model, layout, base_model = (options.pop(name) for name in ("model", "layout", "base_model"))
    if create_task is None and (model or layout or base_model):
        raise click.UsageError("--model, --layout and --base-model need --create-task")
    if privacy := options.pop("privacy"):
        options["parameters"] += (("privacy", privacy),)
    new_task = None
    if create_task is not None:
        from fedvault.adapters.reader import add_origin

        spec, payload = load_pinned_model(model, layout, base_model, MAX_ELEMENT_COUNT)
        new_task = NewTask(create_task, add_origin(spec, model), payload)

    async def submit(session: "Session") -> "ProposalStatus":
        draft_index = (await session.ledger.read_barrier()).state.record_count
        options["revoked"] = await add_upgraded_copies(session, options["revoked"])
        changes = await resolve_changes(session.ledger, Draft(new_task=new_task, **options))
        if any(map(depends_on_selected_task, changes)):
            await check_task_named(session)
        return await submit_proposal(
            session,
            changes,
            reason,
            expire_after,
            accepts_risks=accept_risks,
            new_task=new_task,
            draft_index=draft_index,
        )

    print_status(run_operation(home, timeout, submit, task="default" if new_task else None))


@governance.command(epilog=format_examples("governance approve 1204"))
@click.argument("number", type=ROUND_NUMBER)
@client_options()
def approve(number: int, home: Path, timeout: float) -> None:
    """Approve a proposal. The approval that reaches the threshold executes it."""
    from fedvault.governance.proposals import approve_proposal

    print_status(run_operation(home, timeout, lambda session: approve_proposal(session, number)))


@governance.command(epilog=format_examples("governance withdraw 1204"))
@click.argument("number", type=ROUND_NUMBER)
@client_options()
def withdraw(number: int, home: Path, timeout: float) -> None:
    """Withdraw one of your open proposals."""
    from fedvault.governance.proposals import withdraw_proposal

    print_status(run_operation(home, timeout, lambda session: withdraw_proposal(session, number)))


@governance.command(epilog=format_examples("governance show 1204"))
@click.argument("number", type=ROUND_NUMBER)
@client_options()
def show(number: int, home: Path, timeout: float) -> None:
    """Show any proposal, open or not."""
    from fedvault.governance.proposals import get_proposal

    print_status(run_operation(home, timeout, lambda session: get_proposal(session.ledger, number)))


@governance.command("list", epilog=format_examples("governance list"))
@client_options()
def list_open_proposals(home: Path, timeout: float) -> None:
    """Show the open proposals."""
    from fedvault.governance.proposals import list_proposals

    statuses = run_operation(home, timeout, lambda session: list_proposals(session.ledger))
    lines = [line for status in statuses for line in (*_format_status(status), "")]
    print_result([status.to_json() for status in statuses], lines[:-1] or "No proposal is open.")


@governance.command("status", epilog=format_examples("governance status --json"))
@round_options()
def show_status(home: Path, timeout: float) -> None:
    """Show the organizations, who can read updates, and the parameters and group keys in force."""
    from fedvault.governance.descriptions import describe_consortium
    from fedvault.ledger.proposals.descriptions import describe_update_readers

    head = run_operation(home, timeout, lambda session: session.ledger.read_barrier())
    value = describe_consortium(head)
    inspectors = format_records(value["inspectors"], ["name", "state", "is_neutral", "address", "public_key"])
    members = [member | {"roles": ",".join(member["roles"])} for member in value["members"]]
    lines = [
        *format_records(members, ["name", "state", "region", "weight", "roles", "validator"]),
        "",
        *format_records(value["auditors"], ["name", "state"]),
        "",
        *([*inspectors, ""] if value["inspectors"] else []),
        f"Update readers: {describe_update_readers(head.config)}",
        "",
        *format_records(value["group_keys"], ["group", "generation", "needs_rotation"]),
        "",
        *(f"{name} = {parameter}" for name, parameter in value["parameters"].items()),
    ]
    print_result(value, lines)


@governance.command("add-node", epilog=format_examples("governance add-node fv.north.example:7400"))
@address_argument
@click.option("--index", type=click.IntRange(0, 9999), help="The N of storage-N. Default: the next one.")
@click.option("--public-key", type=parse_public_key, metavar="HEX", help="From `keys create storage-N`.")
@client_options()
def add_node(
    address: str, index: int | None, public_key: "NewKey | None", home: Path, timeout: float
) -> None:
    """Add a storage node of your own. It needs no approval."""
    from fedvault.governance.own_keys import add_storage_node
    from fedvault.home.directory import Home

    key_name, ledger_index = run_operation(
        home, timeout, lambda session: add_storage_node(session, address, index, public_key)
    )
    name = f"{Home(home).name}-{key_name}"
    text = f"Added {name}. `serve all` starts it by itself. Otherwise, run: fedvault serve {key_name}"
    print_result({"node": name, "ledger_index": ledger_index}, text)


@governance.command(
    "set-address",
    epilog=format_examples(
        "governance set-address storage-2 store9.north.example:7400",
        "governance set-address all fv.north.example:443",
    ),
)
@click.argument("process")
@address_argument
@client_options()
def change_address(process: str, address: str, home: Path, timeout: float) -> None:
    """Change the address of your validator, storage-N, aggregator[-N], inspector or all, without approval."""
    from fedvault.governance.own_keys import set_address

    ledger_index = run_operation(home, timeout, lambda session: set_address(session, process, address))
    print_result({"ledger_index": ledger_index}, f"The address of {process} is {address}.")


@governance.command(
    "register-validator", epilog=format_examples("governance register-validator fv.north.example:7400")
)
@address_argument
@client_options()
def add_own_validator(address: str, home: Path, timeout: float) -> None:
    """Create the key of your validator, if you joined without one. A proposal then gives you the role."""
    from fedvault.governance.own_keys import register_validator

    ledger_index = run_operation(home, timeout, lambda session: register_validator(session, address))
    text = "Registered. It validates after: fedvault governance propose --add-role MEMBER validator"
    print_result({"ledger_index": ledger_index}, text)


@governance.command(
    "register-aggregator", epilog=format_examples("governance register-aggregator gpu.north.example:7401")
)
@address_argument
@client_options()
def add_own_aggregator(address: str, home: Path, timeout: float) -> None:
    """Create the keys of your aggregator, if you joined without one. A proposal then appoints it."""
    from fedvault.governance.own_keys import register_aggregator

    ledger_index = run_operation(home, timeout, lambda session: register_aggregator(session, address))
    text = "Registered. It aggregates after: fedvault governance propose --add-aggregator"
    print_result({"ledger_index": ledger_index}, text)
