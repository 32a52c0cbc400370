"""The access log's lines for committed governance records, and for each value that changes in the config."""

from collections.abc import Iterator, Sequence

import msgspec

from fedvault.audit.record_descriptions import describe_record
from fedvault.formats.config import Config, TaskConfig
from fedvault.formats.governance import GovernanceRecord
from fedvault.formats.key_records import SecretSharesRecord
from fedvault.formats.records import get_record_kind, get_record_subject
from fedvault.formats.repair import NodeStateRecord
from fedvault.formats.round_records import RevocationRecord
from fedvault.ledger.executor import Snapshot
from fedvault.services.access_log import log_event

_LOGGED_RECORDS = GovernanceRecord | NodeStateRecord | RevocationRecord | SecretSharesRecord
# Each part is truncated, so that a long reason cannot displace the changes from a description.
_MAX_PART_CHARACTERS = 250
_OMITTED_FIELDS = frozenset({"name", "sequence", "wrapped_secrets", "round_keys", "definition"})


def _get_children(value: object) -> dict[str, object] | None:
    """Return the parts of `value` by name, or None for a single value. An item of a list of names is True."""
    if isinstance(value, msgspec.Struct):
        return {name: getattr(value, name) for name in value.__struct_fields__ if name not in _OMITTED_FIELDS}
    if isinstance(value, dict):
        return value
    if not isinstance(value, tuple):
        return None
    children: dict[str, object] = {}
    for index, item in enumerate(value):
        if isinstance(item, str):
            children[item] = True
        elif isinstance(item, tuple):
            children[str(item[0])] = item[-1]
        else:
            named = item.task if isinstance(item, TaskConfig) else item
            names = (getattr(named, name, None) for name in ("name", "member", "group"))
            children[str(next(filter(None, names), index))] = item
    return children


def iterate_changes(old: object, new: object, path: str = "") -> Iterator[tuple[str, object, object]]:
    """Yield (path, old value, new value) for each single value that differs. A missing one is None."""
    if old == new:
        return
    old_children, new_children = _get_children(old), _get_children(new)
    if old_children is None and new_children is None:
        yield path, old.hex() if isinstance(old, bytes) else old, new.hex() if isinstance(new, bytes) else new
        return
    old_children, new_children = old_children or {}, new_children or {}
    for name in old_children | new_children:
        yield from iterate_changes(
            old_children.get(name), new_children.get(name), f"{path}.{name}".lstrip(".")
        )


def log_commits(config: Config, snapshots: Sequence[Snapshot]) -> None:
    """`config` is the one before the first of `snapshots`."""
    for snapshot in snapshots:
        header = snapshot.header
        for ledger_index, record in enumerate(snapshot.block.records, header.first_index):
            if isinstance(record, _LOGGED_RECORDS):
                log_event(
                    "record",
                    kind=get_record_kind(record),
                    organization=get_record_subject(record)[1],
                    ledger_index=ledger_index,
                    height=header.height,
                    description="; ".join(part[:_MAX_PART_CHARACTERS] for part in describe_record(record)),
                )
        if snapshot.config is not config:
            for path, old, new in iterate_changes(config, snapshot.config):
                log_event("change", setting=path, old=old, new=new, height=header.height)
            config = snapshot.config
