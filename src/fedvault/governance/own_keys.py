"""An organization's own keys: the secrets in its home, and the edits that it signs alone.

A new secret is durable in the home before the ledger hears of it, and no secret is ever deleted. Whenever a
rotation is interrupted, the home therefore still has the key that the ledger names.
"""

import fcntl
import os
import secrets
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from typing import NamedTuple

from fedvault.client.session import Session
from fedvault.errors import InvalidInputError, RefusedError
from fedvault.formats import governance as formats
from fedvault.formats.config import Aggregator, Config, Endpoint, Member
from fedvault.formats.encoding import Tag, decode_typed, encode
from fedvault.formats.signatures import SigningKey
from fedvault.home.addresses import check_server_address
from fedvault.home.directory import Home, derive_public_key
from fedvault.home.key_files import find_passphrase
from fedvault.home.unused_validator_key import mark_validator_key_unused
from fedvault.ledger.config_rules import check_name
from fedvault.ledger.proposals.governance import DISABLE_SUBMIT_KEY
from fedvault.ledger.proposals.governance_changes import (
    AGGREGATOR_DECRYPTION_KEY_NAME,
    INSPECTOR_KEY_NAME,
    MONITOR_KEY_NAME,
    Organization,
    get_endpoints,
    get_organization,
    map_registered_keys,
)
from fedvault.ledger.proposals.governance_checks import prove_possession
from fedvault.shards.keys import KEY_BYTES


@dataclass(frozen=True)
class KeyStatus:
    """One of an organization's keys, as `keys list` shows it.

    `public_key` is the ledger's, in hex, or None while the key is disabled.
    """

    name: str
    public_key: str | None
    is_in_home: bool


class NewKey(NamedTuple):
    """A public key that the ledger is to name. Only a signing key has a `proof` of possession."""

    public_key: bytes
    proof: bytes | None

    def to_hex(self) -> str:
        return (self.public_key + (self.proof or b"")).hex()

    @classmethod
    def from_hex(cls, text: str) -> "NewKey":
        if len(data := bytes.fromhex(text)) not in (32, 96):
            raise ValueError(f"a public key has 64 hex digits, or 192 with its proof, not {2 * len(data)}")
        return cls(data[:32], data[32:] or None)


def _has_secret(home: Home, key_name: str, public_key: bytes | None) -> bool:
    return home.get_key_path(key_name).exists() and public_key in home.list_public_keys(key_name)


@contextmanager
def _lock_keys(home: Home, key_name: str) -> Iterator[None]:
    """The lock keeps concurrent commands from losing a secret."""
    try:
        descriptor = os.open(home.directory, os.O_RDONLY)
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX)
            yield
        finally:
            os.close(descriptor)
    except OSError as error:
        raise InvalidInputError(
            f"cannot write the key file {home.get_key_path(key_name)}: {error}"
        ) from error


@contextmanager
def _edit_secrets(home: Home, key_name: str) -> Iterator[list[bytes]]:
    """Save the changes to the yielded list. An encrypted file stays encrypted."""
    with _lock_keys(home, key_name):
        values = home.load_secrets(key_name) if home.get_key_path(key_name).exists() else []
        yield values
        home.save_secrets(key_name, values, find_passphrase() if home.is_key_encrypted(key_name) else None)


def set_admin_passphrase(home: Home, passphrase: bytes | None) -> None:
    """Encrypt the admin key with `passphrase`, or for None store it unencrypted."""
    with _lock_keys(home, "admin"):
        home.save_secrets("admin", home.load_secrets("admin"), passphrase)


def create_key(home: Home, key_name: str) -> NewKey:
    """Add a secret to the key's file, behind the current one, and return its public key."""
    check_name(key_name, "the key name")
    secret = secrets.token_bytes(KEY_BYTES)
    with _edit_secrets(home, key_name) as values:
        values.insert(-1, secret)
    is_decryption_key = key_name.endswith("decryption")
    proof = None if is_decryption_key else prove_possession(SigningKey(secret), home.name, key_name)
    return NewKey(derive_public_key(key_name, secret), proof)


def _promote_key(home: Home, key_name: str, public_key: bytes | None) -> None:
    if _has_secret(home, key_name, public_key):
        with _edit_secrets(home, key_name) as values:
            values.sort(key=lambda secret: derive_public_key(key_name, secret) == public_key)


def load_admin_key(home: Home, config: Config) -> SigningKey:
    """Raise RefusedError unless the home has the admin key that `config` names."""
    public_key = get_organization(config, home.name).admin_key or b""
    key = home.load_signing_key("admin", public_key)
    if key.public_key != public_key:
        raise RefusedError(f"{home.get_key_path('admin')} lacks the admin key in force, {public_key.hex()}")
    return key


async def _read_own_entry(session: Session) -> Organization:
    """Also check the admin key, so that a command that must fail creates no secret."""
    config = (await session.ledger.read_barrier()).config
    load_admin_key(session.home, config)
    return get_organization(config, session.home.name)


async def submit_edits(session: Session, entry: Organization, edits: Sequence[formats.Edit]) -> int:
    value = (entry.name, entry.sequence, decode_typed(encode(edits), formats.Edits))
    key = session.home.load_signing_key("admin", entry.admin_key)
    record = formats.EditRecord(*value, key.sign(Tag.EDIT, session.genesis.consortium_id, value))
    try:
        return (await session.ledger.submit_record(record)).ledger_index
    except RefusedError as error:
        if error.code != "replay" or (latest := await _read_own_entry(session)).sequence == entry.sequence:
            raise
    # Another change of this organization took the sequence number.
    return await submit_edits(session, latest, edits)


