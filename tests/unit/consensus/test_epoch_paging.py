"""Readers that lack more epoch proofs than one reply has, against real validator services."""

import asyncio
import shutil

import pytest
from msgspec.structs import replace

from fedvault.audit.bundle import MAX_PROOF_BYTES
from fedvault.formats import requests
from fedvault.formats.encoding import decode, encode
from fedvault.ledger import proofs, prover
from fedvault.ledger.budgets import KEY_ROTATIONS
from fedvault.network.pool import ConnectionPool
from fedvault.remote.head_cache import CachedHead
from fedvault.remote.ledger_client import MAX_CACHED_CONFIGS, LedgerClient
from tests.support.consortium import Consortium, get_key
from tests.support.governance import create_key_rotation
from tests.support.repair import create_state_record
from tests.support.validator_cluster import run_scenario


@pytest.fixture(autouse=True)
def use_one_proof_per_page(monkeypatch):
    monkeypatch.setattr(prover, "MAX_EPOCH_PAGE_BYTES", 1)


async def rotate_validator_keys(cluster, count):
    for index in range(count):
        name, head = f"member-{index:02}", cluster.ledger.head
        seeds = [get_key(name, key_name).seed for key_name in ("validator", "validator/0")]
        cluster.options[index].home.save_secrets("validator", seeds)
        await cluster.submit_record(
            (index + 1) % 4, create_key_rotation(cluster.consortium, head, name, "validator")
        )
        cluster.endpoints = [member.validator for member in cluster.ledger.head.config.members]
        await cluster.wait_until_ready(index)


def create_client(cluster, cache_path=None, pool=None):
    return LedgerClient(cluster.consortium.genesis, pool or cluster.pool, "auditor-0", cache_path)


@pytest.mark.parametrize("epoch_count", [3, 4], ids=["one_genesis_key", "no_genesis_key"])
def test_new_client_and_empty_validator_fetch_every_page(tmp_path, epoch_count):
    async def scenario(cluster):
        await rotate_validator_keys(cluster, epoch_count)
        reply = await cluster.call(0, requests.GetHead(0), requests.HeadProof)
        assert len(reply.anchor.epochs) == 1
        assert (await create_client(cluster).read_barrier()).state.epoch == epoch_count
        assert (await create_client(cluster).get_record(0)).ledger_index == 0
        await cluster.stop(1)
        shutil.rmtree(cluster.options[1].data_directory)
        cluster.start(1)
        await cluster.wait_until_ready(1)
        await cluster.stop(1)
        cluster.start(1)
        await cluster.wait_until_ready(1)
        assert (await cluster.get_status(1)).gauges["epoch"] == epoch_count

    run_scenario(tmp_path, scenario)


def test_only_an_unchanged_own_cache_skips_the_verification_of_epochs(tmp_path, monkeypatch):
    async def scenario(cluster):
        await rotate_validator_keys(cluster, 3)
        path = tmp_path / "cache" / "head"
        await create_client(cluster, path).read_barrier()
        while create_client(cluster, path).head.state.epoch < 3:
            await asyncio.sleep(0.01)
        epochs, verify = set(), proofs.verify_certificate
        monkeypatch.setattr(
            proofs,
            "verify_certificate",
            lambda *arguments: epochs.add(arguments[-1].epoch) or verify(*arguments),
        )
        assert create_client(cluster, path).head.state.epoch == 3
        assert epochs <= {3}
        other_pool = ConnectionPool(get_key("member-00", "client"))
        assert create_client(cluster, path, other_pool).head.state.epoch == 3
        assert epochs >= {0, 1, 2}
        cached = decode(path.read_bytes(), CachedHead)
        first, *others = cached.proof.anchor.epochs
        anchor = replace(cached.proof.anchor, epochs=(replace(first, next_validator_keys=()), *others))
        path.write_bytes(encode(replace(cached, proof=replace(cached.proof, anchor=anchor))))
        assert create_client(cluster, path).verifier.epoch == 0
        await other_pool.close()

    run_scenario(tmp_path, scenario)


def test_export_holds_the_epochs_that_one_member_can_start_in_2_million_rounds():
    consortium = Consortium(40)
    ledger = consortium.create_ledger()
    consortium.commit(ledger, create_key_rotation(consortium, ledger.head, "member-00", "validator"))
    epoch_count = KEY_ROTATIONS.capacity + 2_000_000 // KEY_ROTATIONS.refill_periods * KEY_ROTATIONS.refill
    assert epoch_count * len(encode(ledger.verifier.epoch_proofs[0])) < MAX_PROOF_BYTES


def test_client_evicts_the_least_recently_used_config(tmp_path):
    async def scenario(cluster):
        client, configs = create_client(cluster), []
        for index in range(MAX_CACHED_CONFIGS + 1):
            state = "active" if index % 2 else "draining"
            await cluster.submit_record(
                0, create_state_record(cluster.consortium, cluster.ledger.head, 0, state)
            )
            configs.append(await client.get_config(cluster.ledger.head.config.digest))
        assert await client.get_config(configs[-1].digest) is configs[-1]
        fetched = await client.get_config(configs[0].digest)
        assert fetched == configs[0]
        assert fetched is not configs[0]

    run_scenario(tmp_path, scenario)
