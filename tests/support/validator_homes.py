"""Homes and data directories for the validators of a test Consortium, on free loopback ports."""

import socket
from contextlib import ExitStack

from msgspec.structs import replace

from fedvault.formats.genesis import GenesisFile
from fedvault.home.directory import GENESIS_FILE_NAME, IDENTITY_FILE_NAME, Home, HomeIdentity, write_json_file
from fedvault.home.unused_validator_key import mark_validator_key_unused
from fedvault.services.lifecycle import ServiceOptions
from fedvault.services.validator.first_log import initialize_validator
from tests.support.consortium import Consortium, get_key


def reserve_address(stack):
    """The port stays bound without listening, so nothing else takes it while its validator is stopped."""
    reservation = stack.enter_context(socket.socket())
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reservation.bind(("127.0.0.1", 0))
    return f"127.0.0.1:{reservation.getsockname()[1]}"


def create_validator_home(directory, genesis, name):
    home_directory = directory / name
    home_directory.mkdir(parents=True)
    write_json_file(home_directory / IDENTITY_FILE_NAME, HomeIdentity(1, name, "member"))
    write_json_file(home_directory / GENESIS_FILE_NAME, GenesisFile(genesis, {}))
    home = Home(home_directory)
    home.save_secrets("validator", [get_key(name, "validator").seed])
    options = ServiceOptions(home, "validator", home_directory / "data")
    mark_validator_key_unused(home, get_key(name, "validator").public_key)
    if name in genesis.config.validator_endpoints:
        initialize_validator(home, options.data_directory, genesis.consortium_id)
    return options


def create_validator_homes(stack: ExitStack, directory, member_count, code=None, **genesis_options):
    """Return the consortium and each validator's ServiceOptions."""
    consortium = Consortium(member_count, **genesis_options)
    config = consortium.genesis.config
    members = tuple(
        replace(member, validator=replace(member.validator, address=reserve_address(stack)))
        for member in config.members
    )
    storage = replace(config.storage, code=code, region_cap=code.parity_shards) if code else config.storage
    consortium.genesis = replace(consortium.genesis, config=replace(config, members=members, storage=storage))
    consortium.consortium_id = consortium.genesis.consortium_id
    return consortium, [create_validator_home(directory, consortium.genesis, item.name) for item in members]
