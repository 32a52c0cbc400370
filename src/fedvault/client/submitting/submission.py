"""The submission of a member's update: write the outbox, upload, reserve the round, certify.

One loop executes the steps of `decide_next_step`. A certification request is signed only once these are
durable: the outbox file, the update's sketch, the home's reservation, that of a quorum of validators, and,
for a masked update, the home's record of the request.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from dataclasses import replace
from functools import partial
from typing import TypeVar

from fedvault.client.queries.ledger_reads import get_round_state
from fedvault.client.results import Certificate
from fedvault.client.session import Session
from fedvault.client.submitting.adapter_tags import has_adapter
from fedvault.client.submitting.encoded_updates import encode_update, has_large_shards
from fedvault.client.submitting.masked_updates import PinnedRound
from fedvault.client.submitting.near_copies import NearCopyCheck
from fedvault.client.submitting.parent_checks import check_parent
from fedvault.client.submitting.parents import (
    check_change_count,
    check_named_parents,
    check_range,
    check_reserved_parent,
    check_trained,
    find_round_of_parent,
)
from fedvault.client.submitting.pending_updates import fetch_signed_update, read_pending_update
from fedvault.client.submitting.replays import check_earlier_use
from fedvault.client.submitting.reservations import RESERVATION_STAGE, reserve_at_validators
from fedvault.client.submitting.saved_updates import confirm_saved
from fedvault.client.submitting.signed_updates import SignedUpdate
from fedvault.client.submitting.signing_keys import check_member_home, load_decryption_secret, load_submit_key
from fedvault.client.submitting.submission_steps import (
    Step,
    SubmissionState,
    Wait,
    decide_next_step,
    get_signing_context,
)
from fedvault.client.submitting.updates import NewUpdate, Origin
from fedvault.client.task_selection import check_task_named, has_other_tasks
from fedvault.errors import FedvaultError, InvalidInputError, RefusedError, UnavailableError
from fedvault.formats.blobs import BlobHeader, list_holders
from fedvault.formats.blocks import RecordProof
from fedvault.formats.config import Config
from fedvault.formats.round_records import UpdateRecord
from fedvault.formats.state import UpdateEntry
from fedvault.home.outbox import OutboxFile, OutboxHeader, remove_outdated_updates
from fedvault.home.privacy_log import MaskedRequest, PrivacyLog
from fedvault.home.signing_log import Reservation, StoredUpdate, read_reservation, reserve_round
from fedvault.home.training_log import TrainingLog
from fedvault.home.upgraded_submissions import convert_submission_files
from fedvault.ledger.heads import Head
from fedvault.remote.certification import UPLOAD_STAGE
from fedvault.remote.later_epochs import fetch_epoch_proofs
from fedvault.remote.node_probes import MAX_PROBE_INTERVAL_SECONDS, find_returning_nodes
from fedvault.runtime.tasks import (
    gather_all,
    run_without_stage,
    set_stage,
    start_tasks,
    wait_at_most,
    wait_uninterrupted,
)

T = TypeVar("T")

UPLOAD_RETRY_SECONDS = 0.5
# A node requests its early reinstatement within a probe interval. One that lies may never request it.
REINSTATEMENT_TIMEOUT_SECONDS = 2 * MAX_PROBE_INTERVAL_SECONDS
# Meanwhile, a disk may be freed or the round may close.
FULL_STORE_RETRY_SECONDS = 5.0
# A read barrier then follows, whose error says whether the quorum is down or has lost blocks.
HEAD_TIMEOUT_SECONDS = 1.0
# No retry reverses these refusals. After any other, the home still needs an update that it has signed.
_FINAL_ERROR_CODES = ("conflict", "replay", "round_closed", "task_finished")


class _StaleRoundError(Exception):
    """A quorum's head shows that the round which one validator's head has selected is over."""


async def _write_to_home(write: Callable[[], T]) -> T:
    """A write that continued after a cancellation could follow the removal of a refused update."""
    future = asyncio.get_running_loop().run_in_executor(None, write)
    await wait_uninterrupted(future)
    return future.result()


def _find_key_error(session: Session, head: Head) -> FedvaultError | None:
    try:
        load_submit_key(session, head)
        session.check_client_key()
        load_decryption_secret(session, head)
    except (RefusedError, InvalidInputError) as error:
        return error
    return None


class Submission:
    """One update for one round. `signed` is the result of the last SIGN step.

    With `is_provisional`, a later head than `head` could select another round.
    """

    def __init__(
        self, session: Session, head: Head, update: NewUpdate, round_number: int, is_provisional: bool = False
    ) -> None:
        self.session, self.ledger, self.head, self.update = session, session.ledger, head, update
        self.round_id, self._is_provisional = session.ledger.get_round_id(round_number), is_provisional
        self.state = SubmissionState(
            session.home.name, round_number, update.fingerprints, lacks_parent=not update.origin.parents
        )
        self.signed: SignedUpdate | None = None
        self._outbox = OutboxFile(session.home, self.round_id)
        self._near_copies: NearCopyCheck | None = None
        # The checks of the update's values that have not run yet.
        self._pending_checks: list[Callable[[], Awaitable[None]]] = []
        self._is_record_sent = False
        # Why the round's pending update, which is another one, cannot be submitted.
        self._pending_error: FedvaultError | None = None
        # Whether the ledger has certified the update before, and whether the home has begun an upload.
        self._is_repeated_update = self._is_repeated_upload = False
        # The loop time at which all waits for reinstatements end. The first wait sets it.
        self._reinstatement_deadline = math.inf

    async def run(self) -> Certificate:
        # A proof that arrives before the last check of `confirm_saved` keeps an ended epoch from saving.
        async with start_tasks(fetch_epoch_proofs(self.session.pool, self.head.config, self.ledger.verifier)):
            try:
                certificate = await self._run_steps()
            except (RefusedError, InvalidInputError) as error:
                # A later call must not certify an update that was reported as refused.
                is_final = error.code in _FINAL_ERROR_CODES
                remove = self._outbox.remove if is_final else self._outbox.remove_unreserved
                await _write_to_home(partial(remove, self.update.fingerprint))
                raise
        if file := await _write_to_home(self._outbox.unlink):
            asyncio.get_running_loop().run_in_executor(None, file.close)
        return certificate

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
                    await self.session.share_parent_key(self.head)
                    if signed := await self.sign_update():
                        context = get_signing_context(self.head, state.member)
                        self.signed, self.state = (
                            signed,
                            replace(state, signing_context=context, failure=None),
                        )
                case Step.CERTIFY:
                    if proof := await self._certify_beside_checks():
                        assert self.signed and isinstance(proof.record, UpdateRecord)
                        # The wrapped key is random, so an equal statement is this call's. An earlier
                        # certificate may be revoked by now.
                        if proof.record.signed.statement == self.signed.statement:
                            return await self._confirm_saved(proof, None)
                        await self._confirm_head()
                        return await self._confirm_saved(proof, self.head)

    async def _confirm_saved(self, proof: RecordProof, head: Head | None) -> Certificate:
        encoded = self.signed.encoded if self.signed else None
        return await confirm_saved(self.session, self.update, proof, encoded, head)

    async def _wait_for_block(self, stage: str) -> None:
        set_stage(stage, "unavailable")
        self.head = await self.ledger.wait_for_head(self.head.header.height + 1)
        self.state = replace(self.state, is_confirmed=False, failure=None)

    async def _confirm_head(self) -> None:
        member, number, entry = self.state.member, self.state.round_number, None
        try:
            self.head = await self.ledger.read_barrier()
            if self._is_provisional and self.head.state.round.number != number:
                raise _StaleRoundError
            self._is_provisional = False
            if number <= self.head.state.round.number:
                entry = (await get_round_state(self.ledger, self.head, number)).find_update(member)
            if entry and entry.fingerprint not in self.state.fingerprints:
                # The entry of a masked update has the fingerprint of its masked payload.
                record = (await self.ledger.get_record(entry.ledger_index)).record
                assert isinstance(record, UpdateRecord)
                if has_adapter(self.session.home, record.signed.statement, self.update.fingerprint):
                    self.state = replace(self.state, fingerprints=(entry.fingerprint,))
        except RefusedError as error:
            if not self._is_record_sent:
                raise
            # A member that is suspended or removed after its record was sent cannot learn the outcome.
            raise UnavailableError(
                f"the update may have been certified, but the validators now refuse {member!r}: {error}"
            ) from error
        self.state = replace(self.state, is_confirmed=True, entry=entry)

    def _create_conflict(self, fingerprint: bytes, advice: str | None = None) -> RefusedError:
        if advice is None and self._pending_error:
            advice = f"that update cannot be submitted either: {self._pending_error}"
        return RefusedError(
            f"this home has already signed update {fingerprint.hex()} for round {self.round_id}; "
            f"{advice or 'submit that adapter again, or wait for the next round'}",
            "conflict",
        )

    def _is_own(self, reservation: Reservation) -> bool:
        fingerprint, stored = reservation
        if stored:
            return has_adapter(self.session.home, stored.statement, self.update.fingerprint)
        return self.update.fingerprint == fingerprint

    async def _find_pending_update(self) -> NewUpdate | None:
        """Return the update that an earlier call has begun to submit to the round, if it is another one."""
        session, parent = self.session, self.head.state.round.parent
        assert parent is not None
        arguments = session, self.round_id, parent.fingerprint, self.update.origin.parent_payload
        pending = await asyncio.to_thread(read_pending_update, *arguments)
        reservation = read_reservation(session.home, self.round_id)
        if not pending and reservation and reservation.stored and not self._is_own(reservation):
            pending = await fetch_signed_update(session, reservation.stored)
        return pending if pending and pending.fingerprint != self.update.fingerprint else None

    async def _submit_pending_update(self, pending: NewUpdate) -> None:
        """Raise RefusedError once `pending` is saved. Return if it is refused, which can free the round."""
        try:
            certificate = await Submission(self.session, self.head, pending, self.state.round_number).run()
        except (RefusedError, InvalidInputError) as error:
            self._pending_error = error
            return await self._confirm_head()
        if self._is_provisional:
            await self._confirm_head()
        advice = "that update is now saved, so wait for the next round"
        raise self._create_conflict(bytes.fromhex(certificate.fingerprint), advice)

    async def _run_pending_checks(self) -> None:
        while self._pending_checks:
            await self._pending_checks.pop(0)()

    async def _check_and_write_outbox(self, near_copies: NearCopyCheck) -> OutboxHeader | None:
        session, head, update = self.session, self.head, self.update
        self._is_repeated_update = await check_earlier_use(session, head, update)
        checks: list[Callable[[], Awaitable[None]]] = [near_copies.check_before_upload]
        if (reservation := read_reservation(session.home, self.round_id)) and self._is_own(reservation):
            # The checks of the other branch have preceded the reservation.
            check_reserved_parent(head, reservation)
        else:
            await check_trained(session, head, update)
            await check_named_parents(session, head, update)
            check_values = check_change_count if head.state.masked_round else check_range
            checks.insert(0, partial(check_values, session, head.state.round, update))
        code = head.round_config.storage.code
        masked_header = BlobHeader(self.round_id, session.home.name, session.definition.masked_shape, code)
        self._pending_checks = checks
        if not (head.state.masked_round and has_large_shards(masked_header)):
            await self._run_pending_checks()
        assert head.state.round.parent is not None
        header = OutboxHeader(
            update.fingerprint, head.state.round.parent.fingerprint, update.origin.reference
        )
        return await _write_to_home(partial(self._outbox.add_update, header, update.payload))

    async def sign_update(self) -> SignedUpdate | None:
        """Run the first checks, and sign the upload authorization. Return None if the step must be repeated.

        A node takes only a few uncertified shards of a member, and cannot release one, because its sender
        could still certify it. So the home uploads only the update of the round's outbox file.
        """
        session, head, update = self.session, self.head, self.update
        if not self._pending_error and (pending := await self._find_pending_update()):
            await self._submit_pending_update(pending)
            return None
        near_copies = NearCopyCheck(session, pinned := PinnedRound.from_head(head), update)
        async with start_tasks(encode_update(session, head, update, pinned)) as (task,):
            header, encoded = await self._check_and_write_outbox(near_copies), await task
        reservation = read_reservation(session.home, self.round_id)
        if reservation and reservation.fingerprint != encoded.statement.fingerprint:
            raise self._create_conflict(reservation.fingerprint)
        if header is None or header.fingerprint != update.fingerprint:
            if header and self._pending_error:
                raise self._create_conflict(header.fingerprint)
            self._pending_error = None
            await asyncio.sleep(0 if header else UPLOAD_RETRY_SECONDS)
            return None
        self._near_copies = near_copies
        log = TrainingLog(session.home, self.ledger.task)
        self._is_repeated_upload = log.record_upload(self.state.round_number)
        signed = SignedUpdate(session, head, encoded)
        if self._pending_checks:
            signed.is_checked.clear()
        return signed

    async def sync_home(self) -> None:
        """Make the outbox file and the sketch durable."""
        assert self._near_copies is not None
        await gather_all([_write_to_home(self._outbox.sync), self._near_copies.record_durably()])

    async def confirm_parent(self, signed: SignedUpdate) -> None:
        """A masked upload discloses nothing, so only its reservation waits for this."""
        await signed.confirm_round()
        if (pinned := PinnedRound.from_head(self.head)).masked_round:
            await check_parent(self.session, pinned, self.update)

    async def _reserve_at_validators(self, signed: SignedUpdate, *, is_dry_run: bool) -> None:
        if not await reserve_at_validators(self.ledger, signed.authorization, is_dry_run=is_dry_run):
            raise RefusedError(
                f"an earlier call, or another copy of the submit key of {self.state.member!r}, has reserved "
                f"round {self.round_id} for another update; submit that adapter, or wait for the next round",
                "conflict",
            )

    async def _reserve_in_home(self, signed: SignedUpdate) -> None:
        statement = await signed.complete_statement()
        holders = list_holders(item for _, item in sorted(signed.upload.receipts.items()))
        stored = StoredUpdate(statement, holders if signed.is_stored else (), signed.encoded.reference)
        write = partial(reserve_round, self.session.home, self.round_id, statement.fingerprint, stored)
        if (reserved := await _write_to_home(write)).fingerprint != statement.fingerprint:
            raise self._create_conflict(reserved.fingerprint)

    async def reserve_round(self, signed: SignedUpdate, *, is_dry_run: bool) -> None:
        """Reserve the round in the home, and then at the validators. Raise RefusedError for a conflict.

        In this order, a home without a reservation knows that it has made none at any validator.
        """
        if not is_dry_run:
            await self._reserve_in_home(signed)
        await self._reserve_at_validators(signed, is_dry_run=is_dry_run)

    async def _record_request(self, signed: SignedUpdate) -> None:
        """This follows the validators' reservation, so an update that is late for it may be repeated."""
        if context := PinnedRound.from_head(self.head).context:
            request = MaskedRequest(self.round_id, context, signed.encoded.statement.fingerprint)
            log = PrivacyLog(self.session.home, "masked")
            await _write_to_home(partial(log.add_request, self.update.fingerprint, request))

    async def _reserve_before_last_receipts(
        self, signed: SignedUpdate, prerequisites: Sequence["asyncio.Task[None]"], is_started: asyncio.Event
    ) -> None:
        """Only a plaintext update is ever read back from its holders, so only its reservation names them."""
        await asyncio.wait(prerequisites)
        await signed.wait_until_nearly_stored()
        has_failed = any(task.cancelled() or task.exception() for task in prerequisites)
        is_repeated = self._is_repeated_update or self._is_repeated_upload
        if signed.encoded.masker and not (
            signed.is_stored or is_repeated or self._has_epoch_ended() or has_failed
        ):
            is_started.set()
            await self.reserve_round(signed, is_dry_run=False)

    def _has_epoch_ended(self) -> bool:
        return self.ledger.verifier.epoch > self.ledger.head.state.epoch

    async def store_update(self, signed: SignedUpdate) -> None:
        """Reserve the round only at the upload's end, so that a home that is lost before binds no other."""

        async def sync_after_checks() -> None:
            await signed.is_checked.wait()
            await run_without_stage(self.sync_home())

        is_reserving = asyncio.Event()
        async with start_tasks(
            self.reserve_round(signed, is_dry_run=True),
            self.confirm_parent(signed),
            signed.collect_approvals(),
            sync_after_checks(),
        ) as tasks:
            dry_run, confirmation, inspection, home_sync = prerequisites = tuple(tasks)
            reservation = self._reserve_before_last_receipts(signed, prerequisites, is_reserving)
            tasks.append(early_reservation := asyncio.create_task(reservation))
            if self._is_repeated_upload:
                # Uploads that cannot be certified would use up the member's quota on the nodes.
                set_stage(RESERVATION_STAGE, "no_quorum")
                await dry_run
                set_stage(UPLOAD_STAGE)
                await signed.upload.resume(self.ledger.head.config)
            set_stage(UPLOAD_STAGE)
            await signed.upload.complete(self.ledger.head.config)
            signed.needs_approvals.set()
            for task, stage, code in (
                (dry_run, RESERVATION_STAGE, "no_quorum"),
                (confirmation, "waiting for a quorum of validators to confirm the round", "no_quorum"),
                (home_sync, "recording the update in the home", "timeout"),
                (inspection, "waiting for a majority of the inspectors to approve the update", "unavailable"),
            ):
                if not task.done():
                    set_stage(stage, code)
                await task
            if is_reserving.is_set() and not self._has_epoch_ended():
                set_stage(RESERVATION_STAGE, "no_quorum")
                return await early_reservation
        if self._has_epoch_ended():
            # A quorum with old disks would reserve and commit in the epoch that has ended.
            await self.ledger.read_barrier()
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

    async def _certify_beside_checks(self) -> RecordProof | None:
        """A large masked update's values are checked during its upload, which discloses nothing.

        A node drops an incomplete shard when its sender needs the room, so a refusal uses up no quota.
        """
        assert self.signed is not None
        if not self._pending_checks:
            return await self._certify_update()
        async with start_tasks(self._certify_update()) as (certification,):
            await run_without_stage(self._run_pending_checks())
            self.signed.is_checked.set()
            return await certification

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
            await self.store_update(signed)
            await self._record_request(signed)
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


