"""The conditions that every Config meets, at genesis and after each change."""

import re
from collections import Counter
from collections.abc import Hashable, Iterable, Iterator, Sequence
from functools import lru_cache

from nacl import bindings
from nacl.exceptions import CryptoError

from fedvault.errors import InvalidInputError
from fedvault.formats.blobs import Code
from fedvault.formats.config import (
    MEMBER_ROLES,
    Config,
    Endpoint,
    Inspector,
    Member,
    Organization,
    StorageParameters,
)
from fedvault.formats.genesis import Genesis
from fedvault.formats.masking import (
    MAX_DELTA_BITS,
    MAX_TRAINER_COUNT,
    MIN_MASKED_ELEMENT_COUNT,
    MIN_TRAINER_COUNT,
    PROJECTION_WORDS,
)
from fedvault.formats.model_formats import get_model_format
from fedvault.formats.plans import merge_plan
from fedvault.formats.round_ids import describe_task
from fedvault.formats.signatures import is_public_key_valid
from fedvault.formats.statements import MAX_MEMBER_COUNT
from fedvault.formats.thresholds import compute_majority, compute_min_threshold

MIN_VALIDATOR_COUNT = 4
# MAX_MEMBER_COUNT bounds the lists in records, and so the members in each role.
MAX_ORGANIZATION_COUNT = 2 * MAX_MEMBER_COUNT
MAX_ORGANIZATION_NAME_LENGTH = 64
MAX_INSPECTOR_COUNT = 5
MASKED_RULES = ("clipped_mean", "scaled_clipped_mean")
PLAINTEXT_REMEDY = 'or privacy = "plaintext" (--privacy plaintext), with which aggregators read every update'

_NAME_PATTERN = re.compile(r"[A-Za-z0-9][A-Za-z0-9._-]*")
_ADDRESS_PATTERN = re.compile(r"([A-Za-z0-9][A-Za-z0-9._-]{0,252}|\[[0-9A-Fa-f:.]{2,45}\]):([1-9][0-9]{0,4})")


def _require(condition: object, key: str, value: object, expected: str) -> None:
    if not condition:
        raise InvalidInputError(f"{key} is {value!r}, expected {expected}")


def check_name(name: str, key: str = "name", max_length: int = MAX_ORGANIZATION_NAME_LENGTH) -> None:
    """Names become file names and command arguments, so they use a small alphabet."""
    expected = f"1 to {max_length} ASCII letters, digits, '.', '_' or '-', starting with a letter or digit"
    _require(len(name) <= max_length and _NAME_PATTERN.fullmatch(name), key, name, expected)


def check_address(address: str, key: str = "address") -> None:
    match = _ADDRESS_PATTERN.fullmatch(address)
    _require(match and int(match[2]) < 2**16, key, address, "HOST:PORT with a port from 1 to 65535")


def check_unique(description: str, entries: Iterable[tuple[str, Hashable]]) -> None:
    """`entries` has (owner, value) pairs. Raise InvalidInputError, naming both owners, for a repeat."""
    owners: dict[Hashable, str] = {}
    for owner, value in entries:
        if value in owners:
            raise InvalidInputError(
                f"{owners[value]} and {owner} have the same {description}, expected distinct values"
            )
        owners[value] = owner


@lru_cache(maxsize=4096)
def _is_encryption_key_valid(public_key: bytes) -> bool:
    """libsodium refuses a product that is zero, which every small-order X25519 point gives."""
    if len(public_key) != 32 or int.from_bytes(public_key, "little") >= 2**255 - 19:
        return False
    try:
        bindings.crypto_scalarmult(b"\1" * 32, public_key)
    except CryptoError:
        return False
    return True


_is_signing_key_valid = lru_cache(maxsize=16384)(is_public_key_valid)


