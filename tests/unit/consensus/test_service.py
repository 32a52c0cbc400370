"""Real validator services, with sockets, TLS and disks, as tasks of one event loop."""

import asyncio
import shutil
from unittest import mock

import pytest
from msgspec.structs import replace

from fedvault.consensus import restart
from fedvault.consensus.settings import ReplicaSettings
from fedvault.errors import InvalidInputError, RefusedError, UnavailableError
from fedvault.formats import requests
from fedvault.formats.blocks import Header, RecordProof
from fedvault.formats.governance import AddMember, SetState
from fedvault.formats.masking import MaskedRound
from fedvault.formats.round_records import EvidenceRecord
from fedvault.network.pool import ConnectionPool
from fedvault.services.validator.data_directory import DATABASE_NAME, write_recovery_request
from fedvault.services.validator.service import run_validator
from tests.support.consortium import create_member, get_key
from tests.support.governance import create_approved_proposal, create_key_rotation
from tests.support.validator_cluster import run_scenario
from tests.support.validator_homes import create_validator_home, reserve_address


@pytest.mark.parametrize("votes_through_leader", [False, True])
def test_rounds_continue_without_one_validator_and_after_a_full_restart(tmp_path, votes_through_leader):
    async def scenario(cluster):
        await cluster.run_round(0, 1, 2, 3)
        await cluster.stop(1)
        await cluster.run_round(0, 2, 3)
        await cluster.stop(0, 2, 3)
        cluster.start(1, 2, 3)
        await cluster.wait_until_ready(1, 2, 3)
        await cluster.run_round(1, 2, 3)
        assert (await cluster.call(1, requests.ReadBarrier(), Header)).height >= 9

    run_scenario(tmp_path, scenario, ReplicaSettings(votes_through_leader=votes_through_leader))


@pytest.mark.parametrize("privacy", ["plaintext", "masked"])
def test_conflict_is_refused_only_with_committed_evidence(tmp_path, privacy):
    async def scenario(cluster):
        updates = [cluster.consortium.create_update(cluster.ledger.head, "member-01", i) for i in (0, 1)]
        first = await cluster.submit_record(0, updates[0])
        assert (await cluster.submit_record(1, updates[0])).ledger_index == first.ledger_index
        with pytest.raises(RefusedError) as refusal:
            await cluster.submit_record(2, updates[1])
        assert refusal.value.code == "conflict"
        await cluster.fetch_blocks(2)
        records = [record for block in cluster.ledger.store.blocks for record in block.records]
        assert sum(isinstance(record, EvidenceRecord) for record in records) == 1

    run_scenario(tmp_path, scenario, privacy=privacy)


def test_inspector_reads_masked_rounds_and_submits_no_record(tmp_path):
    async def scenario(cluster):
        opened = cluster.ledger.head.state.masked_round
        await cluster.run_round(0, 1, 2, 3)
        head, pool = cluster.ledger.head, ConnectionPool(get_key("inspector-0", "inspector"))
        query = requests.RunQuery(requests.MaskedRoundQuery(1), head.state.record_count)
        update = requests.SubmitRecord(cluster.consortium.create_update(head, "member-00"), 0)
        try:
            answer = await pool.call(cluster.endpoints[0], query, MaskedRound | None, timeout=60)
            with pytest.raises(RefusedError, match="may submit no record"):
                await pool.call(cluster.endpoints[0], update, RecordProof, timeout=60)
        finally:
            await pool.close()
        assert answer == replace(opened, decided_norms=head.state.masked_round.baseline) != opened

    run_scenario(tmp_path, scenario, privacy="masked")


def overwrite_bytes(path, offset):
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(b"\xa5" * 64)


DAMAGE = {
    "empty": shutil.rmtree,
    "corrupt_log": lambda directory: overwrite_bytes(directory / "votes.log", 100),
    "corrupt_database": lambda directory: overwrite_bytes(directory / DATABASE_NAME, 0),
    "missing_database": lambda directory: (directory / DATABASE_NAME).unlink(),
}


@pytest.mark.parametrize("damage", DAMAGE)
def test_validator_with_a_damaged_disk_recovers_and_votes(tmp_path, damage):
    async def scenario(cluster):
        await cluster.run_round(0, 1, 2, 3)
        await cluster.stop(3)
        DAMAGE[damage](cluster.options[3].data_directory)
        cluster.start(3)
        await cluster.wait_until_ready(3)
        await cluster.stop(0)
        await cluster.run_round(3, 1, 2)

    run_scenario(tmp_path, scenario)


