"""The submission of a member's update: one loop that executes the steps of `decide_next_step`."""

import asyncio
import math
from contextlib import suppress
from dataclasses import replace

from fedvault.client.disclosure import (
    check_earlier_use,
    check_near_copies,
    record_sketch,
    reserve_without_near_copy,
)
from fedvault.client.interrupted_updates import fetch_interrupted_update
from fedvault.client.kept_updates import UpdateKeeper
from fedvault.client.ledger_reads import get_round_state
from fedvault.client.masked_updates import PinnedRound
from fedvault.client.parents import (
    check_named_parents,
    check_reserved_parent,
    check_trained,
    find_round_of_parent,
)
from fedvault.client.reservations import RESERVATION_STAGE, reserve_at_validators
from fedvault.client.results import Certificate
from fedvault.client.saved_updates import confirm_saved
from fedvault.client.session import Session
from fedvault.client.signed_updates import SignedUpdate, encode_update
from fedvault.client.signing_keys import check_member_home, load_decryption_secret, load_submit_key
from fedvault.client.simultaneous_uploads import check_simultaneous_uploads
from fedvault.client.submission_steps import (
    Step,
    SubmissionState,
    Wait,
    decide_next_step,
    get_signing_context,
)
from fedvault.client.task_selection import check_task_named
from fedvault.client.updates import NewUpdate, Origin
from fedvault.errors import FedvaultError, IntegrityError, InvalidInputError, RefusedError, UnavailableError
from fedvault.formats.blobs import list_holders
from fedvault.formats.blocks import RecordProof
from fedvault.formats.config import Config
from fedvault.formats.requests import StoredUpload
from fedvault.formats.round_records import UpdateRecord
from fedvault.formats.state import UpdateEntry
from fedvault.home.signing_log import (
    Reservation,
    StoredUpdate,
    read_requested_fingerprint,
    read_reservation,
    record_request,
    release_round,
    replace_stored_update,
    reserve_round,
)
from fedvault.home.training_log import TrainingLog
from fedvault.ledger.heads import Head
from fedvault.remote.certification import UPLOAD_STAGE
from fedvault.remote.later_epochs import fetch_epoch_proofs
from fedvault.remote.ledger_client import LedgerClient
from fedvault.remote.node_probes import MAX_PROBE_INTERVAL_SECONDS, find_returning_nodes
from fedvault.remote.stored_shards import is_blob_lost
from fedvault.runtime.tasks import run_without_stage, set_stage, start_tasks, wait_at_most
from fedvault.shards.errors import InvalidBlobError

UPLOAD_RETRY_SECONDS = 0.5
# A node requests its early reinstatement within a probe interval. One that lies may never request it.
REINSTATEMENT_TIMEOUT_SECONDS = 2 * MAX_PROBE_INTERVAL_SECONDS
# Meanwhile, a disk may be freed or the round may close.
FULL_STORE_RETRY_SECONDS = 5.0


def _find_key_error(session: Session, head: Head) -> FedvaultError | None:
    try:
        load_submit_key(session, head)
        session.check_client_key()
        load_decryption_secret(session, head)
    except (RefusedError, InvalidInputError) as error:
        return error
    return None


def _may_use_stale_head(origin: Origin) -> bool:
    """Return whether the origin limits the round, so that one validator's head suffices to select it."""
    return origin.round_number is not None or origin.max_round is not None


