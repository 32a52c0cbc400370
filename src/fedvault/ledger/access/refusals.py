"""Why a key has no identity. A refused party cannot read the ledger, so the refusal names the cause."""

import re
from collections import Counter
from collections.abc import Callable, Iterable
from enum import StrEnum

from fedvault.errors import RefusedError
from fedvault.formats.config import Config
from fedvault.ledger.proposals.governance_changes import get_public_keys

# A validator gives this instead of a cause while a later block than its head may admit the key.
UNCONFIRMED_REFUSAL = "this validator may lack the latest blocks"
_EXIT_PATTERN = re.compile(r" by the proposal with digest ([0-9a-f]{64}), executed at ledger index ([0-9]+)")


class RefusalCause(StrEnum):
    SUSPENDED = "its owner is suspended"
    REMOVED = "its owner is removed"
    NO_ROLE = "its owner lacks the role"
    UNKNOWN_KEY = "it is replaced or not on the ledger"


class ExitRefusalError(RefusedError):
    """The validators' refusal of a key whose owner a proposal has suspended or removed."""

    proposal_digest = b""
    executed_index = 0


def is_key_refusal(error: Exception) -> bool:
    """Return whether a validator has refused the connection's key, and not the request."""
    return any(cause in str(error) for cause in (UNCONFIRMED_REFUSAL, *RefusalCause))


def describe_exit(ledger_index: int, proposal_digest: bytes) -> str:
    return f" by the proposal with digest {proposal_digest.hex()}, executed at ledger index {ledger_index}"


def find_agreed_exit(messages: Iterable[str], fault_limit: int) -> tuple[bytes, int] | None:
    """Return the proposal digest and ledger index that over `fault_limit` validators' `messages` describe."""
    counts = Counter(match.groups() for match in map(_EXIT_PATTERN.search, messages) if match)
    agreed = (groups for groups, count in counts.items() if count > fault_limit)
    return next(((bytes.fromhex(digest), int(index)) for digest, index in agreed), None)


def explain_refusal(config: Config, public_key: bytes, read_exit_description: Callable[[str], str]) -> str:
    """`read_exit_description` returns the result of `describe_exit` for the name of an organization."""
    causes = {"suspended": RefusalCause.SUSPENDED, "removed": RefusalCause.REMOVED}
    for organization in config.key_owners:
        if public_key in get_public_keys(organization).values():
            if cause := causes.get(organization.state):
                return cause + read_exit_description(organization.name)
            return RefusalCause.NO_ROLE
    return RefusalCause.UNKNOWN_KEY