async def list_keys(session: Session) -> list[KeyStatus]:
    config, home = (await session.ledger.read_barrier()).config, session.home
    return [
        KeyStatus(name, None if key is None else key.hex(), _has_secret(home, name, key))
        for name, key in map_registered_keys(config, home.name).items()
    ]


async def rotate_keys(session: Session, public_keys: Mapping[str, NewKey | None]) -> int:
    """Replace the named keys in one record, and return its ledger index.

    For None, the new secret is created in this home. A public key comes from `create_key` on another machine.
    """
    home, entry = session.home, await _read_own_entry(session)
    known = map_registered_keys(session.ledger.head.config, home.name)
    for key_name, public_key in public_keys.items():
        if key_name not in (names := list(known | {MONITOR_KEY_NAME: None})):
            raise InvalidInputError(f"{home.name!r} has no key {key_name!r}, expected one of {names}")
        is_moved = (
            key_name == "admin" and public_key and not _has_secret(home, "admin", public_key.public_key)
        )
        if is_moved and not _has_secret(home, "client", entry.client_key):
            raise InvalidInputError(
                "this home has neither the new admin key nor the client key in force, so it could not "
                "confirm the rotation: copy the client key file into it, or omit --public-key"
            )
        if public_key is None and key_name != MONITOR_KEY_NAME and not home.get_key_path(key_name).exists():
            raise InvalidInputError(
                f"this home has no {key_name} key: run `fedvault keys create {key_name}` on the machine that "
                "uses the key, and pass its output as --public-key"
            )
    edits = [formats.SetKey(name, *(key or create_key(home, name))) for name, key in public_keys.items()]
    ledger_index = await submit_edits(session, entry, edits)
    for edit in edits:
        _promote_key(home, edit.key_name, edit.public_key)
    return ledger_index


async def disable_submit_key(session: Session) -> int | None:
    """Return the ledger index of the edit, or None if the key was already disabled."""
    entry = await _read_own_entry(session)
    if not isinstance(entry, Member):
        raise InvalidInputError(f"{entry.name!r} is no member, and only a member has a submit key")
    return None if entry.submit_key is None else await submit_edits(session, entry, DISABLE_SUBMIT_KEY)


async def set_address(session: Session, process: str, address: str) -> int:
    """`process` is that of a SetAddress, with or without the member's name as a prefix.

    "all" moves every server in one record, except lost nodes and an aggregator's further machines.
    """
    check_server_address(address)
    entry = await _read_own_entry(session)
    if process == "all":
        nodes = entry.storage_nodes if isinstance(entry, Member) else ()
        lost_names = {node.name for node in nodes if node.state == "lost"}
        names = [name for name in get_endpoints(entry) if f"{entry.name}-{name}" not in lost_names]
        if entry.name in session.ledger.head.config.active_inspectors:
            names = list(dict.fromkeys([*names, INSPECTOR_KEY_NAME]))
        if not names:
            raise InvalidInputError(f"{entry.name!r} has no server whose address it can change")
        return await submit_edits(session, entry, [formats.SetAddress(name, address) for name in names])
    if process not in get_endpoints(entry):
        process = process.removeprefix(f"{entry.name}-")
    return await submit_edits(session, entry, [formats.SetAddress(process, address)])


async def add_storage_node(
    session: Session, address: str, index: int | None = None, new_key: NewKey | None = None
) -> tuple[str, int]:
    """Return the new node's key name and the record's ledger index. `index` defaults to the next one."""
    check_server_address(address)
    entry = await _read_own_entry(session)
    if not isinstance(entry, Member):
        raise InvalidInputError(f"{entry.name!r} is no member, and only a member has storage nodes")
    entry.check_role("storage")
    index = len(entry.storage_nodes) if index is None else index
    key_name = f"storage-{index}"
    if key_name in get_endpoints(entry):
        raise InvalidInputError(f"the storage node {entry.name}-{key_name} already exists")
    public_key, proof = new_key or create_key(session.home, key_name)
    edit = formats.AddStorageNode(index, Endpoint(address, public_key), proof)
    ledger_index = await submit_edits(session, entry, [edit])
    _promote_key(session.home, key_name, public_key)
    return key_name, ledger_index


async def register_validator(session: Session, address: str) -> int:
    """Create the key of a validator for a member that joined without one."""
    check_server_address(address)
    entry = await _read_own_entry(session)
    if not isinstance(entry, Member) or entry.validator:
        raise InvalidInputError(f"{entry.name!r} is no member, or has already registered a validator")
    public_key, proof = create_key(session.home, "validator")
    edit = formats.RegisterValidator(Endpoint(address, public_key), proof)
    mark_validator_key_unused(session.home, public_key)
    ledger_index = await submit_edits(session, entry, [edit])
    _promote_key(session.home, "validator", public_key)
    return ledger_index


async def register_aggregator(session: Session, address: str) -> int:
    """Create the keys of an aggregator for a member that joined without one."""
    check_server_address(address)
    entry = await _read_own_entry(session)
    if not isinstance(entry, Member) or entry.aggregator:
        raise InvalidInputError(f"{entry.name!r} is no member, or has already registered an aggregator")
    keys = {name: create_key(session.home, name) for name in ("aggregator", AGGREGATOR_DECRYPTION_KEY_NAME)}
    public_key, proof = keys["aggregator"]
    aggregator = Aggregator(Endpoint(address, public_key), keys[AGGREGATOR_DECRYPTION_KEY_NAME].public_key)
    ledger_index = await submit_edits(session, entry, [formats.RegisterAggregator(aggregator, proof)])
    for key_name, key in keys.items():
        _promote_key(session.home, key_name, key.public_key)
    return ledger_index
