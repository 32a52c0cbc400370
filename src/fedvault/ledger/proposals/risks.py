"""What a proposal costs in redundancy, availability and privacy, which it must state and accept."""

import operator
from collections.abc import Iterable, Iterator, Sequence

from msgspec.structs import replace

from fedvault.errors import InvalidInputError
from fedvault.formats.blobs import Code
from fedvault.formats.config import Config, Member, StorageParameters
from fedvault.formats.governance import (
    AggregatorTolerance,
    Change,
    Exposure,
    InspectorAccess,
    KeyLoss,
    KeyReplacement,
    Redundancy,
    Restoration,
    Risk,
    RollBack,
    TaskFinish,
)
from fedvault.formats.plans import parse_plan
from fedvault.formats.round_ids import describe_task
from fedvault.formats.state import State
from fedvault.formats.thresholds import compute_fault_limit
from fedvault.ledger.config_rules import count_missing_slots
from fedvault.ledger.proposals.inspector_changes import map_reading_inspectors
from fedvault.ledger.training.retractions import find_rollback_index

# With fewer inputs, a member that subtracts its own update from the model gets another's exactly.
MIN_PRIVATE_INPUT_COUNT = 3
# An update is exposed if it outweighs the other inputs together by more than the first factor, or those that
# remain after one member has subtracted its own by more than the second (journal/140-exposed-updates.md).
# A masked task tolerates g colluding participants, so the first factor applies to what remains after theirs.
MAX_WEIGHT_RATIO = 19
MAX_RESIDUAL_WEIGHT_RATIO = 199


