"""An organization's home and keys, and the public file that it gives to the others."""

import os
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Literal

from fedvault.errors import InvalidInputError
from fedvault.formats.config import (
    MEMBER_ROLES,
    Aggregator,
    Auditor,
    Document,
    Endpoint,
    Inspector,
    Member,
    MemberRole,
    Organization,
    StorageNode,
)
from fedvault.formats.encoding import ZERO_DIGEST, Name, Signature, Tag
from fedvault.formats.signatures import is_signature_valid
from fedvault.home.addresses import check_server_address
from fedvault.home.directory import (
    IDENTITY_FILE_NAME,
    KEY_DIRECTORY_VARIABLE,
    Home,
    HomeIdentity,
    derive_public_key,
    read_json_file,
    write_json_file,
)
from fedvault.home.unused_validator_key import mark_validator_key_unused
from fedvault.ledger.config_rules import check_name, check_unique, list_endpoints
from fedvault.ledger.proposals.governance_changes import INSPECTOR_KEY_NAME, get_public_keys
from fedvault.runtime.files import populate_directory

PUBLIC_FILE_NAME = "public.json"
# The public file of the inspector that a member or an auditor runs.
INSPECTOR_FILE_NAME = "public-inspector.json"
MAX_REGION_LENGTH = 96


class PublicFile(Document, frozen=True):
    """The public keys and addresses that an organization publishes in order to join.

    Exactly one of the last three fields is set. The genesis replaces a weight, link rate and node ids.

    `proofs` maps the name of each signing key to that key's POSSESSION signature of the organization, so
    nobody can register a key that it does not hold, or change an address in transit.
    """

    version: Literal[1]
    proofs: dict[Name, Signature]
    member: Member | None = None
    auditor: Auditor | None = None
    inspector: Inspector | None = None


def list_signing_keys(organization: Organization) -> dict[str, bytes]:
    """Return the organization's Ed25519 public keys, by key name."""
    keys = get_public_keys(organization)
    return {name: key for name, key in keys.items() if key and not name.endswith("decryption")}


def list_decryption_keys(organization: Organization) -> dict[str, bytes]:
    """Return the organization's X25519 public keys, by key name."""
    keys = get_public_keys(organization)
    return {name: key for name, key in keys.items() if key and name.endswith("decryption")}


@contextmanager
def _stage_home(directory: Path, identity: HomeIdentity) -> Iterator[Home]:
    check_name(identity.name)
    if os.environ.get(KEY_DIRECTORY_VARIABLE):
        raise InvalidInputError(f"a new home keeps its keys in itself: unset {KEY_DIRECTORY_VARIABLE}")
    with populate_directory(directory, IDENTITY_FILE_NAME) as staged:
        write_json_file(staged / IDENTITY_FILE_NAME, identity)
        yield Home(staged)


def _create_key(home: Home, key_name: str, passphrase: bytes | None = None) -> bytes:
    return derive_public_key(key_name, home.create_secret(key_name, passphrase))


def get_public_file_name(organization: Organization) -> str:
    is_hosted = isinstance(organization, Inspector) and not organization.is_neutral
    return INSPECTOR_FILE_NAME if is_hosted else PUBLIC_FILE_NAME


def write_public_file(home: Home, organization: Organization) -> None:
    proofs = {
        key_name: home.load_signing_key(key_name).sign(Tag.POSSESSION, ZERO_DIGEST, organization)
        for key_name in list_signing_keys(organization)
    }
    if isinstance(organization, Member):
        public_file = PublicFile(1, proofs, member=organization)
    elif isinstance(organization, Auditor):
        public_file = PublicFile(1, proofs, auditor=organization)
    else:
        public_file = PublicFile(1, proofs, inspector=organization)
    write_json_file(home.directory / get_public_file_name(organization), public_file)


def _check_addresses(servers: Mapping[str, str | None]) -> None:
    """`servers` has one organization's addresses by process, and None for a server that it does not run."""
    addresses = {process: address for process, address in servers.items() if address is not None}
    for address in addresses.values():
        check_server_address(address)
    machines = [item for item in addresses.items() if item[0].startswith("aggregator")]
    check_unique("address", ((process, address.lower()) for process, address in machines))


