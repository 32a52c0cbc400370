"""The values under which the ledger knows a member's adapter (journal/2625).

An adapter's own fingerprint would confirm a guess of it. So a masked statement, and each query for it, has a
tag: a hash of that fingerprint under a secret of the member.
"""

from collections.abc import Iterable

from fedvault.client.session import Session
from fedvault.client.task_selection import has_other_tasks
from fedvault.formats.requests import FingerprintQuery
from fedvault.formats.state import FingerprintEntry
from fedvault.formats.statements import Statement
from fedvault.home.directory import Home
from fedvault.ledger.heads import Head
from fedvault.ledger.training.adapter_uses import ANY_PLAINTEXT_UPDATE


def list_adapter_tags(home: Home, fingerprint: bytes) -> list[bytes]:
    """Return the tag under each secret. A new statement has the first, which outlasts key rotations."""
    from fedvault.masking.seeds import derive_adapter_tag

    return [derive_adapter_tag(secret, fingerprint) for secret in home.load_secrets("decryption")]


def has_adapter(home: Home, statement: Statement, fingerprint: bytes) -> bool:
    """Return whether the member's `statement` is one of the adapter with `fingerprint`."""
    expected = list_adapter_tags(home, fingerprint) if statement.masking else [fingerprint]
    return statement.adapter_fingerprint in expected


async def _has_plaintext_update(session: Session, head: Head) -> bool:
    """A masked task never becomes plaintext. The rounds of earlier versions have no marker."""
    if not session.genesis.config.is_masked:
        return True
    if not await has_other_tasks(session, head):
        return False
    query = FingerprintQuery(session.home.name, ANY_PLAINTEXT_UPDATE)
    return await session.ledger.run_query(query, FingerprintEntry | None, head) is not None


async def list_ledger_keys(session: Session, head: Head, fingerprints: Iterable[bytes]) -> list[bytes]:
    """Return the values under which the member may have certified an adapter with these fingerprints.

    The first is the one that a statement of the round at `head` has.
    """
    own, is_masked = list(fingerprints), head.round_config.is_masked
    if not own or not (is_masked or await has_other_tasks(session, head)):
        return own
    tags = list_adapter_tags(session.home, own[0])
    if not is_masked:
        return own + tags
    return tags + own if await _has_plaintext_update(session, head) else tags