def compute_redundancy(config: Config, code: Code) -> Redundancy:
    """Return what every blob of `code` has once its shards have left the nodes that are not active."""
    storage = config.storage
    missing_count = count_missing_slots(config, storage, code)
    spare_count = max(code.parity_shards - missing_count, 0)
    member_losses = spare_count // min(storage.member_cap, storage.region_cap)
    return Redundancy(code, missing_count, member_losses, spare_count // storage.region_cap)


def compute_max_hidden_weight(other_weights: Sequence[int]) -> int:
    """Return the largest weight of an update that a sum with inputs of `other_weights` does not expose."""
    other_weight = sum(other_weights)
    residual_weight = other_weight - max(other_weights, default=0)
    return min(MAX_WEIGHT_RATIO * other_weight, MAX_RESIDUAL_WEIGHT_RATIO * residual_weight)


def map_input_weights(config: Config, members: Iterable[str]) -> dict[str, int]:
    return {name: 1 if config.rule == "trimmed_mean" else config.weights[name] for name in members}


def compute_exposure(config: Config, input_count: int | None = None) -> Exposure:
    """Return the members whose update a model of `input_count` inputs, by default min_updates, can reveal."""
    input_count = input_count or config.rounds.min_updates
    weights = map_input_weights(config, config.trainers)
    # A member among the lightest is exposed only by `input_count`, so it need not be left out of these sums.
    lightest = sorted(weights.values())[: input_count - 1]
    other_weight, max_weight = sum(lightest), compute_max_hidden_weight(lightest)
    if config.is_masked:
        residual_count = max(len(lightest) - compute_fault_limit(len(weights)), 0)
        max_weight = min(max_weight, MAX_WEIGHT_RATIO * sum(lightest[:residual_count]))
    exposed = {name: weight for name, weight in weights.items() if weight > max_weight}
    percents = (-(-100 * weight // (weight + other_weight)) for weight in exposed.values())
    return Exposure(tuple(exposed), max(percents, default=0), config.task.name)


def list_aggregator_tolerances(config: Config) -> list[AggregatorTolerance]:
    """Return the tasks that tolerate fewer failed aggregators than a committee of the whole consortium does.

    A task with too few for any round is paused, and tolerates none once it has enough.
    """
    threshold = config.aggregator_threshold
    return [
        AggregatorTolerance(item.task.name, max(len(item.active_aggregators) - threshold, 0))
        for item in config.list_tasks()
        if item.task.state != "finished"
        and len(item.active_aggregators) < min(len(config.all_aggregators), 2 * threshold - 1)
    ]


def is_risk_within(risk: Risk, bound: Change) -> bool:
    """Return whether `bound` is a risk of the same kind and subject that is at least as large."""
    if isinstance(risk, Restoration | KeyLoss | KeyReplacement | TaskFinish | InspectorAccess):
        return risk == bound
    if isinstance(risk, AggregatorTolerance):
        return (
            isinstance(bound, AggregatorTolerance)
            and risk.task == bound.task
            and risk.failure_count >= bound.failure_count
        )
    if isinstance(risk, Exposure):
        return (
            isinstance(bound, Exposure)
            and risk.task == bound.task
            and set(risk.members) <= set(bound.members)
            and risk.share_percent <= bound.share_percent
        )
    return (
        isinstance(bound, Redundancy)
        and risk.code == bound.code
        and risk.missing_shards <= bound.missing_shards
        and risk.member_losses >= bound.member_losses
        and risk.region_losses >= bound.region_losses
    )


def _is_storing(member: Member) -> bool:
    return member.state != "removed" and "storage" in member.roles


def _undo_early_drains(previous: Config, config: Config) -> Config:
    """Return `previous` with the draining nodes of the members that stop storing as active ones.

    Those nodes still hold the shards that could not move, so a drain must not hide what a removal costs.
    """
    members = list(previous.members)
    for index, member in enumerate(members):
        if _is_storing(member) and not _is_storing(config.members_by_name[member.name]):
            nodes = [replace(n, state="active") if n.state == "draining" else n for n in member.storage_nodes]
            members[index] = replace(member, storage_nodes=tuple(nodes))
    return replace(previous, members=tuple(members))


def _count_node_losses(risk: Redundancy) -> int:
    return max(risk.code.parity_shards - risk.missing_shards, 0)


def _survives_fewer_losses(risk: Redundancy, bound: Redundancy) -> bool:
    return (
        risk.member_losses < bound.member_losses
        or risk.region_losses < bound.region_losses
        or _count_node_losses(risk) < _count_node_losses(bound)
    )


def _list_tolerances(storage: StorageParameters) -> tuple[int, int]:
    """Return the losses of members and of regions that a new blob survives if no slot is missing."""
    count = storage.code.parity_shards
    return count // min(storage.member_cap, storage.region_cap), count // storage.region_cap


def _list_new_code_risks(previous: Config, config: Config, stored_risks: Sequence[Risk]) -> list[Redundancy]:
    """Return the redundancy of new blobs if it is lower than under `previous`.

    It is omitted if `stored_risks` have it, or state as large a decrease for the previous code. Fewer parity
    shards always count, and higher caps if slots are missing, because those can return.
    """
    old, new = (compute_redundancy(item, item.storage.code) for item in (previous, config))
    bounds = (old, *(risk for risk in stored_risks if isinstance(risk, Redundancy) and risk.code == old.code))
    is_weaker = any(map(operator.lt, _list_tolerances(config.storage), _list_tolerances(previous.storage)))
    has_less_parity = new.code.parity_shards < old.code.parity_shards
    is_lower = (
        has_less_parity
        or (is_weaker and old.missing_shards > 0)
        or all(_survives_fewer_losses(new, bound) for bound in bounds)
    )
    return [new] if is_lower and new not in stored_risks else []


def _list_model_readers(config: Config) -> set[str]:
    auditors = (item.name for item in config.auditors if item.state == "active")
    return {*config.trainers, *config.active_aggregators, *auditors}


def _iterate_inspector_accesses(previous: Config, config: Config) -> Iterator[InspectorAccess]:
    """Yield each inspector that gains a masked task's seeds or its `models` key, and can have the other."""
    known, sources = map_reading_inspectors(previous), map_reading_inspectors(config)
    for after in config.list_tasks() if sources else ():
        task = after.task.name
        before = previous.for_task(task) if task in previous.task_names else None
        for name, source in sources.items() if after.is_masked else ():
            is_inspecting = name in after.active_inspectors and after.task.state != "finished"
            if before is None or not before.is_masked:
                is_added = is_inspecting
            else:
                is_added = (
                    name not in known
                    or (is_inspecting and name not in before.active_inspectors)
                    or source in _list_model_readers(after) - _list_model_readers(before)
                )
            if is_added:
                yield InspectorAccess(task, name)


def list_added_risks(previous: Config, round_config: Config, config: Config) -> list[Risk]:
    """Return the risks that are larger in `config` than in `previous`, which it replaces in mid-round."""
    stored_codes = dict.fromkeys((*config.earlier_codes, round_config.storage.code))

    def list_risks(item: Config) -> list[Risk]:
        exposures = (compute_exposure(task) for task in item.list_tasks() if task.task.state != "finished")
        return [
            *(compute_redundancy(item, code) for code in stored_codes),
            *(list_aggregator_tolerances(item) if item.version > 2 else ()),
            *(exposure for exposure in exposures if exposure.members),
        ]

    previous = _undo_early_drains(previous, config)
    bounds = list_risks(previous)
    risks = [risk for risk in list_risks(config) if not any(is_risk_within(risk, bound) for bound in bounds)]
    risks = [*_iterate_inspector_accesses(previous, config), *risks]
    return [*_list_new_code_risks(previous, config, risks), *risks] if config.version > 2 else risks


def list_stated_code_risks(previous: Config, config: Config, changes: Iterable[Change]) -> list[Redundancy]:
    """Return the redundancy of a new code if `changes` state one, which must then be true."""
    code = config.storage.code
    is_stated = any(isinstance(change, Redundancy) and change.code == code for change in changes)
    return [compute_redundancy(config, code)] if is_stated and code != previous.storage.code else []


def list_restorations(state: State, changes: Iterable[Change]) -> list[Restoration]:
    """Return the abandoned models that the rollbacks among `changes` restore."""
    return [
        Restoration(change.task, change.round_number, index)
        for change in changes
        if isinstance(change, RollBack)
        and (index := find_rollback_index(state.list_rollbacks(change.task), change.round_number)) is not None
    ]


def list_task_finishes(state: State, config: Config, changes: Iterable[Change]) -> list[TaskFinish]:
    """Return the tasks whose last round a rollback among `changes` ends. `config` is their result."""
    names = {change.task for change in changes if isinstance(change, RollBack)}
    return [
        TaskFinish(task.name)
        for task in (item.task for item in config.list_tasks())
        if task.name in names.intersection(state.current_rounds)
        and task.state != "finished"
        and (last_round := parse_plan(task.plan).last_round)
        and state.current_rounds[task.name].number >= last_round
    ]


def describe_risk(risk: Risk) -> str:
    if isinstance(risk, InspectorAccess):
        return (
            f"{risk.inspector} can read every masked update{describe_task(risk.task)} that it "
            "inspects, because it can also get the models key"
        )
    if isinstance(risk, TaskFinish):
        return (
            f"the task {risk.task!r} is finished permanently, because the rollback ends its last round and "
            "plan.last_round is not raised"
        )
    if isinstance(risk, KeyLoss):
        return (
            f"the decryption key of {risk.auditor} is replaced while no other auditor has confirmed that it "
            "reads every round, so earlier rounds depend on the old key or on former aggregators"
        )
    if isinstance(risk, KeyReplacement):
        return (
            f"whoever got the keys of {risk.organization} by the proposal executed at ledger index "
            f"{risk.ledger_index} reads updates or models, so {risk.organization} must first confirm over "
            "another channel that it has every key in `fedvault keys list`"
        )
    if isinstance(risk, AggregatorTolerance):
        return (
            f"rounds{describe_task(risk.task)} stop if {risk.failure_count + 1} of their aggregators fail(s)"
        )
    if isinstance(risk, Restoration):
        return (
            f"model {risk.round_number}{describe_task(risk.task)} is in force again, although the rollback "
            f"at ledger index {risk.rollback_index} abandoned it"
        )
    if isinstance(risk, Exposure):
        return (
            f"members can recover the update of {', '.join(risk.members)} from a model of min_updates "
            f"inputs{describe_task(risk.task)}, of which one update can make up {risk.share_percent}%"
        )
    code = risk.code
    text = (
        f"stored blobs of the code {code.data_shards}+{code.parity_shards} keep "
        f"{code.shard_count - risk.missing_shards} of their {code.shard_count} shards on active nodes"
    )
    if risk.missing_shards > code.parity_shards:
        return f"{text}, and are unreadable once the other nodes stop"
    return (
        f"{text}, and survive the loss of {risk.member_losses} member(s) or {risk.region_losses} region(s) "
        f"or {_count_node_losses(risk)} node(s)"
    )


def suggest_private_settings(config: Config) -> str:
    """Return the settings with which `config` exposes no update, as a clause of a message."""
    for input_count in range(config.rounds.min_updates, len(config.trainers) + 1):
        if not compute_exposure(config, input_count).members:
            return f"a min_updates of {input_count} prevents that"
    return "more even weights, among at least 3 active members, prevent that"


def check_risks_accepted(risks: Iterable[Risk], changes: Sequence[Change]) -> None:
    for risk in risks:
        if not any(is_risk_within(risk, change) for change in changes):
            raise InvalidInputError(f"the proposal does not accept that {describe_risk(risk)}")
