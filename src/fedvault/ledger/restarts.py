"""The rule for restart records, and how a validator creates one.

From version 2, a record's nonce ends with a sequence number: the usage of its key's budget. The uncommitted
records of a validator's earlier starts, which anyone may have kept, could otherwise use up that budget.
"""

from fedvault.errors import RefusedError
from fedvault.formats.encoding import Tag
from fedvault.formats.round_records import LogLossRecord, RestartRecord
from fedvault.formats.signatures import SigningKey
from fedvault.ledger.budgets import RESTARTS
from fedvault.ledger.tables import Tables
from fedvault.ledger.transition import Transition

RANDOM_NONCE_BYTES = 24


def _build_account(member_name: str, public_key: bytes) -> str:
    return f"{member_name}-validator/{public_key.hex()}"


def _build_nonce(nonce: bytes, sequence: int) -> bytes:
    return nonce[:RANDOM_NONCE_BYTES] + sequence.to_bytes(8)


def get_restart_balance(tables: Tables, period: int, member_name: str, public_key: bytes) -> int:
    return RESTARTS.get_balance(tables, period, _build_account(member_name, public_key))


def has_restart_record(tables: Tables, member_name: str, public_key: bytes) -> bool:
    return RESTARTS.get_usage(tables, _build_account(member_name, public_key)) > 0


def create_restart_record(
    consortium_id: bytes, tables: Tables, member_name: str, key: SigningKey, nonce: bytes
) -> RestartRecord:
    """Return a record that is valid until another restart record of `key` commits."""
    nonce = _build_nonce(nonce, RESTARTS.get_usage(tables, _build_account(member_name, key.public_key)))
    return RestartRecord(member_name, nonce, key.sign(Tag.RESTART, consortium_id, nonce))


def convert_to_log_loss(
    consortium_id: bytes, key: SigningKey, record: RestartRecord, is_recovery: bool
) -> LogLossRecord:
    signature = key.sign(Tag.LOG_LOSS, consortium_id, (record.nonce, is_recovery))
    return LogLossRecord(record.member, record.nonce, signature, is_recovery)


def _claim_nonce(transition: Transition, record: RestartRecord, nonce: bytes) -> bytes:
    """Return the validator key that signed `record`."""
    if (endpoint := transition.config.validator_endpoints.get(record.member)) is None:
        raise RefusedError(f"{record.member!r} has no validator", "unauthorized")
    transition.check_signature([endpoint.public_key], *record.get_signed_value(), record.signature)
    transition.claim_unique(0, f"restart/{nonce.hex()}/{record.member}")
    return endpoint.public_key


def apply_unlimited_restart(transition: Transition, record: RestartRecord) -> None:
    _claim_nonce(transition, record, record.nonce)


def apply_restart(transition: Transition, record: RestartRecord) -> None:
    """The records of one start are duplicates, whatever their sequence numbers."""
    public_key = _claim_nonce(transition, record, _build_nonce(record.nonce, 0))
    account = _build_account(record.member, public_key)
    sequence = RESTARTS.get_usage(transition.tables, account)
    if transition.has_history and record.nonce != _build_nonce(record.nonce, sequence):
        raise RefusedError(f"the nonce does not end with the sequence number {sequence}", "replay")
    RESTARTS.charge(transition, account)
