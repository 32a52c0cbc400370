"""Real validators of a consortium that has grown from 4 to 10, so that a quorum of founders is within f."""

import asyncio
import shutil

import pytest
from msgspec.structs import replace

from fedvault.errors import IntegrityError, InvalidInputError, RefusedError
from fedvault.formats import requests
from fedvault.formats.blocks import Header
from fedvault.formats.encoding import Tag
from fedvault.formats.governance import AddMember, SetParameters
from fedvault.home.unused_validator_key import mark_validator_key_used
from fedvault.ledger.access.refusals import UNCONFIRMED_REFUSAL, RefusalCause
from fedvault.network.pool import ConnectionPool
from fedvault.services.validator import epoch_offers
from fedvault.services.validator.data_directory import write_recovery_request
from fedvault.services.validator.service import run_validator
from tests.support.consortium import create_member, get_key
from tests.support.governance import create_approved_proposal, create_key_rotation
from tests.support.grown_consortium import (
    LATER,
    RESTORED,
    grow_consortium,
    restore_disks,
    wait_for_latest_epoch,
)
from tests.support.validator_cluster import run_scenario
from tests.support.validator_homes import create_validator_home, reserve_address


def test_founders_with_old_disks_do_not_resume_their_epoch(tmp_path, monkeypatch):
    async def scenario(cluster):
        await grow_consortium(cluster)
        await restore_disks(cluster, keeps_cache=True)
        cluster.start(*RESTORED)
        await cluster.wait_until_ready(*RESTORED)
        for index in RESTORED:
            header = await cluster.call(index, requests.ReadBarrier(), Header)
            assert header.epoch == 2 and header.height >= cluster.ledger.head.header.height

    monkeypatch.setattr(epoch_offers, "OFFER_INTERVAL_SECONDS", 3600)
    run_scenario(tmp_path, scenario)


def test_founder_without_any_proof_learns_the_epoch_and_an_address_from_keys_that_it_lacks(tmp_path):
    async def scenario(cluster):
        await grow_consortium(cluster)
        await cluster.stop(3)
        await restore_disks(cluster, keeps_cache=False)
        cluster.start(0)
        await cluster.wait_until_listening(0)
        while (await cluster.get_status(0)).gauges["epoch"] != 2:
            await asyncio.sleep(0.05)
        assert (await cluster.get_status(0)).height >= cluster.ledger.verifier.epoch_proofs[
            1
        ].commit.header.height

    run_scenario(tmp_path, scenario)


def test_founders_that_resumed_their_epoch_in_isolation_stop_at_the_proof_of_a_later_one(tmp_path):
    async def scenario(cluster):
        await grow_consortium(cluster)
        await cluster.stop(*LATER)
        await restore_disks(cluster, keeps_cache=False)
        old_height = 0
        for index in RESTORED:
            cluster.start(index)
            await cluster.wait_until_listening(index)
            old_height = max(old_height, (await cluster.get_status(index)).height)
            await cluster.stop(index)
        cluster.start(*RESTORED)
        await cluster.wait_until_ready(*RESTORED)
        for index in RESTORED:
            await cluster.call(index, requests.GetHead(0, old_height + 1, wait_ms=60_000), requests.HeadProof)
        tasks = [cluster.tasks.pop(index) for index in RESTORED]
        cluster.start(*LATER)
        for task in tasks:
            with pytest.raises(IntegrityError, match="is not the consortium's"):
                await task
        with pytest.raises(IntegrityError, match="is not the consortium's"):
            await run_validator(cluster.options[0])
        shutil.rmtree(cluster.options[0].data_directory)
        cluster.start(0)
        await wait_for_latest_epoch(cluster, 0)

    run_scenario(tmp_path, scenario)


