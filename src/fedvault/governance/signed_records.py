"""What a member's submit key has signed, for the response to its theft."""

from collections.abc import Iterator
from dataclasses import dataclass
from typing import Literal

from fedvault.client.ledger_reads import get_round_state
from fedvault.client.session import Session
from fedvault.disk.signing_log import read_reserved_fingerprint
from fedvault.formats.records import Record, get_record_subject
from fedvault.formats.round_records import EvidenceRecord, RevocationRecord, UpdateRecord

Kind = Literal["update", "conflicting_update", "revocation"]


@dataclass(frozen=True)
class SignedItem:
    """`is_from_home` tells whether this home signed the update; a home does not log its revocations."""

    kind: Kind
    round: int
    fingerprint: str
    ledger_index: int
    is_from_home: bool | None


def _list_fingerprints(record: Record) -> Iterator[tuple[Kind, bytes]]:
    match record:
        case UpdateRecord():
            yield "update", record.signed.statement.fingerprint
        case EvidenceRecord():
            yield "conflicting_update", record.first.statement.fingerprint
            yield "conflicting_update", record.second.statement.fingerprint
        case RevocationRecord():
            yield "revocation", record.revocation.fingerprint


async def list_signed_items(session: Session, first_round: int) -> list[SignedItem]:
    """Return the member's statements and revocations that committed since `first_round` opened."""
    ledger, home, items = session.ledger, session.home, []
    head = await ledger.read_barrier()
    first_height = (await get_round_state(ledger, head, first_round)).open_height + 1
    async for block in ledger.iterate_blocks(first_height, head.header.height):
        for ledger_index, record in enumerate(block.records, block.header.first_index):
            round_number, member = get_record_subject(record)
            if member != home.name or round_number is None:
                continue
            for kind, fingerprint in _list_fingerprints(record):
                is_from_home = read_reserved_fingerprint(home, round_number) == fingerprint.hex()
                items.append(
                    SignedItem(
                        kind,
                        round_number,
                        fingerprint.hex(),
                        ledger_index,
                        None if kind == "revocation" else is_from_home,
                    )
                )
    return items