async def _read_head(session: Session, origin: Origin, may_be_provisional: bool) -> tuple[Head, bool]:
    """Return a head from which to select the round, and whether a later one could select another.

    A rollback ends the round, so any head in which a round is open has all rollbacks that precede it. A new
    certificate in that round shows that it was still open, so only another outcome needs a quorum's head.
    """
    ledger = session.ledger
    # One validator's head may precede a rotation, and would then select the replaced secret.
    has_one_secret = len(session.home.load_secrets("decryption")) <= 1
    may_be_provisional &= session.is_task_named or origin.parent_task is not None
    # A plaintext upload would disclose an update that a later round of the same parent masks.
    may_be_provisional &= ledger.head.state.masked_round is not None
    has_fixed_round = origin.round_number is not None or origin.max_round is not None
    with suppress(TimeoutError):
        if has_one_secret and (may_be_provisional or has_fixed_round):
            async with asyncio.timeout(None if has_fixed_round else HEAD_TIMEOUT_SECONDS):
                head = await ledger.wait_for_head(ledger.head.header.height)
            current, names_parent = head.state.round, origin.names_parent_of(head.state.round)
            if not origin.parents or (names_parent and current.number == origin.max_round):
                return head, False
            is_open = current.phase == "open" and not current.find_update(session.home.name)
            # The head may lack a rollback of another task, which `check_named_parents` needs.
            if may_be_provisional and names_parent and is_open and not await has_other_tasks(session, head):
                return head, origin.max_round is None or current.number < origin.max_round
    return await ledger.read_barrier(), False