def test_recovery_of_every_founder_adopts_the_chain_of_the_later_validators(tmp_path):
    async def scenario(cluster):
        await grow_consortium(cluster)
        await cluster.stop(*RESTORED, *LATER)
        for options in cluster.options[:4]:
            shutil.rmtree(options.data_directory)
            shutil.rmtree(options.bootstrap_path.parent)
            write_recovery_request(options.data_directory)
        # The offers take a second, in which the founders already have each other's replies.
        cluster.start(*RESTORED, *LATER)
        await cluster.wait_until_ready(*RESTORED)
        for index in RESTORED:
            assert (await cluster.get_status(index)).height >= cluster.ledger.head.header.height

    run_scenario(tmp_path, scenario)


def test_offer_key_reads_nothing_and_an_unproven_offer_changes_nothing(tmp_path):
    async def scenario(cluster):
        consortium, forged = cluster.consortium, cluster.consortium.create_ledger()
        consortium.commit(forged, create_key_rotation(consortium, forged.head, "member-01", "validator"))
        proof = replace(forged.verifier.epoch_proofs[0], next_validator_keys=(bytes(32),) * 4)
        key = epoch_offers.derive_offer_key(consortium.consortium_id)
        signature = key.sign(Tag.VALIDATOR_ADDRESS, consortium.consortium_id, cluster.endpoints[1].address)
        offer, pool = epoch_offers.OfferEpochs((proof,), cluster.endpoints[1], signature), ConnectionPool(key)
        try:
            await pool.call(cluster.endpoints[0], offer, int)
            await cluster.run_round(0)
            assert await pool.call(cluster.endpoints[0], offer, int) == 0
            for request in (requests.GetStatus(), requests.GetHead(0), requests.GetBlocks(1, 0)):
                with pytest.raises(RefusedError, match="may only offer"):
                    await pool.call(cluster.endpoints[0], request, object)
        finally:
            await pool.close()

    run_scenario(tmp_path, scenario)


def test_only_a_validator_that_is_up_to_date_names_the_cause_of_a_refusal(tmp_path):
    async def read_refusal(cluster):
        pool = ConnectionPool(get_key("newcomer", "client"))
        try:
            with pytest.raises(RefusedError) as refusal:
                await pool.call(cluster.endpoints[0], requests.GetStatus(), requests.Status)
        finally:
            await pool.close()
        return str(refusal.value)

    async def scenario(cluster):
        while RefusalCause.UNKNOWN_KEY not in await read_refusal(cluster):
            await asyncio.sleep(0.05)
        await cluster.stop(0, 1, 2, 3)
        cluster.start(0)
        await cluster.wait_until_listening(0)
        assert UNCONFIRMED_REFUSAL in await read_refusal(cluster)

    run_scenario(tmp_path, scenario)


def test_newcomer_with_only_its_key_gets_its_vote_log_from_a_quorum(tmp_path):
    async def scenario(cluster):
        member = create_member(4)
        endpoint = replace(member.validator, address=reserve_address(cluster.stack))
        changes = SetParameters(governance_threshold=4), AddMember(replace(member, validator=endpoint))
        options = create_validator_home(tmp_path, cluster.consortium.genesis, member.name)
        mark_validator_key_used(options.home)
        cluster.options.append(options)
        cluster.endpoints.append(endpoint)
        cluster.start(4)
        for record in create_approved_proposal(cluster.consortium, cluster.ledger.head, *changes):
            await cluster.submit_record(0, record)
        await cluster.wait_until_ready(4)

        await cluster.stop(4)
        shutil.rmtree(options.data_directory)
        cluster.start(4)
        await cluster.wait_until_ready(4)
        assert not list(options.data_directory.glob("votes*.discarded"))

    run_scenario(tmp_path, scenario)


def test_validator_does_not_start_without_a_writable_cache_directory(tmp_path, monkeypatch):
    async def scenario(cluster):
        await cluster.stop(0)
        monkeypatch.setenv("CACHE_DIRECTORY", str(tmp_path / "unmounted" / "cache"))
        with pytest.raises(InvalidInputError, match="set CACHE_DIRECTORY"):
            await run_validator(cluster.options[0])

    run_scenario(tmp_path, scenario)
