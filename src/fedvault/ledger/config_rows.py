"""How the history tables store each config.

Storage nodes change their states far more often than anything else in a config changes. From version 3, the
configs that differ only in those states therefore share one row, and each adds a small row of its own. That
row lists every node that has ever changed, so from version 4 it has only integers.
"""

from collections.abc import Mapping
from functools import lru_cache
from itertools import product
from typing import TypeAlias

from msgspec import Struct
from msgspec.structs import astuple, replace

from fedvault.formats.config import Config, Declarer, LossHistory, StorageNode
from fedvault.formats.encoding import decode, decode_typed
from fedvault.formats.repair import NodeState
from fedvault.formats.round_ids import DEFAULT_TASK
from fedvault.ledger.tables import Table, Tables, build_key

# A node's `state`, its `reinstatement_count`, the fields of its `loss_history`, and its `empty_start_count`.
_NodeFields: TypeAlias = tuple[NodeState, int, tuple[Declarer, int, int] | None, int]
_INITIAL_FIELDS: _NodeFields = ("active", 0, None, 0)
_STATES: tuple[NodeState, ...] = ("active", "draining", "lost")
_DECLARERS: tuple[Declarer | None, ...] = (None, "node", "validators")
# Stored rows have indexes of this list.
_STATES_AND_DECLARERS = list(product(_STATES, _DECLARERS))


class _StatesRow(Struct, array_like=True):
    """A row of version 3 has only `fields`, and a later one only `packed_fields`. The keys are node ids."""

    shared_digest: bytes
    fields: dict[int, _NodeFields]
    packed_fields: dict[int, tuple[int, ...]] = {}


def _pack_fields(fields: _NodeFields) -> tuple[int, ...]:
    state, count, history, start_count = fields
    index = _STATES_AND_DECLARERS.index((state, history[0] if history else None))
    return index, count, start_count, *(history[1:] if history else ())


def _unpack_fields(values: tuple[int, ...]) -> _NodeFields:
    state, declarer = _STATES_AND_DECLARERS[values[0]]
    return state, values[1], (declarer, values[3], values[4]) if declarer else None, values[2]


def _get_node_fields(node: StorageNode) -> _NodeFields:
    history = astuple(node.loss_history) if node.loss_history else None
    return node.state, node.reinstatement_count, history, node.empty_start_count


def _replace_node_fields(config: Config, fields: Mapping[int, _NodeFields]) -> Config:
    def replace_node(node: StorageNode) -> StorageNode:
        if node.node_id not in fields:
            return node
        state, count, history, start_count = fields[node.node_id]
        return replace(
            node,
            state=state,
            reinstatement_count=count,
            loss_history=history and LossHistory(*history),
            empty_start_count=start_count,
        )

    members = (
        replace(member, storage_nodes=tuple(map(replace_node, member.storage_nodes)))
        for member in config.members
    )
    return replace(config, members=tuple(members))


@lru_cache(maxsize=32)
def _decode_config(data: bytes, node_data: bytes | None = None) -> Config:
    config = decode(data, Config)
    if node_data is None:
        return config
    row = decode_typed(node_data, _StatesRow)
    unpacked = {node_id: _unpack_fields(values) for node_id, values in row.packed_fields.items()}
    return _replace_node_fields(config, row.fields | unpacked)


def find_config(tables: Tables, digest: bytes) -> Config | None:
    if node_data := tables.read_value(build_key(Table.NODE_STATES, digest)):
        digest = decode_typed(node_data, _StatesRow).shared_digest
    data = tables.read_value(build_key(Table.CONFIG, digest))
    return None if data is None else _decode_config(data, node_data)


def put_config_row(tables: Tables, config: Config) -> None:
    config = shared = config.for_task(DEFAULT_TASK)
    fields = {node_id: _get_node_fields(node) for node_id, node in config.nodes.items()}
    fields = {node_id: value for node_id, value in fields.items() if value != _INITIAL_FIELDS}
    if fields and config.version > 2:
        shared = _replace_node_fields(config, dict.fromkeys(fields, _INITIAL_FIELDS))
        packed_fields = {node_id: _pack_fields(value) for node_id, value in fields.items()}
        row = (shared.digest, {}, packed_fields) if config.version > 3 else (shared.digest, fields)
        tables.put(build_key(Table.NODE_STATES, config.digest), row)
    if tables.read_value(key := build_key(Table.CONFIG, shared.digest)) is None:
        tables.put(key, shared)