def test_two_lost_logs_of_four_halt_the_ledger_until_the_operators_order_recovery(tmp_path):
    async def scenario(cluster):
        await cluster.run_round(0, 1, 2, 3)
        await cluster.stop(2, 3)
        for index in (2, 3):
            shutil.rmtree(cluster.options[index].data_directory)
        cluster.start(2, 3)
        await cluster.wait_until_listening(2, 3)
        await asyncio.sleep(2)
        with pytest.raises(UnavailableError, match="recovering"):
            await cluster.call(2, requests.GetHead(0), requests.HeadProof)
        await cluster.stop(2)
        write_recovery_request(cluster.options[2].data_directory)
        cluster.start(2)
        await cluster.wait_until_ready(2, 3)
        assert not (cluster.options[2].data_directory / "recovery.json").exists()
        await cluster.run_round(0, 1, 2, 3)

    run_scenario(tmp_path, scenario)


def test_validator_with_a_log_reports_a_recovery_order_once(tmp_path):
    async def scenario(cluster):
        await cluster.run_round(0, 1, 2, 3)
        await cluster.stop(2)
        write_recovery_request(directory := cluster.options[2].data_directory)
        with mock.patch.object(restart, "convert_to_log_loss", wraps=restart.convert_to_log_loss) as convert:
            cluster.start(2)
            await cluster.wait_until_ready(2)
            await cluster.run_round(0, 1, 2, 3)
        assert {call.args[3] for call in convert.call_args_list} == {True}
        assert not (directory / "recovery.json").exists()

    run_scenario(tmp_path, scenario)


def test_second_process_cannot_use_a_data_directory(tmp_path):
    async def scenario(cluster):
        with pytest.raises(InvalidInputError, match="a running server"):
            await run_validator(cluster.options[0])
        await cluster.run_round(0)

    run_scenario(tmp_path, scenario)


def test_validators_join_and_leave(tmp_path):
    async def commit_changes(cluster, *changes):
        for record in create_approved_proposal(cluster.consortium, cluster.ledger.head, *changes):
            await cluster.submit_record(0, record)

    async def scenario(cluster):
        member = create_member(4)
        member = replace(member, validator=replace(member.validator, address=reserve_address(cluster.stack)))
        cluster.options.append(create_validator_home(tmp_path, cluster.consortium.genesis, member.name))
        cluster.endpoints.append(member.validator)
        cluster.start(4)
        await commit_changes(cluster, AddMember(member))
        await cluster.wait_until_ready(4)
        await commit_changes(cluster, SetState("member-03", "removed"))
        assert cluster.ledger.head.state.epoch == 2
        # The removed member has the open round's models key, and no aggregator runs to replace it.
        generation = cluster.consortium.create_key_generation(cluster.ledger.head, "models")
        await cluster.submit_record(0, generation)
        await cluster.stop(1)
        head = cluster.ledger.head
        proof = await cluster.submit_record(4, cluster.consortium.create_update(head, "member-00"))
        assert proof.header.epoch == 2
        assert head.config.validator_keys.index(member.validator.public_key) in (
            proof.anchor.commit.finalization.votes.signers
        )

    run_scenario(tmp_path, scenario)


def test_empty_validator_rejoins_after_every_validator_key_has_changed(tmp_path):
    async def scenario(cluster):
        for index, options in enumerate(cluster.options):
            home = options.home
            new_key = get_key(home.name, "validator/0")
            home.save_secrets("validator", [*home.load_secrets("validator"), new_key.seed])
            record = create_key_rotation(cluster.consortium, cluster.ledger.head, home.name, "validator")
            await cluster.submit_record((index + 1) % 4, record)
            cluster.endpoints[index] = cluster.ledger.head.config.members[index].validator
            await cluster.wait_until_ready(0, 1, 2, 3)
        await cluster.stop(3)
        shutil.rmtree(cluster.options[3].data_directory)
        cluster.start(3)
        await cluster.wait_until_ready(3)
        await cluster.stop(0)
        await cluster.run_round(3, 1, 2)
        assert cluster.ledger.head.state.epoch == 4

    run_scenario(tmp_path, scenario)
