"""The submission of a member's update: one loop that executes the steps of `decide_next_step`."""

import asyncio
from contextlib import suppress
from dataclasses import replace
from functools import partial

from fedvault.client.disclosure import check_earlier_use, check_near_copies
from fedvault.client.ledger_reads import get_round_state
from fedvault.client.parents import check_named_parents, find_round_of_parent
from fedvault.client.reservations import reserve_at_validators
from fedvault.client.results import Certificate
from fedvault.client.session import Session
from fedvault.client.signed_updates import SignedUpdate, encode_update
from fedvault.client.signing_keys import check_member_home, load_decryption_secret, load_submit_key
from fedvault.client.submission_steps import (
    Step,
    SubmissionState,
    Wait,
    decide_next_step,
    get_signing_context,
)
from fedvault.client.task_selection import check_task_named
from fedvault.client.updates import NewUpdate, Origin
from fedvault.errors import FedvaultError, InvalidInputError, RefusedError, UnavailableError
from fedvault.formats.state import UpdateEntry
from fedvault.home.signing_log import read_reserved_fingerprint, release_round, reserve_round
from fedvault.ledger.heads import Head
from fedvault.remote.certification import UPLOAD_STAGE
from fedvault.remote.key_sharing import KeySharer
from fedvault.remote.ledger_client import LedgerClient
from fedvault.runtime.tasks import set_stage, start_tasks

UPLOAD_RETRY_SECONDS = 0.5


def _find_key_error(session: Session, head: Head) -> FedvaultError | None:
    try:
        load_submit_key(session, head)
        session.check_client_key()
        load_decryption_secret(session, head)
    except (RefusedError, InvalidInputError) as error:
        return error
    return None


class Submission:
    """One update for one round. `signed` is the result of the last SIGN step."""

    def __init__(self, session: Session, head: Head, update: NewUpdate, round_number: int) -> None:
        self.session, self.ledger, self.head, self.update = session, session.ledger, head, update
        self.round_id = session.ledger.get_round_id(round_number)
        self.state = SubmissionState(
            session.home.name, round_number, update.fingerprints, lacks_parent=not update.origin.parents
        )
        self.signed: SignedUpdate | None = None
        self._is_record_sent = False

    async def run(self) -> Certificate:
        while True:
            state = replace(self.state, key_error=_find_key_error(self.session, self.head))
            match decide_next_step(self.head, state):
                case UpdateEntry(member, fingerprint, ledger_index):
                    return Certificate(
                        state.round_number, member, fingerprint.hex(), ledger_index, self.ledger.task
                    )
                case FedvaultError() as error:
                    raise error
                case Wait(stage):
                    await self._wait_for_block(stage)
                case Step.CONFIRM:
                    await self._confirm_head()
                case Step.SIGN:
                    await self._share_parent_key()
                    self.signed = await self.sign_update()
                    context = get_signing_context(self.head, state.member)
                    self.state = replace(state, signing_context=context, failure=None)
                case Step.CERTIFY:
                    if certificate := await self._certify_update():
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
        except RefusedError as error:
            if not self._is_record_sent:
                raise
            # A member that is suspended or removed after its record was sent cannot learn the outcome.
            raise UnavailableError(
                f"the update may have been certified, but the validators now refuse {member!r}: {error}"
            ) from error
        self.state = replace(self.state, is_confirmed=True, entry=entry)

    async def _share_parent_key(self) -> None:
        load_signing_keys = partial(self.session.home.load_signing_keys, "client")
        # Every sender has the parent's key, so one whose shares are refused leaves them to the others.
        with suppress(RefusedError):
            await KeySharer(self.ledger, self.session.keyring, load_signing_keys).share_restored_key(
                self.head
            )

    async def sign_update(self) -> SignedUpdate:
        """Run every check, record the fingerprint durably in the home, and only then sign."""
        session, head, update = self.session, self.head, self.update
        await check_earlier_use(session, head, update)
        # A home that has signed an update for the round can submit only that one.
        if read_reserved_fingerprint(session.home, self.round_id) is None:
            await check_named_parents(session, head, update)
            await check_near_copies(session, head, update.payload)
        reservation = asyncio.get_running_loop().run_in_executor(
            None, reserve_round, session.home, self.round_id, update.fingerprint
        )
        encoded = encode_update(session, head, update, self.round_id)
        if (reserved := await reservation) != update.fingerprint.hex():
            raise RefusedError(
                f"this home has already signed update {reserved} for round {self.round_id}; "
                "submit that adapter again, or wait for the next round",
                "conflict",
            )
        return SignedUpdate(session, head, encoded)

    async def reserve_round(self, signed: SignedUpdate) -> bool:
        return await reserve_at_validators(self.ledger, signed.authorization)

    async def _store_update(self, signed: SignedUpdate) -> None:
        """Upload the shards while the validators reserve the round."""
        async with start_tasks(self.reserve_round(signed)) as (reservation,):
            set_stage(UPLOAD_STAGE)
            await signed.upload.complete(self.ledger.head.config)
            set_stage("waiting for a quorum of validators to reserve the round", "no_quorum")
            if not await reservation:
                release_round(self.session.home, self.round_id, self.update.fingerprint)
                raise RefusedError(
                    f"another copy of the submit key of {self.state.member!r} has begun to submit another "
                    f"update to round {self.round_id}; submit that adapter, or wait for the next round",
                    "conflict",
                )

    async def _certify_update(self) -> Certificate | None:
        """Return None after a failure, which `state` then has."""
        signed = self.signed
        assert signed is not None
        if self.state.failure:
            set_stage(f"retrying: {self.state.failure}", "unavailable")
            await asyncio.sleep(UPLOAD_RETRY_SECONDS)
        try:
            await self._store_update(signed)
            self._is_record_sent = True
            return await signed.certify()
        except (RefusedError, InvalidInputError, UnavailableError) as error:
            # Once every shard is stored, an error is the validators' answer.
            is_final = signed.is_stored or error.code == "no_capacity"
            self.state = replace(self.state, is_confirmed=False, failure=error, is_failure_final=is_final)
            return None


async def _read_sufficient_head(ledger: LedgerClient, origin: Origin) -> Head:
    """Return one validator's head if a later one could not select another round, and else a quorum's.

    A rollback ends the round, so any head in which a round is open has all rollbacks that precede it.
    """
    if origin.round_number is not None or origin.max_round is not None:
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
