"""Why a key has no identity. A refused party cannot read the ledger, so the refusal names the cause."""

from enum import StrEnum

from fedvault.formats.config import Config
from fedvault.ledger.governance_changes import get_public_keys


class RefusalCause(StrEnum):
    SUSPENDED = "its owner is suspended"
    REMOVED = "its owner is removed"
    NO_ROLE = "its owner lacks the role"
    UNKNOWN_KEY = "it is replaced or not on the ledger"


def explain_refusal(config: Config, public_key: bytes) -> RefusalCause:
    causes = {"suspended": RefusalCause.SUSPENDED, "removed": RefusalCause.REMOVED}
    for organization in config.organizations:
        if public_key in get_public_keys(organization).values():
            return causes.get(organization.state, RefusalCause.NO_ROLE)
    return RefusalCause.UNKNOWN_KEY