async def find_target_round(
    session: Session, update: NewUpdate, *, may_be_provisional: bool = False
) -> tuple[Head, int, bool]:
    """Return a recent head, the round that the update's origin names, and `Submission.is_provisional`."""
    origin, previous_config = update.origin, session.ledger.head.config
    check_member_home(session)
    set_stage("waiting for a validator")
    head, is_provisional = await _read_head(session, origin, may_be_provisional)
    await check_task_named(session, head, origin.parent_task)
    if (number := origin.round_number) is None:
        number = await find_round_of_parent(session, head, update)
    if origin.max_round is not None:
        number = min(number, origin.max_round)
    if head.config is not previous_config:
        await session.connect_holders(number)
    await asyncio.to_thread(convert_submission_files, session.home)
    await asyncio.to_thread(remove_outdated_updates, session.home, head.state.round)
    return head, number, is_provisional


async def submit_update(session: Session, update: NewUpdate) -> Certificate:
    """Return the certificate of `update` once it is saved. A retry returns the same one."""
    with suppress(_StaleRoundError):
        head, round_number, is_provisional = await find_target_round(session, update, may_be_provisional=True)
        return await Submission(session, head, update, round_number, is_provisional).run()
    head, round_number, _ = await find_target_round(session, update)
    return await Submission(session, head, update, round_number).run()
