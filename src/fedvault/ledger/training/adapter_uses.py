"""Each member's latest use of each fingerprint, which the rules against replays read.

A masked update has a row under its own fingerprint, and one under its `adapter_fingerprint`. Nobody can
verify the latter, so no rule applies a masked update's rows to another member.
"""

from msgspec.structs import replace

from fedvault.errors import RefusedError
from fedvault.formats.encoding import ZERO_DIGEST
from fedvault.formats.state import FingerprintEntry
from fedvault.formats.statements import Statement
from fedvault.ledger.tables import Table, Tables, build_key

# A client sends a validator the fingerprint of an adapter that it masks only if the member has this row.
ANY_PLAINTEXT_UPDATE = ZERO_DIGEST


def find_use(tables: Tables, member: str, fingerprint: bytes) -> FingerprintEntry | None:
    return tables.get(build_key(Table.FINGERPRINT, fingerprint, member), FingerprintEntry)


def find_adapter_fingerprint(tables: Tables, member: str, fingerprint: bytes) -> bytes:
    """Return the `adapter_fingerprint` of the member's certified update with `fingerprint`."""
    return tables.get(build_key(Table.ADAPTER, fingerprint, member), bytes) or fingerprint


def put_use(tables: Tables, statement: Statement) -> FingerprintEntry:
    """Record and return the use that `statement` makes of its adapter."""
    member, adapter_fingerprint = statement.member, statement.adapter_fingerprint
    if statement.masking:
        # Masks differ in each round, so a correct sender repeats no masked payload.
        if earlier := find_use(tables, member, statement.fingerprint):
            raise RefusedError(
                f"update {statement.fingerprint.hex()} is a replay: {member!r} submitted it in round "
                f"{earlier.round_id}",
                "replay",
            )
        tables.put(build_key(Table.ADAPTER, statement.fingerprint, member), adapter_fingerprint)
    use = FingerprintEntry(statement.round_id, statement.parent, is_revoked=False)
    for fingerprint in (statement.fingerprint, adapter_fingerprint):
        tables.put(build_key(Table.FINGERPRINT, fingerprint, member), use)
    return use


def mark_plaintext_sender(tables: Tables, statement: Statement) -> None:
    if find_use(tables, statement.member, ANY_PLAINTEXT_UPDATE) is None:
        use = FingerprintEntry(statement.round_id, statement.parent, is_revoked=False)
        tables.put(build_key(Table.FINGERPRINT, ANY_PLAINTEXT_UPDATE, statement.member), use)


def mark_use(tables: Tables, member: str, fingerprint: bytes, **flags: bool) -> FingerprintEntry | None:
    """Set `flags` for the member's certified update with `fingerprint`, and return its adapter's row."""
    use = None
    for item in dict.fromkeys((fingerprint, find_adapter_fingerprint(tables, member, fingerprint))):
        if use := find_use(tables, member, item):
            tables.put(build_key(Table.FINGERPRINT, item, member), use := replace(use, **flags))
    return use