def _list_keyed_endpoints(member: Member) -> Iterator[tuple[str, Endpoint]]:
    """Yield one process for each server key: an aggregator's machines share theirs."""
    if member.validator:
        yield f"{member.name}-validator", member.validator
    for node in member.storage_nodes:
        yield node.name, node.endpoint
    if member.aggregator:
        yield f"{member.name}-aggregator", member.aggregator.endpoint


def list_endpoints(member: Member) -> Iterator[tuple[str, Endpoint]]:
    """Yield the name and endpoint of each process that `member` has registered."""
    yield from _list_keyed_endpoints(member)
    yield from list(member.aggregator_machines.items())[1:]


def count_slots(members: Iterable[Member], member_cap: int, region_cap: int) -> int:
    """Return how many shards of one blob the active nodes of `members` can hold within the caps."""
    slots_by_region: Counter[str] = Counter()
    for member in members:
        node_count = sum(node.state == "active" for node in member.storage_nodes)
        slots_by_region[member.region] += min(node_count, member_cap)
    return sum(min(slot_count, region_cap) for slot_count in slots_by_region.values())


def count_missing_slots(config: Config, storage: StorageParameters, code: Code | None = None) -> int:
    """Return the shards of a blob of `code`, by default `storage.code`, for which no active node remains."""
    slot_count = count_slots(config.members, storage.member_cap, storage.region_cap)
    return max((code or storage.code).shard_count - slot_count, 0)


def list_surviving_slots(config: Config, storage: StorageParameters) -> list[int]:
    """Return, for each owner of nodes, how many shards of one blob the other owners can hold."""
    owners = [member for member in config.members if member.storage_nodes]
    return [
        count_slots((item for item in owners if item is not absent), storage.member_cap, storage.region_cap)
        for absent in owners
    ]


def count_surviving_slots(config: Config, storage: StorageParameters) -> int:
    """Return how many shards of one blob the active nodes can hold while any one member is down."""
    return min(list_surviving_slots(config, storage))


def _list_signing_keys(owner: Organization) -> Iterator[tuple[str, bytes]]:
    for field in ("admin_key", "client_key", "monitor_key"):
        if (key := getattr(owner, field)) is not None:
            yield f"{field} of {owner.name}", key
    if isinstance(owner, Inspector):
        yield f"the inspector key of {owner.name}", owner.endpoint.public_key
    if isinstance(owner, Member):
        yield from ((f"the key of {name}", item.public_key) for name, item in _list_keyed_endpoints(owner))
        if owner.submit_key is not None:
            yield f"submit_key of {owner.name}", owner.submit_key


def _list_encryption_keys(owner: Organization) -> Iterator[tuple[str, bytes]]:
    if not isinstance(owner, Inspector):
        yield f"decryption_key of {owner.name}", owner.decryption_key
    if isinstance(owner, Member) and owner.aggregator:
        yield f"decryption_key of {owner.name}-aggregator", owner.aggregator.decryption_key


def _list_used_addresses(member: Member) -> Iterator[tuple[str, str]]:
    """A replacement may reuse the address of a lost node."""
    lost_names = {node.name for node in member.storage_nodes if node.state == "lost"}
    return ((name, item.address.lower()) for name, item in list_endpoints(member) if name not in lost_names)


def _check_roles(member: Member) -> None:
    key, roles = f"the list of roles of {member.name}", list(member.roles)
    is_ordered = roles == [role for role in MEMBER_ROLES if role in roles]
    _require(is_ordered, key, roles, f"distinct roles in the order {', '.join(MEMBER_ROLES)}")
    expected = "no validator role until it has registered a validator"
    _require(member.validator or "validator" not in roles, key, roles, expected)
    has_active_node = any(node.state == "active" for node in member.storage_nodes)
    _require("storage" in roles or not has_active_node, key, roles, "storage, since it has active nodes")


