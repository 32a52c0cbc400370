"""The check of a draft proposal's consequences, whose refusal names the settings that avoid them."""

from collections.abc import Sequence
from itertools import product

from msgspec.structs import replace

from fedvault.errors import InvalidInputError
from fedvault.formats.config import Config
from fedvault.formats.governance import Change, Exposure, Redundancy, Risk
from fedvault.ledger.config_rules import check_config, count_missing_slots, count_slots
from fedvault.ledger.proposals.governance_changes import apply_changes
from fedvault.ledger.proposals.risks import (
    compute_redundancy,
    describe_risk,
    list_added_risks,
    suggest_private_settings,
)


def _suggest_storage_settings(config: Config) -> str:
    """Return the options with which the active nodes hold every code, as a clause of a message."""
    storage = config.storage
    codes = (*config.earlier_codes, storage.code)
    shard_count = max(code.shard_count for code in codes)
    node_count = count_slots(config.members, shard_count, shard_count)
    slot_count = min(node_count, shard_count)

    def rank_caps(caps: tuple[int, ...]) -> tuple[int, ...]:
        changed = replace(config, storage=replace(storage, member_cap=caps[0], region_cap=caps[1]))
        results = [compute_redundancy(changed, code) for code in codes]
        return (
            sum(not item.member_losses for item in results),
            sum(not item.region_losses for item in results),
            *caps,
        )

    ranges = (range(cap, max(cap, slot_count) + 1) for cap in (storage.member_cap, storage.region_cap))
    caps = min(
        (caps for caps in product(*ranges) if count_slots(config.members, *caps) >= slot_count), key=rank_caps
    )
    # New blobs should also fit while any one member is down.
    remaining_count = min(
        count_slots((other for other in config.members if other is not member), *caps)
        for member in config.members
    )
    data_shards = min(max(remaining_count - storage.code.parity_shards, 1), storage.code.data_shards)
    options = " ".join(
        f"--set {name} {value}"
        for name, value, current in (
            ("member_cap", caps[0], storage.member_cap),
            ("region_cap", caps[1], storage.region_cap),
            ("data_shards", data_shards, storage.code.data_shards),
        )
        if value != current
    )
    if node_count >= shard_count:
        return f"every blob keeps all its shards with `{options}`"
    text = f"the members first need {shard_count - node_count} more storage node(s) (`governance add-node`)"
    is_sufficient = options and data_shards + storage.code.parity_shards <= node_count
    return f"{text}, or new blobs fit with `{options}`" if is_sufficient else text


def add_accepted_risks(
    previous: Config,
    round_config: Config,
    changes: Sequence[Change],
    accepts_risks: bool,
    history_risks: Sequence[Risk] = (),
) -> list[Change]:
    """Return `changes`, followed by the risks that they add. `history_risks` are those that no config shows.

    Raise InvalidInputError if the result is invalid, or if there is such a risk and not `accepts_risks`.
    """
    config = apply_changes(previous, round_config, changes)
    risks, hints = list_added_risks(previous, round_config, config), []
    lacks_shards = any(isinstance(risk, Redundancy) and risk.missing_shards for risk in risks)
    if lacks_shards or count_missing_slots(config, config.storage):
        hints.append(_suggest_storage_settings(config))
    try:
        check_config(config, previous)
    except InvalidInputError as error:
        raise InvalidInputError("; ".join([str(error), *hints])) from error
    risks = [*history_risks, *risks]
    if risks and not accepts_risks:
        if isinstance(exposure := risks[-1], Exposure):
            hints.insert(0, suggest_private_settings(config.for_task(exposure.task)))
        hints.append("--accept-risks puts these consequences to the approvers instead")
        raise InvalidInputError(f"after this proposal, {'; '.join([*map(describe_risk, risks), *hints])}")
    return [*changes, *risks]
