"""Rules for group keys: how a generation takes effect, and how it reaches a later reader."""

from msgspec.structs import replace

from fedvault.errors import InvalidInputError, RefusedError
from fedvault.formats.config import (
    GROUP_KEY_VERSION,
    ROUND_KEYS_BYTES,
    Config,
    GroupKey,
    KeyId,
    WrappedSecret,
)
from fedvault.formats.encoding import Tag, compute_digest
from fedvault.formats.key_records import KeyGenerationRecord, SecretSharesRecord
from fedvault.formats.records import compute_record_digest
from fedvault.formats.round_ids import build_round_id
from fedvault.ledger.access.authorization import check_aggregator_signatures, check_unfinished
from fedvault.ledger.access.readers import (
    list_proposer_keys,
    list_reader_keys,
    list_readers,
    list_recipients_by_round,
)
from fedvault.ledger.budgets import SHARE_BYTES, measure_record
from fedvault.ledger.proposals.auditor_access import list_auditor_access, select_approved_auditors
from fedvault.ledger.tables import Table, Tables, build_key
from fedvault.ledger.transition import Transition

# Any member can add invalid secrets to a generation. Further rows keep each reply, and each write, small.
MAX_ROW_SECRETS = 2048


def build_group_key_row(key_id: KeyId, row_index: int = 0) -> bytes:
    suffix = f"/{row_index}" if row_index else ""
    return build_key(Table.GROUP_KEY, key_id.generation, f"{key_id.group}/{key_id.task}{suffix}")


def put_group_keys(tables: Tables, *keys: GroupKey) -> None:
    for key in keys:
        tables.put(build_group_key_row(key.key_id), key)


def _list_recipients(transition: Transition, key_id: KeyId) -> dict[int | None, set[bytes]]:
    """Return `list_recipients_by_round` for a generation of any task, also of a finished one."""
    task = key_id.task
    state, config = transition.get_task(task)
    if config.version < 3:
        check_unfinished(state.round)
    if state.is_finished:
        config = select_approved_auditors(config, list_auditor_access(transition, task))
    parent = state.round.parent
    parent_config = parent and transition.find_round_config(build_round_id(task, parent.round_number))
    is_parent_key = bool(parent_config and parent_config.get_group_key("models").key_id == key_id)
    round_config = transition.round_configs.get(task, config)
    return list_recipients_by_round(config, round_config, state.round.number, key_id, is_parent_key)


def _append_secrets(transition: Transition, key_id: KeyId, wrapped_secrets: list[WrappedSecret]) -> None:
    tables, counter_key = transition.tables, build_key(Table.SHARE, compute_digest(Tag.SECRET_SHARES, key_id))
    row_index = tables.get(counter_key, int) or 0
    if (key := tables.get(build_group_key_row(key_id, row_index), GroupKey)) is None:
        raise RefusedError(f"task {key_id.task!r} has no {_describe_generation(key_id)}", "not_found")
    if not set(key.wrapped_secrets).isdisjoint(wrapped_secrets):
        raise RefusedError(f"a recipient already has {_describe_generation(key_id)}", "replay")
    if transition.config.version > 2 and len(key.wrapped_secrets) >= MAX_ROW_SECRETS:
        row_index, key = row_index + 1, replace(key, wrapped_secrets=(), round_keys=b"")
        tables.put(counter_key, row_index)
    extended = replace(key, wrapped_secrets=(*key.wrapped_secrets, *wrapped_secrets))
    tables.put(build_group_key_row(key_id, row_index), extended)


def _describe_generation(key_id: KeyId) -> str:
    return f"generation {key_id.generation} of the {key_id.group} key"


def check_next_generation(config: Config, key: GroupKey) -> None:
    """Check that `key` is due after `config`, and is wrapped to exactly the group's readers."""
    current = config.get_group_key(key.group)
    if key.needs_rotation or key.version != GROUP_KEY_VERSION:
        raise InvalidInputError(
            f"a new generation must have version {GROUP_KEY_VERSION}, and need no rotation"
        )
    if len(key.round_keys) != (expected := ROUND_KEYS_BYTES if key.group == "updates" else 0):
        raise InvalidInputError(f"round_keys has {len(key.round_keys)} bytes, expected {expected}")
    if not current.needs_rotation or key.key_id != replace(current.key_id, generation=current.generation + 1):
        raise RefusedError(f"generation {key.generation} of the {key.group} key is not due", "replay")
    if [item.reader_key for item in key.wrapped_secrets] != list_reader_keys(config, key.group):
        raise RefusedError(f"the new {key.group} key is not wrapped to exactly its readers", "replay")


def build_confirmation(config: Config, key: GroupKey) -> tuple[GroupKey, list[str], list[bytes]]:
    """Return what aggregators sign. It is void once a reader, or the key that proposed it, has left."""
    return key, [reader.name for reader in list_readers(config, key.group)], list_proposer_keys(config)


def apply_key_generation(transition: Transition, record: KeyGenerationRecord) -> None:
    """The generation applies from the next round, or at once if the current round awaits it."""
    transition.select_task(record.key.task)
    key, config, round_config = record.key, transition.config, transition.round_config
    transition.claim_unique(0, f"key_generation/{compute_record_digest(record).hex()}")
    check_next_generation(config, key)
    if transition.verify_signatures:
        check_aggregator_signatures(
            transition.genesis, config, Tag.KEY_GENERATION, build_confirmation(config, key), record.signatures
        )
    put_group_keys(transition.tables, key)
    transition.put_config(config.replace_group_key(config.get_group_key(key.group), key))
    if (round_key := round_config.get_group_key(key.group)).needs_rotation:
        transition.put_round_config(round_config.replace_group_key(round_key, key))


def apply_secret_shares(transition: Transition, record: SecretSharesRecord) -> None:
    """The ledger cannot check a ciphertext. It keeps every signer's, so an invalid one displaces none."""
    roles = ("aggregator", "auditor", "member")
    signer = transition.authenticate(
        record.signer_key, roles, Tag.SECRET_SHARES, record.shares, record.signature
    )
    if not transition.has_history:
        return
    transition.claim_unique(0, f"secret_shares/{compute_record_digest(record).hex()}")
    SHARE_BYTES.charge(transition, signer.name, measure_record(record))
    additions: dict[KeyId, list[WrappedSecret]] = {}
    for share in record.shares:
        additions.setdefault(share.key_id, []).append(share.wrapped)
    for key_id, wrapped_secrets in additions.items():
        recipients = _list_recipients(transition, key_id)
        _append_secrets(transition, key_id, wrapped_secrets)
        for item in wrapped_secrets:
            slot_id = key_id, item.round_number, item.reader_key, signer.name
            slot = build_key(Table.SHARE, compute_digest(Tag.SECRET_SHARES, slot_id))
            if item.reader_key not in recipients.get(item.round_number, ()) or transition.tables.read_value(
                slot
            ):
                raise RefusedError(
                    f"a recipient may not have {_describe_generation(key_id)}, or has it from {signer.name}",
                    "replay",
                )
            transition.tables.put(slot, transition.ledger_index)
