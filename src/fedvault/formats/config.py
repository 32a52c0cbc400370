"""The consortium's membership and parameters. Governance records replace the whole value."""

from collections.abc import Callable, Collection
from dataclasses import dataclass
from functools import cache, cached_property
from typing import Annotated, Final, Literal, TypeAlias, get_args

import msgspec
from msgspec import Meta

from fedvault.errors import RefusedError
from fedvault.formats.blobs import Code
from fedvault.formats.definitions import TaskDefinition
from fedvault.formats.encoding import Name, PublicKey, Struct, Tag, Text, Unsigned, compute_digest
from fedvault.formats.masking import MAX_DELTA_BITS, MAX_NORM, MIN_NORM, DeltaBits
from fedvault.formats.plans import PlanEntries
from fedvault.formats.round_ids import DEFAULT_TASK as DEFAULT_TASK
from fedvault.formats.round_ids import TaskName
from fedvault.formats.thresholds import compute_min_masked_updates

Rule: TypeAlias = Literal["clipped_mean", "mean", "scaled_clipped_mean", "trimmed_mean"]
Privacy: TypeAlias = Literal["masked", "plaintext"]
Group: TypeAlias = Literal["updates", "models"]
Role: TypeAlias = Literal[
    "member", "operator", "auditor", "admin", "monitor", "validator", "storage", "aggregator", "inspector"
]
MemberRole: TypeAlias = Literal["trainer", "validator", "storage"]
MemberRoles: TypeAlias = Annotated[tuple[MemberRole, ...], Meta(max_length=3)]
TaskStatus: TypeAlias = Literal["running", "paused", "finished"]
Declarer: TypeAlias = Literal["node", "validators"]
Positive: TypeAlias = Annotated[int, Meta(ge=1, le=2**40)]
Share: TypeAlias = Annotated[float, Meta(ge=0, le=1)]
Seconds: TypeAlias = Annotated[float, Meta(ge=0, le=10**9)]
Bound: TypeAlias = Annotated[float, Meta(ge=MIN_NORM, le=MAX_NORM)]

LEDGER_VERSION: Final = 4
GROUP_KEY_VERSION: Final = 2
GROUPS: tuple[Group, ...] = ("updates", "models")
MEMBER_ROLES: tuple[MemberRole, ...] = get_args(MemberRole)
DEFAULT_KEY_ROTATION_ROUNDS = 144
# `updates` rotates at each multiple of this, whatever `key_rotation_rounds` is. A generation can be in force
# in the rounds of two successive multiples. With one more round key, no two of its rounds have the same.
MAX_UPDATES_ROTATION_ROUNDS = 144
ROUND_KEY_COUNT = MAX_UPDATES_ROTATION_ROUNDS + 1
ROUND_KEYS_BYTES = 32 * ROUND_KEY_COUNT
DEFAULT_LINK_MBIT = 1000
MAX_AGGREGATOR_MACHINES = 16
# The privacy of a new consortium or task whose settings name none.
DEFAULT_PRIVACY: Privacy = "masked"