def create_member_home(
    directory: Path,
    name: str,
    region: str,
    validator_address: str | None,
    aggregator_address: str | None,
    storage_addresses: Sequence[str],
    other_aggregator_addresses: Sequence[str] = (),
    roles: tuple[MemberRole, ...] = MEMBER_ROLES,
    passphrase: bytes | None = None,
) -> Member:
    """Create a home with new keys and its PUBLIC_FILE_NAME. `directory` must be absent or empty.

    A server without an address gets no keys. `passphrase` encrypts the admin key, and must be the one in use.
    """
    region = region.strip()
    if not (region.isprintable() and 0 < len(region) <= MAX_REGION_LENGTH):
        raise InvalidInputError(
            f"the region of {name} is {region!r}, expected 1 to {MAX_REGION_LENGTH} printable characters"
        )
    servers = {"validator": validator_address, "aggregator": aggregator_address}
    servers |= {f"storage-{index}": address for index, address in enumerate(storage_addresses)}
    servers |= {f"aggregator-{index}": address for index, address in enumerate(other_aggregator_addresses, 1)}
    _check_addresses(servers)
    with _stage_home(directory, HomeIdentity(1, name, "member")) as home:

        def create_endpoint(key_name: str, address: str) -> Endpoint:
            return Endpoint(address, _create_key(home, key_name))

        member = Member(
            name=name,
            region=region,
            weight=1,
            admin_key=_create_key(home, "admin", passphrase),
            submit_key=_create_key(home, "submit"),
            client_key=_create_key(home, "client"),
            decryption_key=_create_key(home, "decryption"),
            validator=create_endpoint("validator", validator_address) if validator_address else None,
            storage_nodes=tuple(
                StorageNode(index, f"{name}-storage-{index}", create_endpoint(f"storage-{index}", address))
                for index, address in enumerate(storage_addresses)
            ),
            aggregator=Aggregator(
                create_endpoint("aggregator", aggregator_address),
                _create_key(home, "aggregator-decryption"),
                tuple(other_aggregator_addresses),
            )
            if aggregator_address
            else None,
            roles=roles,
        )
        if member.validator:
            mark_validator_key_unused(home, member.validator.public_key)
        write_public_file(home, member)
    return member


def create_auditor_home(directory: Path, name: str, passphrase: bytes | None = None) -> Auditor:
    """Create a home with new keys and its PUBLIC_FILE_NAME. `directory` must be absent or empty."""
    with _stage_home(directory, HomeIdentity(1, name, "auditor")) as home:
        auditor = Auditor(
            name,
            admin_key=_create_key(home, "admin", passphrase),
            client_key=_create_key(home, "client"),
            decryption_key=_create_key(home, "decryption"),
        )
        write_public_file(home, auditor)
    return auditor


def create_inspector_home(
    directory: Path, name: str, address: str, passphrase: bytes | None = None
) -> Inspector:
    """Create a neutral inspector's home and its PUBLIC_FILE_NAME. `directory` must be absent or empty."""
    check_server_address(address)
    with _stage_home(directory, HomeIdentity(1, name, "inspector")) as home:
        inspector = Inspector(
            name,
            Endpoint(address, _create_key(home, INSPECTOR_KEY_NAME)),
            admin_key=_create_key(home, "admin", passphrase),
            client_key=_create_key(home, "client"),
        )
        write_public_file(home, inspector)
    return inspector


def find_member_port(home: Home) -> int | None:
    """Return the port that all servers in the public file of a member's `home` share, if there is one."""
    path = home.directory / PUBLIC_FILE_NAME
    owner = read_public_file(path) if path.exists() else None
    endpoints = list_endpoints(owner) if isinstance(owner, Member) else ()
    ports = {int(endpoint.address.rpartition(":")[2]) for _, endpoint in endpoints}
    return ports.pop() if len(ports) == 1 else None


def create_hosted_inspector(home: Home, address: str) -> Inspector:
    """Add an inspector's key and INSPECTOR_FILE_NAME to the home of a member or an auditor."""
    if home.identity.kind == "inspector":
        raise InvalidInputError(f"{home.directory} is already the home of the inspector {home.name}")
    check_server_address(address)
    if home.get_key_path(INSPECTOR_KEY_NAME).exists():
        public_key = home.list_public_keys(INSPECTOR_KEY_NAME)[-1]
    else:
        public_key = _create_key(home, INSPECTOR_KEY_NAME)
    inspector = Inspector(home.name, Endpoint(address, public_key))
    write_public_file(home, inspector)
    return inspector


def read_public_file(path: Path) -> Organization:
    """Return the organization. Raise InvalidInputError unless each of its signing keys has signed it."""
    public_file = read_json_file(path, PublicFile)
    entries = [item for item in (public_file.member, public_file.auditor, public_file.inspector) if item]
    if len(entries) != 1:
        raise InvalidInputError(f"{path}: expected exactly one of the keys member, auditor and inspector")
    organization = entries[0]
    if isinstance(organization, Member):
        node_names = [node.name for node in organization.storage_nodes]
        expected = [f"{organization.name}-storage-{index}" for index in range(len(node_names))]
        if node_names != expected:
            raise InvalidInputError(f"{path}: the storage nodes are named {node_names}, expected {expected}")
    for key_name, key in list_signing_keys(organization).items():
        proof = public_file.proofs.get(key_name, b"")
        if not is_signature_valid(key, Tag.POSSESSION, ZERO_DIGEST, organization, proof):
            raise InvalidInputError(
                f"{path}: the {key_name} key has not signed this file; ask its owner for an unmodified copy"
            )
    return organization
