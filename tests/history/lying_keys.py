"""What a lying member sends with the keys of its home, beside its servers and its load."""

import asyncio
import random
from contextlib import asynccontextmanager

from msgspec.structs import replace

from fedvault.client import storage_admin
from fedvault.client.downloads.blob_reads import find_certified
from fedvault.formats import governance as formats
from fedvault.formats.aggregator_requests import ConfirmGroupKey
from fedvault.formats.blobs import MODEL_MEMBER
from fedvault.formats.config import WrappedSecret
from fedvault.formats.encoding import Tag
from fedvault.formats.key_records import KeyGenerationRecord, SecretShare, SecretSharesRecord
from fedvault.formats.round_records import AttestationEvidenceRecord, EvidenceRecord
from fedvault.formats.statements import MemberSignature
from fedvault.formats.storage_requests import BlobName, ReportNode, TimedVote
from fedvault.governance import own_keys, proposals
from fedvault.ledger.access.group_keys import build_confirmation
from fedvault.ledger.access.readers import list_reader_keys, list_readers
from fedvault.network.pool import ConnectionPool
from fedvault.shards.keys import build_group_key

LIE_TIMEOUT_SECONDS = 3.0
MEAN_INTERVAL_SECONDS = 0.7
POLL_SECONDS = 0.02
LIE_WEIGHTS = {
    "propose_generation": 6,
    "submit_withheld_generation": 3,
    "share_invalid_secret": 4,
    "rotate_key": 1,
    "copy_decryption_key": 1,
    "report_honest_node": 5,
    "forge_evidence": 2,
    "change_node_state": 2,
    "propose_suspension": 1,
}


async def _call_servers(pool, endpoints, request, response_type):
    """Return each server's reply or error."""
    calls = (pool.call(endpoint, request, response_type, timeout=1.0) for endpoint in endpoints)
    return await asyncio.gather(*calls, return_exceptions=True)