class Submission:
    """One update for one round. `signed` is the result of the last SIGN step."""

    def __init__(self, session: Session, head: Head, update: NewUpdate, round_number: int) -> None:
        self.session, self.ledger, self.head, self.update = session, session.ledger, head, update
        self.round_id = session.ledger.get_round_id(round_number)
        self.state = SubmissionState(
            session.home.name, round_number, update.fingerprints, lacks_parent=not update.origin.parents
        )
        self.signed: SignedUpdate | None = None
        # A head that includes every commit before the call, if `head` need not.
        self._barrier_head: Head | None = None
        self._is_record_sent, self._keeper = False, UpdateKeeper(session)
        # Whether the ledger has certified the update before, and whether the home has begun an upload.
        self._is_repeated_update = self._is_repeated_upload = False
        # The loop time at which all waits for reinstatements end. The first wait sets it.
        self._reinstatement_deadline = math.inf

    async def run(self) -> Certificate:
        # A proof that arrives before the last check of `confirm_saved` keeps an ended epoch from saving.
        async with start_tasks(fetch_epoch_proofs(self.session.pool, self.head.config, self.ledger.verifier)):
            return await self._run_steps()

    async def _run_steps(self) -> Certificate:
        if read_reservation(self.session.home, self.round_id):
            # One validator's head may lack the certificate of an earlier call, and its revocation.
            await self._confirm_head()
        while True:
            state = replace(self.state, key_error=_find_key_error(self.session, self.head))
            match decide_next_step(self.head, state):
                case UpdateEntry(ledger_index=ledger_index):
                    return await self._confirm_saved(await self.ledger.get_record(ledger_index), self.head)
                case FedvaultError() as error:
                    raise error
                case Wait(stage):
                    await self._wait_for_block(stage)
                case Step.CONFIRM:
                    await self._confirm_head()
                case Step.SIGN:
                    if other := self.find_other_reservation():
                        await self._complete_other_update(other)
                        continue
                    if await self.submit_kept_update():
                        continue
                    await self.session.share_parent_key(self.head)
                    await asyncio.to_thread(record_sketch, self.session, self.update)
                    self.signed = await self.sign_update()
                    context = get_signing_context(self.head, state.member)
                    self.state = replace(state, signing_context=context, failure=None)
                case Step.CERTIFY:
                    if proof := await self._certify_update():
                        # Another copy of the home may have had it certified, and it may be revoked since.
                        head = self._barrier_head
                        is_earlier = head and proof.ledger_index < head.state.record_count
                        return await self._confirm_saved(proof, head if is_earlier else None)

    async def _confirm_saved(self, proof: RecordProof, head: Head | None) -> Certificate:
        encoded = self.signed.encoded if self.signed else None
        certificate = await confirm_saved(self.session, self.update, proof, encoded, head)
        if certificate.round_number == self.head.state.round.number:
            self._keeper.remove_kept_update()
        return certificate

    async def _wait_for_block(self, stage: str) -> None:
        set_stage(stage, "unavailable")
        self.head = await self.ledger.wait_for_head(self.head.header.height + 1)
        self.state = replace(self.state, is_confirmed=False, failure=None)

    async def _confirm_head(self) -> None:
        member, number, entry = self.state.member, self.state.round_number, None
        try:
            self.head = await self.ledger.read_barrier()
            if number <= self.head.state.round.number:
                entry = (await get_round_state(self.ledger, self.head, number)).find_update(member)
            if entry and entry.fingerprint not in self.state.fingerprints:
                # The entry of a masked update has the fingerprint of its masked payload.
                record = (await self.ledger.get_record(entry.ledger_index)).record
                assert isinstance(record, UpdateRecord)
                if record.signed.statement.adapter_fingerprint == self.update.fingerprint:
                    self.state = replace(self.state, fingerprints=(entry.fingerprint,))
        except RefusedError as error:
            if not self._is_record_sent:
                raise
            # A member that is suspended or removed after its record was sent cannot learn the outcome.
            raise UnavailableError(
                f"the update may have been certified, but the validators now refuse {member!r}: {error}"
            ) from error
        self.state = replace(self.state, is_confirmed=True, entry=entry)

    def find_other_reservation(self) -> Reservation | None:
        """A home that has reserved the round for an update can submit only that one."""
        reservation = read_reservation(self.session.home, self.round_id)
        return reservation if reservation and reservation.fingerprint != self.update.fingerprint else None

    async def _complete_other_update(self, other: Reservation) -> None:
        """Submit the reserved update, whose files may be gone, so that the round does not wait for it.

        Raise RefusedError, or return with a newer head if its holders are unavailable or have lost it.
        """
        subject = f"this home has already signed update {other.fingerprint.hex()} for round {self.round_id}"
        advice = "submit that adapter again, or wait for the next round"
        if other.stored:
            try:
                update = await fetch_interrupted_update(self.session, other.stored)
                await Submission(self.session, self.head, update, self.state.round_number).run()
                advice = "that update is now saved, so wait for the next round"
            except (RefusedError, InvalidBlobError) as error:
                advice = f"that update cannot be submitted either: {error}"
            except (UnavailableError, IntegrityError) as error:
                await self._confirm_head()
                blob, holders = other.stored.statement.blob, other.stored.holders
                if await is_blob_lost(self.session.pool, self.head.config, blob, holders):
                    # If a request for it was signed, a quorum has its reservation, and refuses this update.
                    release_round(self.session.home, self.round_id, other.fingerprint)
                set_stage(f"retrying: {subject}, and cannot complete it: {error}", "unavailable")
                await asyncio.sleep(UPLOAD_RETRY_SECONDS)
                return
            # The validators may have reserved the round for another copy's update, which can be this one.
            if self.find_other_reservation() is None:
                return await self._confirm_head()
        raise RefusedError(f"{subject}; {advice}", "conflict")

    async def submit_kept_update(self) -> bool:
        """Return whether the home keeps another update for the round, which is then saved or discarded."""
        kept = self._keeper.read_kept_update(self.head.state.round)
        if (
            not kept
            or kept.fingerprint == self.update.fingerprint
            or read_reservation(self.session.home, self.round_id)
        ):
            return False
        with suppress(RefusedError, InvalidInputError):
            await Submission(self.session, self.head, kept, self.state.round_number).run()
        self._keeper.remove_kept_update()
        await self._confirm_head()
        return True

    async def sign_update(self) -> SignedUpdate:
        """Run every check, and sign the upload authorization, which binds the member to nothing."""
        session, head, update = self.session, self.head, self.update
        self._is_repeated_update = await check_earlier_use(session, head, update)
        if reservation := read_reservation(session.home, self.round_id):
            # The checks of the other branch have preceded the reservation.
            check_reserved_parent(head, reservation)
        else:
            await check_trained(session, head, update)
            await check_named_parents(session, head, update)
        # Another task may have saved a near copy while the reserved update was unreadable.
        await check_near_copies(session, head, update.payload)
        log = TrainingLog(session.home, self.ledger.task)
        self._is_repeated_upload = log.record_upload(self.state.round_number)
        encoded = await encode_update(session, head, update, PinnedRound.from_head(head))
        return SignedUpdate(session, head, encoded)

    async def reserve_round(self, signed: SignedUpdate, *, is_dry_run: bool) -> None:
        """Reserve the round in the home, and then at the validators. Raise RefusedError for a conflict."""
        home, fingerprint = self.session.home, self.update.fingerprint
        if not is_dry_run:
            self._check_requested(read_requested_fingerprint(home, self.round_id))
            await self._reserve_in_home(signed)
        if not await reserve_at_validators(self.ledger, signed.authorization, is_dry_run=is_dry_run):
            release_round(home, self.round_id, fingerprint)
            raise RefusedError(
                f"an earlier call, or another copy of the submit key of {self.state.member!r}, has reserved "
                f"round {self.round_id} for another update; submit that adapter, or wait for the next round",
                "conflict",
            )
        if not is_dry_run:
            self._check_requested(await asyncio.to_thread(record_request, home, self.round_id, fingerprint))

    async def _reserve_in_home(self, signed: SignedUpdate) -> None:
        home, fingerprint, is_new = self.session.home, self.update.fingerprint, False
        holders = list_holders(item for _, item in sorted(signed.upload.receipts.items()))
        stored = StoredUpdate(signed.encoded.statement, holders, signed.encoded.reference)
        upload, parent = StoredUpload(signed.authorization, holders), self.head.state.round.parent
        assert parent is not None
        await check_simultaneous_uploads(self.session, upload, parent, self.update.payload)

        def write_reservation() -> None:
            nonlocal is_new
            is_new = read_reservation(home, self.round_id) is None
            reserved = reserve_round(home, self.round_id, fingerprint, stored)
            if reserved.fingerprint != fingerprint:
                raise RefusedError(
                    f"this home is already submitting update {reserved.fingerprint.hex()} to round "
                    f"{self.round_id}; submit that adapter, or wait for the next round",
                    "conflict",
                )
            if reserved.stored != stored:
                replace_stored_update(home, self.round_id, fingerprint, stored)

        try:
            head = await reserve_without_near_copy(
                self.session, self.head, self.update.payload, write_reservation
            )
        except RefusedError:
            if is_new:
                release_round(home, self.round_id, fingerprint)
            raise
        if self._barrier_head is None and _may_use_stale_head(self.update.origin):
            self._barrier_head = head
        set_stage(RESERVATION_STAGE, "no_quorum")

    def _check_requested(self, requested: bytes | None) -> None:
        """Validators that were emptied or replaced lack the reservation of the home's earlier request."""
        if requested and requested != self.update.fingerprint:
            release_round(self.session.home, self.round_id, self.update.fingerprint)
            raise RefusedError(
                f"this home has already signed update {requested.hex()} for round {self.round_id}; submit "
                "that adapter again, or wait for the next round",
                "conflict",
            )

    async def _store_update(self, signed: SignedUpdate) -> None:
        """Reserve the round only after the upload, so that an outage binds the member to nothing."""
        checks = self.reserve_round(signed, is_dry_run=True), run_without_stage(signed.collect_approvals())
        async with start_tasks(*checks) as (dry_run, inspection):
            if self._is_repeated_upload:
                # Uploads that cannot be certified would use up the member's quota on the nodes.
                set_stage(RESERVATION_STAGE, "no_quorum")
                await dry_run
                set_stage(UPLOAD_STAGE)
                await signed.upload.resume(self.ledger.head.config)
                await asyncio.to_thread(
                    self._keeper.record_repeated_upload, self.head.state.round, self.update
                )
            set_stage(UPLOAD_STAGE)
            await signed.upload.complete(self.ledger.head.config)
            set_stage(RESERVATION_STAGE, "no_quorum")
            await dry_run
            if not inspection.done():
                set_stage("waiting for a majority of the inspectors to approve the update", "unavailable")
            await inspection
        if self._is_repeated_update:
            # The earlier certificate may have been revoked during the upload.
            await check_earlier_use(self.session, self.head, self.update)
            set_stage(RESERVATION_STAGE, "no_quorum")
        await self.reserve_round(signed, is_dry_run=False)

    async def _wait_for_reinstatement(self, config: Config, error: FedvaultError) -> bool:
        """Return whether to repeat the upload that has failed with `error` on the full nodes of `config`."""
        loop = asyncio.get_running_loop()
        if loop.time() >= self._reinstatement_deadline:
            return False
        set_stage(f"probing the storage nodes: {error}", error.code)
        if not (nodes := await find_returning_nodes(self.session.pool, config)):
            return False

        async def wait_for_node_change() -> None:
            while all(self.ledger.head.config.nodes.get(node.node_id) == node for node in nodes):
                await self.ledger.wait_for_head(self.ledger.head.header.height + 1)

        names = ", ".join(node.name for node in nodes)
        set_stage(f"waiting for the reinstatement of {names}: {error}", error.code)
        deadline = min(self._reinstatement_deadline, loop.time() + REINSTATEMENT_TIMEOUT_SECONDS)
        self._reinstatement_deadline = deadline
        # The CONFIRM step that follows reports a refusal.
        with suppress(RefusedError):
            await wait_at_most(wait_for_node_change(), min(FULL_STORE_RETRY_SECONDS, deadline - loop.time()))
        return True

    async def _certify_update(self) -> RecordProof | None:
        """Return None after a failure, which `state` then has."""
        signed = self.signed
        assert signed is not None
        if self.state.failure:
            set_stage(f"retrying: {self.state.failure}", "unavailable")
            await asyncio.sleep(UPLOAD_RETRY_SECONDS)
        # A node may be reinstated between the upload's start and its failure.
        config = self.ledger.head.config
        try:
            await self._store_update(signed)
            self._is_record_sent = True
            return await signed.certify()
        except (RefusedError, InvalidInputError, UnavailableError) as error:
            is_full = error.code == "no_capacity" and self._is_repeated_upload
            is_full = is_full and not await self._wait_for_reinstatement(config, error)
            # Once every shard is stored, an error is the validators' answer.
            is_final = signed.is_stored or is_full or error.code == "conflict"
            self._is_repeated_upload = True
            self.state = replace(self.state, is_confirmed=False, failure=error, is_failure_final=is_final)
            return None


