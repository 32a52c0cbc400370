"""When a server restarts under another key or address, and who may use its data directory."""

import asyncio
from types import SimpleNamespace

import pytest

from fedvault.errors import InvalidInputError
from fedvault.formats.config import Endpoint
from fedvault.formats.signatures import SigningKey
from fedvault.runtime.locks import lock_directory
from fedvault.runtime.tasks import start_tasks
from fedvault.services.lifecycle import ServerIdentity, ServiceOptions
from fedvault.services.serving import get_role, import_service
from tests.support.consortium import create_genesis
from tests.support.validator_homes import create_validator_home
from tests.unit.network.support import run_async

OLD_SEED, NEW_SEED = bytes(32), bytes([1]) * 32


def create_home(directory):
    return create_validator_home(directory, create_genesis(4), "member-00").home


class FakeService:
    """A service whose ledger is one endpoint."""

    def __init__(self, directory, seeds, listen_address=None):
        self.home = create_home(directory)
        self.home.save_secrets("validator", seeds)
        self.endpoint = Endpoint("old:1", SigningKey(OLD_SEED).public_key)
        options = ServiceOptions(self.home, "validator", directory, listen_address)
        self.identity = ServerIdentity(options, lambda: self.endpoint)

    async def commit_endpoint(self, address, seed):
        """Change the endpoint while the other tasks wait, and let them react."""
        await asyncio.sleep(0)
        self.endpoint = Endpoint(address, SigningKey(seed).public_key)
        self.identity.notify_commit()
        for _ in range(5):
            await asyncio.sleep(0)


@pytest.mark.parametrize(
    ("address", "seed", "listen_address", "is_catching_up", "expected_restart"),
    [
        ("old:1", OLD_SEED, None, False, False),
        ("new:1", OLD_SEED, None, False, True),
        ("new:1", OLD_SEED, "fixed:1", False, False),
        ("old:1", NEW_SEED, "fixed:1", False, True),
        ("old:1", NEW_SEED, None, True, True),
    ],
    ids=["unchanged", "address", "overridden_address", "key", "key_during_catch_up"],
)
@run_async
async def test_restart_condition(tmp_path, address, seed, listen_address, is_catching_up, expected_restart):
    service = FakeService(tmp_path, [OLD_SEED, NEW_SEED], listen_address)
    async with start_tasks(service.identity.wait_for_replacement(lambda: is_catching_up)) as (restart,):
        await service.commit_endpoint(address, seed)
        assert restart.done() == expected_restart


@run_async
async def test_new_address_waits_for_the_end_of_catch_up(tmp_path):
    service, ledger = FakeService(tmp_path, [OLD_SEED]), SimpleNamespace(is_catching_up=True)
    async with start_tasks(service.identity.wait_for_replacement(lambda: ledger.is_catching_up)) as (
        restart,
    ):
        await service.commit_endpoint("new:1", OLD_SEED)
        assert not restart.done()
        ledger.is_catching_up = False
        await service.commit_endpoint("new:1", OLD_SEED)
        assert restart.done()


@run_async
async def test_missing_key_is_adopted_when_the_key_file_gains_it(tmp_path, caplog):
    service = FakeService(tmp_path, [OLD_SEED])
    waits = service.identity.wait_for_endpoint_change(), service.identity.wait_for_replacement()
    async with start_tasks(*waits) as (change, restart):
        await service.commit_endpoint("old:1", NEW_SEED)
        assert (change.done(), restart.done()) == (True, False)
        assert caplog.text.count(f"lacks public_key={SigningKey(NEW_SEED).public_key.hex()}") == 1
        service.home.save_secrets("validator", [OLD_SEED, NEW_SEED])
        await restart


@pytest.mark.parametrize("key_name", ["storage-0", "aggregator"])
@run_async
async def test_service_refuses_a_locked_directory(tmp_path, key_name):
    with lock_directory(tmp_path), pytest.raises(InvalidInputError, match="a running server"):
        await import_service(get_role(key_name))(ServiceOptions(create_home(tmp_path), key_name, tmp_path))
