"""The checks before a home signs with its submit key."""

from fedvault.client.session import Session
from fedvault.errors import RefusedError
from fedvault.formats.signatures import SigningKey
from fedvault.ledger.heads import Head


def check_member_home(session: Session) -> None:
    if session.home.identity.kind != "member":
        raise RefusedError(
            f"{session.home.name!r} is an auditor, and only a member signs updates and metrics"
        )


def load_submit_key(session: Session, head: Head) -> SigningKey:
    public_key = head.config.get_trainer(session.home.name).submit_key
    key = session.home.load_signing_key("submit", public_key)
    if key.public_key != public_key:
        raise RefusedError(f"the submit key in {session.home.directory} is disabled or has been replaced")
    return key
