"""The TOML configuration file. None means that the default applies; docs/configuration.md lists them."""

import re
import tomllib
from pathlib import Path
from typing import Annotated, Any, Literal

import msgspec
from msgspec import Meta
from msgspec.structs import replace

from fedvault.errors import InvalidInputError
from fedvault.formats.blobs import MAX_SHARD_COUNT
from fedvault.formats.config import (
    DEFAULT_KEY_ROTATION_ROUNDS,
    DEFAULT_PRIVACY,
    MAX_AGGREGATOR_MACHINES,
    MEMBER_ROLES,
    Bound,
    Document,
    MemberRole,
    Positive,
    Privacy,
    Rule,
    Seconds,
    Share,
)
from fedvault.formats.encoding import Name, Text
from fedvault.formats.masking import DeltaBits
from fedvault.formats.plans import Plan
from fedvault.ledger.config_rules import check_name, check_unique
from fedvault.ledger.proposals.governance_changes import MAX_NODES_PER_MEMBER
from fedvault.runtime.files import read_text_file
from fedvault.runtime.hyperparameters import parse_hyperparameter
from fedvault.runtime.setting_values import normalize_setting

MAX_SETTINGS_BYTES = 2**20

ROLE_NAMES = (*MEMBER_ROLES, "aggregator")

