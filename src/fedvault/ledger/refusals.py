"""Why a key has no identity. A refused party cannot read the ledger, so the refusal names the cause."""

from enum import StrEnum

from fedvault.formats.config import Config
from fedvault.ledger.governance_changes import get_public_keys

# A validator gives this instead of a cause while a later block than its head may admit the key.
UNCONFIRMED_REFUSAL = "this validator may lack the latest blocks"


class RefusalCause(StrEnum):
    SUSPENDED = "its owner is suspended"
    REMOVED = "its owner is removed"
    NO_ROLE = "its owner lacks the role"
    UNKNOWN_KEY = "it is replaced or not on the ledger"


def is_key_refusal(error: Exception) -> bool:
    """Return whether a validator has refused the connection's key, and not the request."""
    return any(cause in str(error) for cause in (UNCONFIRMED_REFUSAL, *RefusalCause))


def explain_refusal(config: Config, public_key: bytes) -> RefusalCause:
    causes = {"suspended": RefusalCause.SUSPENDED, "removed": RefusalCause.REMOVED}
    for organization in config.organizations:
        if public_key in get_public_keys(organization).values():
            return causes.get(organization.state, RefusalCause.NO_ROLE)
    return RefusalCause.UNKNOWN_KEY