def _check_organization(owner: Organization, version: int) -> None:
    if isinstance(owner, Inspector):
        check_name(owner.name, "the name of an inspector")
        check_address(owner.endpoint.address, f"the address of {owner.process_name}")
    else:
        check_name(owner.name, "the name of a member or auditor")
    if isinstance(owner, Member):
        _check_roles(owner)
        region = owner.region
        is_valid = region and region.isprintable() and region == region.strip()
        _require(is_valid, f"region of {owner.name}", region, "printable text without outer spaces")
        for process_name, endpoint in list_endpoints(owner):
            check_name(process_name, f"a process name of {owner.name}", 96)
            check_address(endpoint.address, f"the address of {process_name}")
        if owner.state != "removed" and version >= 4:
            # A client names a server on a shared port by its key, which an aggregator's machines share.
            machines = owner.aggregator_machines.items()
            check_unique("address", ((name, item.address.lower()) for name, item in machines))
        elif owner.state != "removed":
            check_unique("address", _list_used_addresses(owner))
    for key_name, key in _list_signing_keys(owner):
        _require(_is_signing_key_valid(key), key_name, key.hex(), "an Ed25519 key of prime order")
    for key_name, key in _list_encryption_keys(owner):
        _require(_is_encryption_key_valid(key), key_name, key.hex(), "a canonical X25519 key of large order")


def _check_names(config: Config) -> None:
    names = [member.name for member in config.members] + [auditor.name for auditor in config.auditors]
    names += [name for member in config.members for name, _ in list_endpoints(member)]
    names += [item.process_name for item in config.tasks.inspectors]
    check_unique("name", ((repr(name), name.lower()) for name in names))
    # Two spellings of one region would count as independent failure domains.
    regions = sorted({member.region for member in config.members})
    check_unique("name but for letter case", ((f"region {name!r}", name.casefold()) for name in regions))
    nodes = [node for member in config.members for node in member.storage_nodes]
    check_unique("node_id", ((node.name, node.node_id) for node in nodes))


def _check_organizations(config: Config, previous: Config | None) -> None:
    owners = config.key_owners
    checked_owners = {(type(item), item.name): item for item in previous.key_owners} if previous else {}
    for owner in owners:
        if owner is not checked_owners.get((type(owner), owner.name)):
            _check_organization(owner, config.version)
    _check_names(config)
    distinct_keys = [entry for owner in owners for entry in _list_signing_keys(owner)]
    # No signature proves who owns an address or an X25519 key. If they had to stay distinct after the
    # genesis, a member could block another's change by taking the value first.
    if previous is None:
        distinct_keys += [entry for owner in owners for entry in _list_encryption_keys(owner)]
        addresses = {
            (item.name, entry[1]): entry for item in config.members for entry in _list_used_addresses(item)
        }
        for inspector in config.tasks.inspectors:
            address = inspector.endpoint.address.lower()
            addresses[inspector.name, address] = inspector.process_name, address
        check_unique("address", addresses.values())
    check_unique("public key", distinct_keys)


def _check_range(key: str, value: int, minimum: int, maximum: int) -> None:
    _require(minimum <= value <= maximum, key, value, f"a value from {minimum} to {maximum}")


def _check_aggregators(aggregators: Sequence[str], config: Config) -> None:
    key = "aggregation.aggregators"
    _require(0 < len(aggregators) == len(set(aggregators)), key, list(aggregators), "distinct member names")
    for name in aggregators:
        member = config.active_members.get(name)
        is_valid = member and member.aggregator
        expected = "an active member that has registered an aggregator"
        if config.members_aggregate:
            expected += f', as each trainer that runs a server must while {key} is "members"'
        _require(is_valid, f"an entry of {key}", name, expected)
    count = len(aggregators)
    is_complete = not config.members_aggregate or aggregators == config.aggregator_candidates
    _require(is_complete, key, list(aggregators), "every member, because members_aggregate is set")
    minimum = compute_min_threshold(count) if config.version > 1 else compute_majority(count)
    _check_range("aggregation.threshold", config.aggregator_threshold, minimum, count)