class LyingKeys:
    """A source of one member's false requests. `chosen_keys` are the public keys whose secrets it drew."""

    def __init__(self, client, writer, honest_members, seed):
        self.client, self.session, self.ledger = client, client.session, client.session.ledger
        self.name, self.writer, self.honest_members = client.home.name, writer, honest_members
        self.generator = random.Random(f"{seed}:{self.name}")
        self.chosen_keys, self.withheld_records = set(), []

    def run_lies(self, stop_event):
        while not stop_event.wait(self.generator.expovariate(1 / MEAN_INTERVAL_SECONDS)):
            self.send_lie(self.generator.choices(list(LIE_WEIGHTS), list(LIE_WEIGHTS.values()))[0])

    def send_lie(self, kind):
        async def send():
            return await getattr(self, f"_{kind}")(await self.ledger.read_barrier())

        self.writer.record_call(
            "lie",
            {"member": self.name, "kind": kind},
            lambda: self.client.run(send(), LIE_TIMEOUT_SECONDS),
            lambda value: value,
        )

    def _sign_value(self, key_name, tag, value):
        key = self.client.home.load_signing_key(key_name)
        return key.sign(tag, self.ledger.genesis.consortium_id, value)

    @asynccontextmanager
    async def _open_pool(self, key_name):
        pool = ConnectionPool(self.client.home.load_signing_key(key_name))
        try:
            yield pool
        finally:
            await pool.close()

    def _create_generation(self, config):
        """Honest aggregators rotate the last due group last. Half of the keys lock one reader out."""
        current = [key for key in config.group_keys if key.needs_rotation][-1].key_id
        key_id = replace(current, generation=current.generation + 1)
        key = build_group_key(self.generator.randbytes(32), key_id, list_reader_keys(config, key_id.group))
        self.chosen_keys.add(key.public_key)
        wrapped = list(key.wrapped_secrets)
        if self.generator.random() < 0.5:
            index = self.generator.randrange(len(wrapped))
            wrapped[index] = replace(wrapped[index], ciphertext=self.generator.randbytes(80))
        return replace(key, wrapped_secrets=tuple(wrapped))

    async def _propose_generation(self, head):
        """Race the next rotation, and submit or withhold the record."""
        async with self._open_pool("aggregator") as pool:
            await pool.connect_all(item.endpoint for item in head.config.active_aggregators.values())
            while not head.config.awaits_keys:
                head = await self.ledger.read_barrier()
                await asyncio.sleep(POLL_SECONDS * (not head.config.awaits_keys))
            config, key = head.config, self._create_generation(head.config)
            names = [name for name in config.aggregators if name != self.name]
            endpoints = [config.active_aggregators[name].endpoint for name in names]
            replies = await _call_servers(pool, endpoints, ConfirmGroupKey(key, head.header.height), bytes)
        signatures = dict(zip(names, replies, strict=True))
        value = build_confirmation(config, key)
        signatures[self.name] = self._sign_value("aggregator", Tag.KEY_GENERATION, value)
        signers = sorted(name for name, reply in signatures.items() if isinstance(reply, bytes))
        record = KeyGenerationRecord(key, tuple(MemberSignature(name, signatures[name]) for name in signers))
        if self.generator.random() < 0.3 and len(signers) >= config.aggregator_threshold:
            self.withheld_records.append(record)
            return "withheld"
        await self.ledger.submit_record(record)
        return "committed"

    async def _submit_withheld_generation(self, head):
        if self.withheld_records:
            await self.ledger.submit_record(self.withheld_records[-1])

    async def _share_invalid_secret(self, head):
        key = self.generator.choice(head.round_config.group_keys)
        reader_key = self.generator.choice(list_reader_keys(head.config, key.group))
        shares = (SecretShare(key.key_id, WrappedSecret(reader_key, self.generator.randbytes(80))),)
        signer_key = head.config.members_by_name[self.name].client_key
        signature = self._sign_value("client", Tag.SECRET_SHARES, shares)
        await self.ledger.submit_record(SecretSharesRecord(shares, signer_key, signature))

    async def _rotate_key(self, head):
        key_name = self.generator.choice(["decryption", "aggregator", "validator", "storage-0"])
        await own_keys.rotate_keys(self.session, {key_name: None})

    async def _copy_decryption_key(self, head):
        """Register an honest reader's key, then a new one. An accomplice's would be a disclosure."""
        key_name = self.generator.choice(["decryption", "aggregator-decryption"])
        honest_keys = [
            reader.key
            for reader in list_readers(head.config, "models")
            if reader.role == "auditor" or reader.name.removesuffix("-aggregator") in self.honest_members
        ]
        copied = own_keys.NewKey(self.generator.choice(honest_keys), None)
        for new_key in (copied, None):
            await own_keys.rotate_keys(self.session, {key_name: new_key})

    async def _report_honest_node(self, head):
        target = head.config.members_by_name[self.generator.choice(self.honest_members)]
        sender = self.generator.choice([MODEL_MEMBER, self.name, target.name])
        blob = BlobName(self.generator.randint(0, head.state.round.number), sender)
        request = ReportNode(self.generator.choice(target.storage_nodes).node_id, blob)
        endpoints = [member.validator for member in head.config.validators]
        async with self._open_pool("storage-0") as pool:
            await _call_servers(pool, endpoints, request, TimedVote | None)

    async def _forge_evidence(self, head):
        """Attach an honest party's signature from the previous round to a changed value."""
        target, number = self.generator.choice([MODEL_MEMBER, *self.honest_members]), head.state.round.number
        record = (await find_certified(self.ledger, number - 1, target)).proof.record
        if target == MODEL_MEMBER:
            manifest, attestations = record.attested.manifest, record.attested.attestations
            attestation = next(item for item in attestations if item.member in self.honest_members)
            forged = AttestationEvidenceRecord(replace(manifest, inputs=manifest.inputs[1:]), attestation)
        else:
            statement = replace(record.signed.statement, fingerprint=self.generator.randbytes(32))
            forged = EvidenceRecord(record.signed, replace(record.signed, statement=statement))
        await self.ledger.submit_record(forged)

    async def _change_node_state(self, head):
        node = self.generator.choice(head.config.members_by_name[self.name].storage_nodes)
        state = self.generator.choice(["draining", "lost"]) if node.state == "active" else "active"
        await storage_admin.set_node_state(self.session, node.name, state)

    async def _propose_suspension(self, head):
        change = formats.SetState(self.generator.choice(self.honest_members), "suspended")
        await proposals.submit_proposal(self.session, [change], "a false accusation", 3, accepts_risks=True)
