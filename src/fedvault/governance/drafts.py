"""From what an operator asks for to the changes of a proposal."""

from collections.abc import Collection, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

import msgspec
from msgspec.structs import asdict, replace

from fedvault.errors import InvalidInputError
from fedvault.formats import governance as formats
from fedvault.formats.blobs import MODEL_MEMBER, Code
from fedvault.formats.config import MEMBER_ROLES, Auditor, Config, Group, Inspector, Member
from fedvault.formats.genesis import Genesis
from fedvault.formats.masking import MaskedRound
from fedvault.formats.model_formats import select_default_delta_bits
from fedvault.formats.plans import Plan
from fedvault.formats.requests import MaskedRoundQuery
from fedvault.formats.round_ids import DEFAULT_TASK
from fedvault.founding.settings import ConsortiumSettings
from fedvault.governance.descriptions import get_parameters
from fedvault.governance.incident_drafts import (
    draft_annulment,
    draft_dismissals,
    draft_erasures,
    draft_investigation,
)
from fedvault.governance.key_history import draft_auditor_approvals
from fedvault.governance.own_keys import NewKey
from fedvault.governance.plan_drafts import PRIVACY_NAMES, take_privacy_change, take_task_changes
from fedvault.governance.task_drafts import NewTask, draft_task, list_participants, select_default_replayer
from fedvault.home.identity import read_public_file
from fedvault.ledger.config_rules import check_name, check_unique
from fedvault.ledger.proposals.governance_changes import apply_changes
from fedvault.ledger.proposals.task_changes import list_trainer_weights
from fedvault.remote.blob_lookup import locate_blob
from fedvault.remote.ledger_client import LedgerClient
from fedvault.runtime.setting_values import fold_word, match_key, normalize_setting

_PARAMETERS_BY_SETTING = {
    "aggregation.threshold": "aggregator_threshold",
    "governance.threshold": "governance_threshold",
}


@dataclass(frozen=True)
class Draft:
    """The options of `fedvault governance propose`."""

    public_files: Sequence[Path] = ()
    suspended: Sequence[str] = ()
    reinstated: Sequence[str] = ()
    removed: Sequence[str] = ()
    removed_inspectors: Sequence[str] = ()
    added_roles: Sequence[tuple[str, str]] = ()
    removed_roles: Sequence[tuple[str, str]] = ()
    added_aggregators: Sequence[str] = ()
    removed_aggregators: Sequence[str] = ()
    aggregators: str | None = None
    added_machines: Sequence[tuple[str, str]] = ()
    kept_machine_counts: Sequence[tuple[str, int]] = ()
    link_rates: Sequence[tuple[str, int]] = ()
    weights: Sequence[tuple[str, int]] = ()
    parameters: Sequence[tuple[str, str]] = ()
    replaced_keys: Sequence[tuple[str, str, NewKey]] = ()
    rotated_groups: Sequence[Group] = ()
    revoked: Sequence[tuple[int, str]] = ()
    annulled: Sequence[tuple[int, str]] = ()
    erased: Sequence[tuple[int, str]] = ()
    investigated: Sequence[tuple[int, str, str]] = ()
    dismissed_auditors: Sequence[str] = ()
    rollback_round: int | None = None
    new_task: NewTask | None = None
    added_participants: Sequence[str] = ()
    removed_participants: Sequence[str] = ()
    paused_tasks: Sequence[str] = ()
    resumed_tasks: Sequence[str] = ()
    finished_tasks: Sequence[str] = ()
    approved_auditors: Sequence[str] = ()
    withheld_tasks: Sequence[str] = ()


def _resolve_parameter_name(spelling: str, names: Collection[str]) -> str:
    """A name may have its table in the configuration file as a prefix, as in rounds.deadline_seconds."""
    name = fold_word(spelling)
    table, _, key = name.partition(".")
    if name not in names and table in ConsortiumSettings.__struct_fields__ and key:
        name = _PARAMETERS_BY_SETTING.get(name, key)
    plan_keys = (f"plan.{field}" for field in Plan.__struct_fields__ if field != "hyperparameters")
    return match_key(name, dict.fromkeys([*names, *PRIVACY_NAMES, *plan_keys, "plan.hyperparameters.NAME"]))