_ShardCount = Annotated[int, Meta(ge=1, le=MAX_SHARD_COUNT // 2)]
_UpdateReaders = Literal["auditors", "members"]


class RoundSettings(Document, frozen=True):
    deadline_seconds: Seconds = 600.0
    close_early: bool = True
    grace_seconds: Seconds | None = None
    min_updates: Positive | None = None
    min_weight_share: Share = 0.0
    key_rotation_rounds: Positive = DEFAULT_KEY_ROTATION_ROUNDS


class AggregationSettings(Document, frozen=True):
    rule: Rule = "scaled_clipped_mean"
    aggregators: tuple[Name, ...] | Literal["members"] | None = None
    threshold: Positive | None = None
    accept_exposed_updates: bool = False
    privacy: Privacy = DEFAULT_PRIVACY
    inspectors: tuple[Name, ...] | None = None
    accept_reading_inspectors: bool = False
    initial_bound: Bound | None = None
    replayer: Name | None = None
    delta_bits: DeltaBits | None = None


class StorageSettings(Document, frozen=True):
    data_shards: _ShardCount | None = None
    parity_shards: _ShardCount = 4
    node_capacity_bytes: Annotated[int, Meta(ge=1, le=2**53)] | None = None
    lost_after_seconds: Seconds = 1800.0


class GovernanceSettings(Document, frozen=True):
    threshold: Positive | None = None


class MemberSettings(Document, frozen=True):
    name: Name
    region: Name | None = None
    weight: Positive | None = None
    storage_nodes: Annotated[int, Meta(ge=0, le=MAX_NODES_PER_MEMBER)] | None = None
    link_mbit: Positive | None = None
    aggregator_machines: Annotated[int, Meta(ge=1, le=MAX_AGGREGATOR_MACHINES)] | None = None
    roles: tuple[Literal[MemberRole, "aggregator"], ...] | None = None

    def allows_role(self, role: str) -> bool:
        """Without `roles`, a member has each of MEMBER_ROLES, and can be named as an aggregator."""
        return self.roles is None or role in self.roles

    @property
    def member_roles(self) -> tuple[MemberRole, ...]:
        """The value of `Member.roles`."""
        return tuple(filter(self.allows_role, MEMBER_ROLES))


class ConsortiumSettings(Document, frozen=True):
    members: tuple[MemberSettings, ...]
    name: Text = "fedvault"
    update_readers: _UpdateReaders = "auditors"
    allow_erasure: bool = False
    rounds: RoundSettings = RoundSettings()
    plan: Plan = Plan()
    aggregation: AggregationSettings = AggregationSettings()
    storage: StorageSettings = StorageSettings()
    governance: GovernanceSettings = GovernanceSettings()

    @property
    def aggregators(self) -> tuple[str, ...] | Literal["members"] | None:
        """`aggregation.aggregators`. Masked rounds default to "members" if no `roles` name an aggregator."""
        has_named_role = any("aggregator" in (entry.roles or ()) for entry in self.members)
        if (
            self.aggregation.aggregators is None
            and self.aggregation.privacy == "masked"
            and not has_named_role
        ):
            return "members"
        return self.aggregation.aggregators


def override_privacy(settings: ConsortiumSettings, privacy: Privacy | None) -> ConsortiumSettings:
    """Return `settings` with that `aggregation.privacy`, unless it is None."""
    aggregation = replace(settings.aggregation, privacy=privacy or settings.aggregation.privacy)
    return replace(settings, aggregation=aggregation)


_ROLES_BY_KEY = {"weight": "trainer", "storage_nodes": "storage", "aggregator_machines": "aggregator"}


def _check_roles(member: MemberSettings, prefix: str) -> None:
    roles = member.roles
    if roles is not None and not 0 < len(roles) == len(set(roles)):
        raise InvalidInputError(
            f"{prefix}roles is {list(roles)}, expected one or more of {', '.join(ROLE_NAMES)}, each once"
        )
    for key, role in _ROLES_BY_KEY.items():
        if getattr(member, key) and not member.allows_role(role):
            raise InvalidInputError(f"{prefix}{key} is set, expected {role} in {prefix}roles")


def convert_settings(table: dict[str, Any]) -> ConsortiumSettings:
    """Raise InvalidInputError, naming the key and the expected value, for a mistake in `table`."""
    try:
        settings = msgspec.convert(normalize_setting("", table, ConsortiumSettings), ConsortiumSettings)
    except msgspec.ValidationError as error:
        problem, _, location = str(error).replace(" | null", "").partition(" - at `$.")
        raise InvalidInputError(f"{location[:-1]}: {problem}" if location else problem) from error
    hyperparameters = {
        name: parse_hyperparameter(name, value, is_quoted=True)
        for name, value in settings.plan.hyperparameters.items()
    }
    settings = replace(settings, plan=replace(settings.plan, hyperparameters=hyperparameters))
    settings.plan.list_entries()
    names = {f"members[{index}].name": member.name for index, member in enumerate(settings.members)}
    for key, name in names.items():
        check_name(name, key)
    check_unique("value", ((f"{key} ({name!r})", name.lower()) for key, name in names.items()))
    inspectors = settings.aggregation.inspectors or ()
    for name in inspectors:
        check_name(name, "an entry of aggregation.inspectors")
    check_unique(
        "value", ((f"aggregation.inspectors[{i}]", name.lower()) for i, name in enumerate(inspectors))
    )
    for index, member in enumerate(settings.members):
        _check_roles(member, f"members[{index}].")
    return settings


def _parse_toml(text: str) -> dict[str, Any]:
    """Also accept text that was copied from a page, with its no-break spaces and Markdown fence."""
    try:
        return tomllib.loads(re.sub(r"(?m)^```(toml)?(?=\s*$)", "", text.replace("\N{NO-BREAK SPACE}", " ")))
    except tomllib.TOMLDecodeError as error:
        raise InvalidInputError(f'{error}; a word or a unit needs quotes, as in "10m"') from error


def read_settings(path: Path) -> ConsortiumSettings:
    """Raise InvalidInputError, naming `path`, if it is unreadable or has a mistake."""
    try:
        return convert_settings(_parse_toml(read_text_file(path, MAX_SETTINGS_BYTES)))
    except UnicodeDecodeError as error:
        raise InvalidInputError(f"{path}: expected UTF-8 or UTF-16 text: {error}") from error
    except (OSError, ValueError, RecursionError, InvalidInputError) as error:
        raise InvalidInputError(f"{path}: {error}") from error