def _check_inspectors(config: Config) -> None:
    key, names = "aggregation.inspectors", list(config.active_inspectors)
    _require(config.version >= 4 or not config.tasks.inspectors, key, names, "none before ledger version 4")
    _require(len(names) <= MAX_INSPECTOR_COUNT, key, names, f"at most {MAX_INSPECTOR_COUNT} names")
    hosts = {item.name: item.state for item in config.organizations if not isinstance(item, Inspector)}
    for item in config.tasks.inspectors:
        if item.is_neutral:
            is_valid = item.client_key is not None
        else:
            is_hosted = item.name in hosts and (item.state == "removed" or hosts[item.name] != "removed")
            is_valid = is_hosted and item.client_key is None and item.monitor_key is None
        expected = "a member, an auditor, or a neutral organization with an admin key and a client key"
        _require(is_valid, f"an entry of {key}", item.name, expected)


def _check_privacy(config: Config, previous: Config | None) -> None:
    suffix, rounds, trainer_count = describe_task(config.task.name), config.rounds, len(config.trainers)
    if not config.is_masked:
        delta_bits = None if rounds.delta_bits == MAX_DELTA_BITS else rounds.delta_bits
        values = {
            "initial_bound": rounds.initial_bound,
            "replayer": rounds.replayer,
            "delta_bits": delta_bits,
        }
        for key, value in values.items():
            _require(value is None, f"aggregation.{key}{suffix}", value, 'none without privacy = "masked"')
        return

    name = config.task.name
    was_masked = previous and name in previous.task_names and previous.for_task(name).is_masked
    alternative = "or --finish-task" if was_masked else PLAINTEXT_REMEDY

    def require(condition: object, key: str, value: object, expected: str) -> None:
        _require(condition, key + suffix, value, f"{expected} in masked rounds, {alternative}")

    require(config.version >= 4, "the ledger version", config.version, "at least 4")
    require(config.rule in MASKED_RULES, "aggregation.rule", config.rule, " or ".join(MASKED_RULES))
    is_in_range = MIN_TRAINER_COUNT <= trainer_count <= MAX_TRAINER_COUNT
    expected = f"{MIN_TRAINER_COUNT} to {MAX_TRAINER_COUNT}"
    if previous and trainer_count < MIN_TRAINER_COUNT:
        expected += " (add one with --participant)"
    require(is_in_range, "the count of active participants", trainer_count, expected)
    minimum = config.min_updates_floor
    require(rounds.min_updates >= minimum, "rounds.min_updates", rounds.min_updates, f"at least {minimum}")
    expected = "at least one inspector (the public file from `fedvault found inspector`)"
    require(config.active_inspectors, "aggregation.inspectors", [], expected)
    # The replayer may be suspended or leave later. Its absence then raises an alert, and blocks no change.
    replayers = {item.name for item in config.auditors} | config.members_by_name.keys()
    is_known = rounds.replayer is None or rounds.replayer in replayers
    _require(is_known, f"aggregation.replayer{suffix}", rounds.replayer, "an auditor or a member")


def check_masked_models(genesis: Genesis, config: Config, previous: Config | None = None) -> None:
    """Raise InvalidInputError if `config`, which has passed `check_config`, masks a model that it cannot.

    A task's spec never changes, so only the tasks that `previous` does not mask in the same way are checked.
    """
    earlier_tasks = previous.list_tasks() if previous else ()
    checked = {(item.task.name, item.rounds.delta_bits) for item in earlier_tasks if item.is_masked}
    for item in config.list_tasks():
        if item.is_masked and (item.task.name, item.rounds.delta_bits) not in checked:
            spec, suffix = genesis.get_definition(item).spec, describe_task(item.task.name)
            _require(
                spec.element_count >= MIN_MASKED_ELEMENT_COUNT,
                f"the model's value count{suffix}",
                spec.element_count,
                f"at least {MIN_MASKED_ELEMENT_COUNT} in masked rounds, because an inspector learns "
                f"{PROJECTION_WORDS} sums of each update, which reveal much of a smaller one; "
                f"use a larger adapter, {PLAINTEXT_REMEDY}",
            )
            _require(
                not get_model_format(spec).nonnegative or item.rounds.delta_bits == MAX_DELTA_BITS,
                f"aggregation.delta_bits{suffix}",
                item.rounds.delta_bits,
                f"{MAX_DELTA_BITS} for a model with running statistics, because fewer bits round a "
                "variance by more than its value",
            )