def parse_parameters(config: Config, assignments: Sequence[tuple[str, str]]) -> formats.SetParameters:
    """Convert (name, text) pairs. A field of the code that is not named keeps its value in `config`."""
    current = get_parameters(config)
    assignments = [(_resolve_parameter_name(name, current), text) for name, text in assignments]
    check_unique("name", ((f"{name}={text}", name) for name, text in assignments))
    values: dict[str, object] = dict(assignments)
    code = {name: values.pop(name) for name in Code.__struct_fields__ if name in values}
    values = normalize_setting("", values, formats.SetParameters)
    if code:
        values["code"] = [*(asdict(config.storage.code) | normalize_setting("", code, Code)).values()]
    try:
        return msgspec.convert(values, formats.SetParameters)
    except msgspec.ValidationError as error:
        text = ", ".join(f"{name}={text}" for name, text in assignments)
        raise InvalidInputError(f"invalid parameters {text}: {error}") from error


def _get_common_weight(config: Config, newcomer: str) -> int:
    """The weight in a public file is the newcomer's own claim, so it is never used."""
    weights = list_trainer_weights(config)
    if len(weights) > 1:
        raise InvalidInputError(
            f"the members have weights from {min(weights)} to {max(weights)}, expected --weight {newcomer} N"
        )
    return weights.pop()


def _list_role_changes(draft: Draft) -> Iterator[formats.SetRoles]:
    for name in dict([*draft.added_roles, *draft.removed_roles]):
        added, removed = (
            tuple(role for role in MEMBER_ROLES if (name, role) in pairs)
            for pairs in (draft.added_roles, draft.removed_roles)
        )
        if added or removed:
            yield formats.SetRoles(name, added, removed)


def _merge_aggregators(names: Sequence[str], roles: Sequence[tuple[str, str]]) -> tuple[str, ...]:
    return *names, *(name for name, role in roles if role == "aggregator")


def _list_aggregator_exits(config: Config, draft: Draft) -> Iterator[formats.SetAggregators]:
    """Show the approvers that a suspended or removed member stops being a named aggregator."""
    names = tuple(name for name in config.aggregators if name in (*draft.suspended, *draft.removed))
    if names and not config.members_aggregate:
        yield formats.SetAggregators(removed=names)


def _list_link_changes(draft: Draft) -> Iterator[formats.Change]:
    kept_counts = dict(draft.kept_machine_counts)
    for member in dict.fromkeys([*kept_counts, *dict(draft.added_machines)]):
        addresses = tuple(address for name, address in draft.added_machines if name == member)
        yield formats.SetAggregatorMachines(member, kept_counts.get(member), addresses)
    yield from (formats.SetLinkRate(name, link_mbit) for name, link_mbit in draft.link_rates)


def _list_participant_changes(
    config: Config, draft: Draft, task: str, weights: dict[str, int], privacy: formats.SetPrivacy
) -> Iterator[formats.Change]:
    """`config` has the proposal's earlier changes. The added participants' entries leave `weights`."""
    names = draft.added_participants or (list(config.all_trainers) if draft.new_task else [])
    if draft.new_task:
        if unknown := set(draft.removed_participants).difference(names):
            raise InvalidInputError(f"{min(unknown)!r} would not be a participant of {task!r}")
        names = [name for name in names if name not in draft.removed_participants]
    added = list_participants(config, names, {name: weights.pop(name) for name in names if name in weights})
    if draft.new_task:
        yield draft_task(config, draft.new_task, added, privacy)
    elif added or draft.removed_participants:
        yield formats.SetParticipants(task, added, tuple(draft.removed_participants))


def _list_privacy_changes(
    genesis: Genesis, config: Config, change: formats.SetPrivacy
) -> Iterator[formats.SetPrivacy]:
    """A task that becomes masked gets the default `replayer` and `delta_bits`."""
    if change.privacy and change.privacy == config.for_task(change.task).rounds.privacy:
        raise InvalidInputError(f"the task {change.task!r} is already {change.privacy}")
    if change.privacy == "masked":
        selected = config.for_task(change.task)
        delta_bits = select_default_delta_bits(genesis.get_definition(selected).spec)
        yield replace(
            change,
            replayer=change.replayer or select_default_replayer(selected),
            delta_bits=change.delta_bits
            or (None if delta_bits == selected.rounds.delta_bits else delta_bits),
        )
    elif change != formats.SetPrivacy(change.task):
        yield change


