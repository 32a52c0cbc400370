"""The keys with which a home signs and encrypts an update. The ledger says which are in force."""

from fedvault.client.session import Session
from fedvault.errors import RefusedError
from fedvault.formats.signatures import SigningKey
from fedvault.home.directory import Home, derive_public_key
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


def find_decryption_secret(home: Home, public_key: bytes, description: str) -> bytes:
    for secret in home.load_secrets("decryption"):
        if derive_public_key("decryption", secret) == public_key:
            return secret
    raise RefusedError(
        f"{home.get_key_path('decryption')} lacks the decryption key {description}, {public_key.hex()}"
    )


def load_decryption_secret(session: Session, head: Head) -> bytes:
    """Return the secret from which the member's new content keys derive. A replaced one may be stolen."""
    public_key = head.config.get_trainer(session.home.name).decryption_key
    return find_decryption_secret(session.home, public_key, "in force")