class Document(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """Base of the types that people also read as JSON: a map of the fields that differ from their default.

    With its tag, a type may have 15 fields. For more, msgspec writes a map header that is not the shortest.
    """

    def __post_init__(self) -> None:
        # msgspec omits a field only if it is the very object of its default, and not if it merely equals it.
        for name, default in _get_defaults(type(self)):
            if (value := getattr(self, name)) is not default and value == default:
                msgspec.structs.force_setattr(self, name, default)


@cache
def _get_defaults(document_type: type) -> list[tuple[str, object]]:
    fields = msgspec.structs.fields(document_type)
    return [(field.name, field.default) for field in fields if field.default is not msgspec.NODEFAULT]


class Endpoint(Document, frozen=True):
    """A server process: "host:port", and the key of its TLS certificate and of its signatures."""

    address: Text
    public_key: PublicKey


class LossHistory(Document, frozen=True):
    """A storage node's recent automatic declarations. A change by its admin key or a proposal deletes them.

    `declared_by` made the latest one. `changed_ms` is its Unix time or, once the node is active again, that
    of the reinstatement.
    """

    declared_by: Declarer
    declaration_count: Positive
    changed_ms: Unsigned


class StorageNode(Document, frozen=True):
    """A storage node's entry in the config.

    `node_id` is never reused. Only an active node takes new shards.

    `reinstatement_count` counts its returns to `active`. Each one voids the pending moves of its shards.

    `empty_start_count` counts its starts. Each one may have lost shards, so it voids the earlier receipts.
    """

    node_id: Unsigned
    name: Name
    endpoint: Endpoint
    state: Literal["active", "draining", "lost"] = "active"
    reinstatement_count: Unsigned = 0
    loss_history: LossHistory | None = None
    empty_start_count: Unsigned = 0

    @property
    def is_temporarily_lost(self) -> bool:
        """Whether the node was declared lost automatically, so that its own key may reinstate it."""
        return self.state == "lost" and self.loss_history is not None


class Aggregator(Document, frozen=True):
    """An organization's aggregator. Each of `other_addresses` is one more machine with the same keys."""

    endpoint: Endpoint
    decryption_key: PublicKey
    other_addresses: Annotated[tuple[Text, ...], Meta(max_length=MAX_AGGREGATOR_MACHINES - 1)] = ()

    @property
    def endpoints(self) -> tuple[Endpoint, ...]:
        """The endpoint of each machine, by machine index."""
        return self.endpoint, *(Endpoint(item, self.endpoint.public_key) for item in self.other_addresses)


def format_aggregator_process(machine_index: int) -> str:
    """Return the process name of an aggregator's machine, without the prefix of its member."""
    return f"aggregator-{machine_index}" if machine_index else "aggregator"


class Member(Document, frozen=True):
    """An organization that trains or runs servers. Only the genesis and proposals set its `roles`.

    `validator` takes effect while `roles` has it, and `aggregator` while `Config.aggregators` has the member.

    A suspended member validates and stores, but neither submits nor reads. A removed one only serves its
    shards until they have moved. `submit_key` is None while disabled. `sequence` counts the changes that
    `admin_key` has signed, so that none can be replayed.
    """

    name: Name
    region: Name
    weight: Positive
    admin_key: PublicKey
    submit_key: PublicKey | None
    client_key: PublicKey
    decryption_key: PublicKey
    validator: Endpoint | None
    storage_nodes: tuple[StorageNode, ...]
    aggregator: Aggregator | None = None
    state: Literal["active", "suspended", "removed"] = "active"
    sequence: Unsigned = 0
    link_mbit: Positive | None = None
    roles: MemberRoles = MEMBER_ROLES
    monitor_key: PublicKey | None = None

    @property
    def aggregator_machines(self) -> dict[str, Endpoint]:
        """The endpoints of the registered aggregator by process name, in the order of the machine indexes."""
        endpoints = enumerate(self.aggregator.endpoints if self.aggregator else ())
        return {f"{self.name}-{format_aggregator_process(index)}": item for index, item in endpoints}

    @property
    def is_serving_trainer(self) -> bool:
        """Whether the member has the trainer role and a server role."""
        return "trainer" in self.roles and len(self.roles) > 1

    def check_role(self, role: MemberRole) -> None:
        if role not in self.roles:
            raise RefusedError(f"{self.name!r} lacks the {role} role, which only a proposal can give it")


class Auditor(Document, frozen=True):
    name: Name
    admin_key: PublicKey
    client_key: PublicKey
    decryption_key: PublicKey
    state: Literal["active", "suspended", "removed"] = "active"
    sequence: Unsigned = 0
    monitor_key: PublicKey | None = None


class Inspector(Document, frozen=True):
    """An organization's inspector, which holds the seeds of masked updates and checks their norms.

    A neutral organization has its own `admin_key` and `client_key`. Without them, `name` is that of a member
    or an auditor, which can then read every update.
    """

    name: Name
    endpoint: Endpoint
    admin_key: PublicKey | None = None
    client_key: PublicKey | None = None
    state: Literal["active", "removed"] = "active"
    sequence: Unsigned = 0
    monitor_key: PublicKey | None = None

    @property
    def is_neutral(self) -> bool:
        return self.admin_key is not None

    @property
    def process_name(self) -> str:
        return self.name if self.is_neutral else f"{self.name}-inspector"


Organization: TypeAlias = Member | Auditor | Inspector


class WrappedSecret(Document, frozen=True):
    """A generation's secret, or with `round_number` only that round's, which derives from it."""

    reader_key: PublicKey
    ciphertext: Annotated[bytes, Meta(max_length=128)]
    round_number: Unsigned | None = None


class KeyId(Struct, frozen=True):
    """The name of one generation of a task's group key."""

    task: TaskName
    group: Group
    generation: Unsigned


class GroupKey(Document, frozen=True):
    """One generation of a group's secret, wrapped to each reader's decryption key.

    `needs_rotation` is set when a reader leaves, by age or by a proposal. Only then can another generation
    follow. `version` is the key's format, which is 1 only in a version 1 ledger. In version 2, an `updates`
    generation has `round_keys`: ROUND_KEY_COUNT concatenated public keys, to which senders wrap content keys.
    """

    group: Group
    generation: Unsigned
    public_key: PublicKey
    wrapped_secrets: tuple[WrappedSecret, ...]
    needs_rotation: bool = False
    version: Literal[1, 2] = 1
    task: TaskName = DEFAULT_TASK
    round_keys: Annotated[bytes, Meta(max_length=ROUND_KEYS_BYTES)] = b""

    @property
    def key_id(self) -> KeyId:
        return KeyId(self.task, self.group, self.generation)

    def get_round_key(self, round_number: int) -> bytes:
        offset = 32 * (round_number % ROUND_KEY_COUNT)
        return self.round_keys[offset : offset + 32]


class FormerReader(Document, frozen=True):
    """A member that no longer reads the `updates` of `default`, and may have keys up to `last_round`."""

    member: Name
    last_round: Unsigned


class RoundParameters(Document, frozen=True):
    """A task's rounds. The fields after `privacy` apply to masked ones. `replayer` replays every round."""

    deadline_seconds: Seconds
    close_early: bool
    grace_seconds: Seconds
    min_updates: Positive
    key_rotation_rounds: Positive = DEFAULT_KEY_ROTATION_ROUNDS
    min_weight_share: Share = 0.0
    privacy: Privacy = "plaintext"
    initial_bound: Bound | None = None
    replayer: Name | None = None
    delta_bits: DeltaBits = MAX_DELTA_BITS


class StorageParameters(Document, frozen=True):
    """The erasure code and the rules for placing and repairing shards.

    `member_cap` and `region_cap` bound the shards of one blob at one member and in one region.
    """

    code: Code
    member_cap: Positive
    region_cap: Positive
    lost_after_seconds: Seconds
    node_capacity_bytes: Unsigned | None = None


class TaskParticipant(Document, frozen=True):
    member: Name
    weight: Positive


class Task(Document, frozen=True):
    """One training run. Only `default` lacks a `definition`, which the genesis has.

    Without `participants`, which is sorted, every trainer takes part with its `Member.weight`.
    """

    name: TaskName = DEFAULT_TASK
    state: TaskStatus = "running"
    definition: TaskDefinition | None = None
    participants: tuple[TaskParticipant, ...] | None = None
    plan: PlanEntries = ()


class TaskConfig(Document, frozen=True):
    """One task, with the fields of Config of which each task has its own."""

    task: Task
    rule: Rule
    update_readers: Literal["auditors", "members"]
    rounds: RoundParameters
    group_keys: tuple[GroupKey, ...] = ()


class TaskSet(Document, frozen=True):
    """The tasks of a config: the selected one and the other unfinished ones.

    `others` is sorted by name. `former_readers` no longer read the updates of one such task.
    `past_participants` have been in a task other than `default` at some time since version 3.
    `inspectors` serve every masked task.
    """

    selected: Task = Task()
    others: tuple[TaskConfig, ...] = ()
    former_readers: tuple[Name, ...] = ()
    past_participants: tuple[Name, ...] = ()
    inspectors: tuple[Inspector, ...] = ()


@dataclass(frozen=True, slots=True)
class Identity:
    """The owner of a TLS key. `organization` is the name of one of `Config.organizations`."""

    role: Role
    name: str
    organization: str


class Config(Document, frozen=True, dict=True):
    """The members, keys and parameters in force. `version` selects the ledger's rules.

    The fields of TaskConfig are those of one selected task, and `tasks.others` has the rest. A stored
    config selects `default`, and `for_task` selects another (journal/240-tasks-as-views.md).

    `group_keys` has each group's generation in force, and in version 1 also the earlier ones before it.
    Every stored blob has `storage.code` or, from version 2, one of `earlier_codes`.
    With `members_aggregate`, each change of the members sets `aggregators` to `aggregator_candidates`.
    """

    members: tuple[Member, ...]
    auditors: tuple[Auditor, ...]
    aggregators: tuple[Name, ...]
    aggregator_threshold: Positive
    governance_threshold: Positive
    rule: Rule
    update_readers: Literal["auditors", "members"]
    rounds: RoundParameters
    storage: StorageParameters
    group_keys: tuple[GroupKey, ...]
    version: Literal[1, 2, 3, 4] = 1
    earlier_codes: tuple[Code, ...] = ()
    former_readers: tuple[FormerReader, ...] = ()
    members_aggregate: bool = False
    tasks: TaskSet = TaskSet()

    @cached_property
    def digest(self) -> bytes:
        return compute_digest(Tag.CONFIG, self.for_task(DEFAULT_TASK))

    @property
    def task(self) -> Task:
        return self.tasks.selected

    @property
    def selected_task(self) -> TaskConfig:
        return TaskConfig(*(getattr(self, field) for field in TaskConfig.__struct_fields__))

    @cached_property
    def task_names(self) -> list[str]:
        """The sorted names of `default` and of the other tasks that have not finished."""
        return sorted([self.task.name, *(item.task.name for item in self.tasks.others)])

    @cached_property
    def _selections(self) -> dict[str, "Config"]:
        return {self.task.name: self}

    def for_task(self, name: str) -> "Config":
        """Return the same config with that task selected; raise RefusedError if it lacks the task."""
        if name == self.task.name:
            return self
        if name not in self._selections:
            tasks = {item.task.name: item for item in (self.selected_task, *self.tasks.others)}
            if name not in tasks:
                raise RefusedError(f"no unfinished task is named {name!r}", "not_found")
            fields = msgspec.structs.asdict(tasks.pop(name))
            others = tuple(tasks[key] for key in sorted(tasks))
            task_set = msgspec.structs.replace(self.tasks, selected=fields.pop("task"), others=others)
            config = msgspec.structs.replace(self, **fields, tasks=task_set)
            # The selections share one cache, so that each keeps its cached properties.
            config.__dict__["_selections"], self._selections[name] = self._selections, config
        return self._selections[name]

    def list_tasks(self) -> list["Config"]:
        return list(map(self.for_task, self.task_names))

    def map_tasks(self, change: Callable[["Config"], "Config"]) -> "Config":
        """Return the result of applying `change` with each task selected in turn."""
        config = self
        for name in self.task_names:
            config = change(config.for_task(name))
        return config.for_task(self.task.name)

    def add_task(self, added: TaskConfig) -> "Config":
        tasks = sorted((*self.tasks.others, added), key=lambda item: item.task.name)
        return self.replace_tasks(others=tuple(tasks))

    def replace_tasks(self, **fields: object) -> "Config":
        return msgspec.structs.replace(self, tasks=msgspec.structs.replace(self.tasks, **fields))

    def replace_task(self, **fields: object) -> "Config":
        """Return a config in which the selected Task has these fields."""
        return self.replace_tasks(selected=msgspec.structs.replace(self.task, **fields))

    @property
    def organizations(self) -> list[Organization]:
        """The members, the auditors and then the neutral inspectors, in every state."""
        return [*self.members, *self.auditors, *(item for item in self.tasks.inspectors if item.is_neutral)]

    @property
    def key_owners(self) -> list[Organization]:
        """`organizations`, and the entries of the inspectors that members and auditors run."""
        return [*self.members, *self.auditors, *self.tasks.inspectors]

    @cached_property
    def members_by_name(self) -> dict[str, Member]:
        return {member.name: member for member in self.members}

    @cached_property
    def active_members(self) -> dict[str, Member]:
        """The members that are neither suspended nor removed, by name."""
        return {member.name: member for member in self.members if member.state == "active"}

    @cached_property
    def all_trainers(self) -> dict[str, Member]:
        """The active members with the trainer role, by name."""
        return {name: member for name, member in self.active_members.items() if "trainer" in member.roles}

    @cached_property
    def weights(self) -> dict[str, int]:
        """The weights of the task's participants, also of those that are not active."""
        if self.task.participants is None:
            return {member.name: member.weight for member in self.members}
        return {item.member: item.weight for item in self.task.participants}

    @cached_property
    def trainers(self) -> dict[str, Member]:
        """The task's active participants, which submit its updates and read its models, by name."""
        return {name: member for name, member in self.all_trainers.items() if name in self.weights}

    @cached_property
    def voters(self) -> dict[str, Member]:
        """The active members that make proposals and count toward `governance_threshold`, by name."""
        return {member.name: member for member in self.validators if member.state == "active"}

    @cached_property
    def link_rates(self) -> dict[str, int]:
        """The Mbit/s of each member's link, and of each of its aggregator machines."""
        return {member.name: member.link_mbit or DEFAULT_LINK_MBIT for member in self.members}

    @cached_property
    def total_weight(self) -> int:
        return sum(self.weights[name] for name in self.trainers)

    @cached_property
    def validators(self) -> tuple[Member, ...]:
        """The members that run a validator. A validator's index is its position here."""
        return tuple(item for item in self.members if item.state != "removed" and "validator" in item.roles)

    @cached_property
    def validator_endpoints(self) -> dict[str, Endpoint]:
        """The endpoint of each of `validators`, by member name."""
        return {member.name: member.validator for member in self.validators if member.validator}

    @cached_property
    def validator_keys(self) -> tuple[bytes, ...]:
        return tuple(endpoint.public_key for endpoint in self.validator_endpoints.values())

    @cached_property
    def all_aggregators(self) -> dict[str, Aggregator]:
        """The aggregators in force, by member name, in the order of `aggregators`."""
        candidates = {name: self.members_by_name[name].aggregator for name in self.aggregators}
        return {name: aggregator for name, aggregator in candidates.items() if aggregator}

    @cached_property
    def active_aggregators(self) -> dict[str, Aggregator]:
        """The task's aggregators: all or, with `members_aggregate`, those of its participants."""
        aggregators = self.all_aggregators.items()
        return {
            name: item for name, item in aggregators if not self.members_aggregate or name in self.trainers
        }

    @cached_property
    def aggregator_candidates(self) -> tuple[str, ...]:
        """The members that `aggregators = "members"` appoints: the trainers with a server role."""
        return tuple(name for name, member in self.all_trainers.items() if member.is_serving_trainer)

    @property
    def is_masked(self) -> bool:
        return self.rounds.privacy == "masked"

    @property
    def min_updates_floor(self) -> int:
        """The lowest `min_updates` that the task may have."""
        return compute_min_masked_updates(len(self.trainers)) if self.is_masked else 1

    @cached_property
    def active_inspectors(self) -> dict[str, Inspector]:
        """The inspectors in force, by the name of their organization."""
        return {item.name: item for item in self.tasks.inspectors if item.state == "active"}

    @cached_property
    def last_read_rounds(self) -> dict[str, int]:
        return {reader.member: reader.last_round for reader in self.former_readers}

    @cached_property
    def nodes(self) -> dict[int, StorageNode]:
        return {node.node_id: node for member in self.members for node in member.storage_nodes}

    @cached_property
    def node_owners(self) -> dict[int, Member]:
        return {node.node_id: member for member in self.members for node in member.storage_nodes}

    @cached_property
    def retired_node_ids(self) -> dict[bytes, int]:
        """The lost nodes of removed members, by key. They only serve and move the shards that they hold."""
        nodes = (
            node for member in self.members if member.state == "removed" for node in member.storage_nodes
        )
        return {node.endpoint.public_key: node.node_id for node in nodes if node.state == "lost"}

    def _identify_node(self, node_id: int) -> Identity:
        return Identity("storage", self.nodes[node_id].name, self.node_owners[node_id].name)

    @cached_property
    def all_identities(self) -> dict[bytes, Identity]:
        """`identities`, and those of the retired nodes."""
        return self.identities | {
            key: self._identify_node(item) for key, item in self.retired_node_ids.items()
        }

    @cached_property
    def identities(self) -> dict[bytes, Identity]:
        """Every TLS key that may connect to a server, apart from those of `retired_node_ids`.

        An admin or monitor reads the ledger, but no blob. So does an operator: a member that does not train,
        or a neutral inspector's client.
        """
        identities = {}
        for member in self.active_members.values():
            role: Role = "member" if member.name in self.all_trainers else "operator"
            identities[member.client_key] = Identity(role, member.name, member.name)
            identities[member.admin_key] = Identity("admin", f"{member.name}-admin", member.name)
        for name, endpoint in self.validator_endpoints.items():
            identities[endpoint.public_key] = Identity("validator", f"{name}-validator", name)
        for name, aggregator in self.all_aggregators.items():
            identities[aggregator.endpoint.public_key] = Identity("aggregator", f"{name}-aggregator", name)
        for node in self.nodes.values():
            if node.endpoint.public_key not in self.retired_node_ids:
                identities[node.endpoint.public_key] = self._identify_node(node.node_id)
        for auditor in self.auditors:
            if auditor.state == "active":
                identities[auditor.client_key] = Identity("auditor", auditor.name, auditor.name)
                identities[auditor.admin_key] = Identity("admin", f"{auditor.name}-admin", auditor.name)
        for name, inspector in self.active_inspectors.items():
            identities[inspector.endpoint.public_key] = Identity("inspector", inspector.process_name, name)
            if inspector.admin_key and inspector.client_key:
                identities[inspector.client_key] = Identity("operator", name, name)
                identities[inspector.admin_key] = Identity("admin", f"{name}-admin", name)
        for entry in self.organizations:
            if entry.monitor_key and entry.state == "active":
                identities[entry.monitor_key] = Identity("monitor", f"{entry.name}-monitor", entry.name)
        return identities

    def compute_weight_share(self, members: Collection[str]) -> float:
        """Return the share that `members`, which are among `trainers`, have of the task's weight."""
        return sum(self.weights[name] for name in members) / (self.total_weight or 1)

    def has_required_updates(self, members: Collection[str]) -> bool:
        """Return whether the updates of `members` reach `min_updates` and `min_weight_share`."""
        return (
            len(members) >= self.rounds.min_updates
            and self.compute_weight_share(members) >= self.rounds.min_weight_share
        )

    def get_active_member(self, name: str) -> Member:
        """Raise RefusedError unless `name` is a member that is neither suspended nor removed."""
        if name not in self.active_members:
            raise RefusedError(f"{name!r} is not an active member", "unauthorized")
        return self.active_members[name]

    def get_trainer(self, name: str) -> Member:
        """Raise RefusedError unless `name` is an active participant of the task."""
        member = self.get_active_member(name)
        member.check_role("trainer")
        if name not in self.trainers:
            raise RefusedError(f"{name!r} is not a participant of the task {self.task.name!r}")
        return member

    def list_roles(self, member: Member) -> list[str]:
        """Return `member.roles`, and "aggregator" if `aggregators` names the member."""
        return [*member.roles, *(["aggregator"] if member.name in self.all_aggregators else [])]

    @property
    def awaits_keys(self) -> bool:
        """Whether a round with this config takes no update or model until new group keys are confirmed."""
        is_due = self.version == 1 or any(key.needs_rotation for key in self.group_keys)
        return is_due and self.task.state != "finished"

    def get_group_key(self, group: Group) -> GroupKey:
        """Return the generation in force."""
        for key in reversed(self.group_keys):
            if key.group == group:
                return key
        raise RefusedError(f"the config has no {group} key", "not_found")

    def replace_group_key(self, current: GroupKey, replacement: GroupKey) -> "Config":
        group_keys = tuple(replacement if key is current else key for key in self.group_keys)
        return msgspec.structs.replace(self, group_keys=group_keys)

    def request_rotation(self, *groups: Group) -> "Config":
        """Return a config in which the generations in force of `groups` are due for replacement."""
        config = self
        for key in map(self.get_group_key, groups):
            config = config.replace_group_key(key, msgspec.structs.replace(key, needs_rotation=True))
        return config