def _check_counts(config: Config) -> None:
    members = [member for member in config.members if member.state != "removed"]
    key = "the member count" if len(members) == len(config.validators) else "the validator count"
    _check_range(key, len(config.validators), MIN_VALIDATOR_COUNT, MAX_MEMBER_COUNT)
    _check_range("the member count", len(members), MIN_VALIDATOR_COUNT, MAX_ORGANIZATION_COUNT)
    _check_range("the count of active trainers", len(config.all_trainers), 1, MAX_MEMBER_COUNT)
    _check_range("the aggregator count", len(config.aggregators), 0, MAX_MEMBER_COUNT)


def has_committee(config: Config) -> bool:
    """Return whether the task has the threshold of aggregators. Only a paused or finished one may lack it."""
    return len(config.active_aggregators) >= config.aggregator_threshold


def _check_task(config: Config, previous: Config | None) -> None:
    suffix, rounds, trainer_count = describe_task(config.task.name), config.rounds, len(config.trainers)
    _check_range(f"the count of active participants{suffix}", trainer_count, 1, MAX_MEMBER_COUNT)
    _check_privacy(config, previous)
    if merge_plan((), config.task.plan) != config.task.plan:
        raise InvalidInputError(f"expected a plan{suffix} with distinct entries, sorted by name")
    is_known = config.version >= 3 or config.rule != "scaled_clipped_mean"
    _require(is_known, f"aggregation.rule{suffix}", config.rule, f"a rule of ledger version {config.version}")
    _check_range(f"rounds.min_updates{suffix}", rounds.min_updates, 1, trainer_count)
    _require(
        rounds.deadline_seconds > 0,
        f"rounds.deadline_seconds{suffix}",
        rounds.deadline_seconds,
        "more than 0",
    )
    count, threshold = len(config.active_aggregators), config.aggregator_threshold
    _require(
        has_committee(config) or (config.version > 2 and config.task.state == "paused"),
        f"the count of participants that aggregate{suffix}",
        count,
        f"at least {threshold}",
    )


def check_config(config: Config, previous: Config | None = None) -> None:
    """Raise InvalidInputError, naming the key and the expected value, unless a consortium can run `config`.

    The group keys are not checked: only a reader can do that. Lost nodes can leave
    `previous`, which `config` replaces, short of slots; that blocks only a change that adds to the shortage.
    """
    _check_counts(config)
    _check_organizations(config, previous)
    _check_aggregators(config.aggregators, config)
    _check_inspectors(config)
    voter_count = len(config.voters)
    _check_range(
        "governance.threshold", config.governance_threshold, compute_majority(voter_count), voter_count
    )
    for item in config.list_tasks():
        if item.task.state != "finished":
            _check_task(item, previous)
    storage = config.storage
    lost_after = storage.lost_after_seconds
    _require(lost_after > 0, "storage.lost_after_seconds", lost_after, "more than 0")
    key = "storage.data_shards + storage.parity_shards"
    shard_count = storage.code.shard_count
    slot_count = count_slots(config.members, storage.member_cap, storage.region_cap)
    expected = (
        f"at most the {slot_count} slots that the active storage nodes have with "
        f"{storage.member_cap} per member and {storage.region_cap} per region"
    )
    _require(
        shard_count <= slot_count + (count_missing_slots(previous, previous.storage) if previous else 0),
        key,
        shard_count,
        expected,
    )