def _list_task_states(draft: Draft) -> Iterator[formats.SetTaskState]:
    yield from (formats.SetTaskState(name, "paused") for name in draft.paused_tasks)
    yield from (formats.SetTaskState(name, "running") for name in draft.resumed_tasks)
    yield from (formats.SetTaskState(name, "finished") for name in draft.finished_tasks)


async def resolve_changes(ledger: LedgerClient, draft: Draft) -> list[formats.Change]:
    """Return the changes in an order in which each can rely on the earlier ones.

    What each task has of its own changes in the new task, or else in that of `ledger`.
    """
    task = draft.new_task.name if draft.new_task else ledger.task
    newcomers, weights = list(map(read_public_file, draft.public_files)), dict(draft.weights)
    config = (await ledger.read_barrier()).config.for_task(DEFAULT_TASK)

    def take_weight(name: str) -> int:
        return weights.pop(name) if name in weights else _get_common_weight(config, name)

    changes: list[formats.Change] = []
    for item in newcomers:
        if isinstance(item, Member):
            weight = take_weight(item.name) if "trainer" in item.roles else 1
            changes.append(formats.AddMember(replace(item, weight=weight)))
        elif isinstance(item, Auditor):
            changes.append(formats.AddAuditor(item))
    changes += map(formats.RemoveInspector, draft.removed_inspectors)
    changes += [formats.AddInspector(item) for item in newcomers if isinstance(item, Inspector)]
    changes += [formats.SetState(name, "active") for name in draft.reinstated]
    for change in _list_role_changes(draft):
        changes.append(change)
        if "trainer" in change.added:
            changes.append(formats.SetWeight(change.member, take_weight(change.member)))
    changes += _list_link_changes(draft)
    if draft.aggregators is not None:
        names = tuple(name.strip() for name in draft.aggregators.split(","))
        changes.append(
            formats.ReplaceAggregators(None if fold_word(draft.aggregators) == "members" else names)
        )
    added = _merge_aggregators(draft.added_aggregators, draft.added_roles)
    removed = _merge_aggregators(draft.removed_aggregators, draft.removed_roles)
    if added or removed:
        changes.append(formats.SetAggregators(added, removed))
    changes += _list_aggregator_exits(apply_changes(config, config, changes), draft)
    changes += [formats.SetState(name, "suspended") for name in draft.suspended]
    changes += [formats.SetState(name, "removed") for name in draft.removed]
    privacy, assignments = take_privacy_change(task, draft.parameters)
    result = apply_changes(config, config, changes)
    changes += _list_participant_changes(result, draft, task, weights, privacy)
    changes += () if draft.new_task else _list_privacy_changes(ledger.genesis, result, privacy)
    changes += [formats.SetWeight(name, weight, task) for name, weight in weights.items()]
    changes += [
        formats.EditOrganization(name, (formats.SetKey(key_name, new_key.public_key),))
        for name, key_name, new_key in draft.replaced_keys
    ]
    changes += [formats.RotateGroupKey(group, task) for group in draft.rotated_groups]
    task_changes, assignments = take_task_changes(task, assignments)
    changes += task_changes
    if assignments:
        parameters = parse_parameters(config, assignments)
        changes.append(parameters if task == DEFAULT_TASK else formats.SetTaskParameters(task, parameters))
    for round_number, member in draft.revoked:
        check_name(member, "the member of a revoked update")
        _, entry = await locate_blob(ledger, round_number, member)
        changes.append(formats.RevokeUpdate(round_number, member, entry.fingerprint, ledger.task))
    changes += [await draft_annulment(ledger, *update) for update in draft.annulled]
    changes += await draft_erasures(ledger, draft.erased)
    changes += [await draft_investigation(ledger, *update) for update in draft.investigated]
    for name in draft.dismissed_auditors:
        changes += draft_dismissals(ledger.head.state, name)
    if draft.rollback_round is not None:
        _, entry = await locate_blob(ledger, draft.rollback_round, MODEL_MEMBER)
        query = MaskedRoundQuery(ledger.get_round_id(draft.rollback_round))
        masked_round = await ledger.run_query(query, MaskedRound | None, ledger.head)
        norms = masked_round and masked_round.decided_norms
        changes.append(formats.RollBack(draft.rollback_round, entry.fingerprint, ledger.task, norms))
    changes += _list_task_states(draft)
    changes += await draft_auditor_approvals(ledger, changes, draft.approved_auditors, draft.withheld_tasks)
    if not changes:
        raise InvalidInputError("the proposal has no change; see `fedvault governance propose --help`")
    return changes
