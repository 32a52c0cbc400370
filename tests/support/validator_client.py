"""A minimal client of real validators, for tests and benchmarks without storage nodes."""

import asyncio

from fedvault.errors import UnavailableError
from fedvault.formats import requests
from fedvault.formats.blocks import BlockBatch, RecordProof
from fedvault.ledger.chain import Ledger
from fedvault.network.pool import ConnectionPool
from tests.support.consortium import get_key
from tests.support.memory_store import MemoryStore


class ValidatorClient:
    """A client that submits records to the validators of `consortium`.

    `ledger` is its verified copy of the chain.
    """

    def __init__(self, consortium):
        self.consortium = consortium
        self.endpoints = [member.validator for member in consortium.genesis.config.members]
        self.pool = ConnectionPool(get_key("auditor-0", "client"))
        self.ledger = Ledger(consortium.genesis, MemoryStore())

    async def call(self, index, request, reply_type):
        return await self.pool.call(self.endpoints[index], request, reply_type, timeout=120)

    async def get_status(self, index):
        return await self.call(index, requests.GetStatus(), requests.Status)

    async def read_state(self, index):
        """Return None if the validator does not answer."""
        try:
            return (await self.get_status(index)).state
        except UnavailableError:
            return None

    async def is_ready(self, index):
        return await self.read_state(index) == "ready"

    async def wait_until_listening(self, *indexes):
        for index in indexes:
            while await self.read_state(index) is None:
                await asyncio.sleep(0.02)

    async def wait_until_ready(self, *indexes):
        for index in indexes:
            while not await self.is_ready(index):
                await asyncio.sleep(0.02)

    async def fetch_blocks(self, index, wait_ms=0):
        request = requests.GetBlocks(self.ledger.head.header.height + 1, self.ledger.verifier.epoch, wait_ms)
        if batch := await self.call(index, request, BlockBatch | None):
            self.ledger.apply_batch(batch)

    async def request_commit(self, index, record):
        """Return the proof, unverified."""
        request = requests.SubmitRecord(record, self.ledger.verifier.epoch, self.ledger.head.header.height)
        return await self.call(index, request, RecordProof)

    async def submit_record(self, index, record):
        proof = await self.request_commit(index, record)
        await self.fetch_blocks(index)
        assert proof.record in self.ledger.read_block(proof.header.height).records
        return proof

    async def end_round(self, index):
        for record in self.consortium.create_ending_records(self.ledger.head):
            await self.submit_record(index, record)

    async def wait_for_close(self, index):
        while self.ledger.head.state.round.phase == "open":
            await self.fetch_blocks(index, 1000)