async def _read_sufficient_head(ledger: LedgerClient, origin: Origin) -> Head:
    """Return one validator's head if a later one could not select another round, and else a quorum's.

    A rollback ends the round, so any head in which a round is open has all rollbacks that precede it.
    """
    if _may_use_stale_head(origin):
        head = await ledger.wait_for_head(ledger.head.header.height)
        current = head.state.round
        if not origin.parents or (current.number == origin.max_round and origin.names_parent_of(current)):
            return head
    return await ledger.read_barrier()


async def find_target_round(session: Session, update: NewUpdate) -> tuple[Head, int]:
    """Return a recent head, and the round that the update's origin names in the session's task."""
    ledger, origin, previous_config = session.ledger, update.origin, session.ledger.head.config
    check_member_home(session)
    if len(update.payload) > session.definition.max_payload_length:
        raise InvalidInputError(
            f"the payload has {len(update.payload)} bytes, more than twice the size of the adapter spec"
        )
    set_stage("waiting for a validator")
    # One validator's head may precede a rotation, and would then select the replaced secret.
    has_several_secrets = len(session.home.load_secrets("decryption")) > 1
    head = await (ledger.read_barrier() if has_several_secrets else _read_sufficient_head(ledger, origin))
    await check_task_named(session, head, origin.parent_task)
    if (number := origin.round_number) is None:
        number = await find_round_of_parent(session, head, update)
    if origin.max_round is not None:
        number = min(number, origin.max_round)
    if head.config is not previous_config:
        await session.connect_holders(number)
    return head, number


async def submit_update(session: Session, update: NewUpdate) -> Certificate:
    """Return the certificate of `update` once it is saved. A retry returns the same one."""
    head, round_number = await find_target_round(session, update)
    return await Submission(session, head, update, round_number).run()
