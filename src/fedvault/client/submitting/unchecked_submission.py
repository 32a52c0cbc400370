"""`skip_checks`: submits what the client would refuse, to exercise the cluster's own checks."""

from contextlib import suppress
from dataclasses import replace

from fedvault.client.queries.ledger_reads import get_round_state
from fedvault.client.results import Certificate
from fedvault.client.session import Session
from fedvault.client.submitting.encoded_updates import encode_update
from fedvault.client.submitting.masked_updates import PinnedRound, fetch_pinned_round
from fedvault.client.submitting.near_copies import NearCopyCheck
from fedvault.client.submitting.replays import check_unlinked_use
from fedvault.client.submitting.signed_updates import SignedUpdate
from fedvault.client.submitting.submission import Submission, find_target_round
from fedvault.client.submitting.updates import NewUpdate
from fedvault.errors import FedvaultError, InvalidInputError, RefusedError
from fedvault.formats.requests import ModelRoundsQuery
from fedvault.formats.round_ids import RoundId, split_round_id
from fedvault.formats.round_records import EvidenceRecord, UpdateRecord
from fedvault.formats.state import UpdateEntry
from fedvault.home.signing_log import reserve_round
from fedvault.ledger.heads import Head


class _UncheckedSubmission(Submission):
    """A submission that signs whatever the home or its copies have signed before. It has no outbox file."""

    async def sign_update(self, pinned: PinnedRound | None = None) -> SignedUpdate:
        await check_unlinked_use(self.session, self.head, self.update)
        pinned = pinned or PinnedRound.from_head(self.head)
        encoded = await encode_update(self.session, self.head, self.update, pinned)
        # These records keep a later checked submission from conflicting with this one, or repeating it.
        reserve_round(self.session.home, self.round_id, encoded.statement.fingerprint)
        await NearCopyCheck(self.session, pinned, self.update).record_durably(skips_checks=True)
        return SignedUpdate(self.session, self.head, encoded)

    async def sync_home(self) -> None:
        return None

    async def confirm_parent(self, signed: SignedUpdate) -> None:
        await signed.confirm_round()

    async def reserve_round(self, signed: SignedUpdate, *, is_dry_run: bool) -> None:
        return None


async def _send_conflicting_update(submission: _UncheckedSubmission, entry: UpdateEntry) -> None:
    """Send the update although the member's `entry` is certified, and commit both requests as evidence."""
    ledger, head = submission.ledger, submission.head
    if (signed := submission.signed) is None:
        # A finished task's head has no public key to encrypt with, but the round's own config does.
        round_state = await get_round_state(ledger, head, submission.state.round_number)
        pinned = await fetch_pinned_round(submission.session, head, round_state)
        submission.head = replace(head, round_configs={**head.round_configs, ledger.task: pinned.config})
        signed = await submission.sign_update(pinned)
        # No node takes shards for a closed round, but evidence needs only the signed statement.
        if head.state.round.round_id == submission.round_id:
            with suppress(FedvaultError):
                await signed.certify()
    certified = (await ledger.get_record(entry.ledger_index)).record
    assert isinstance(certified, UpdateRecord)
    await signed.complete_statement()
    try:
        await ledger.submit_record(EvidenceRecord(certified.signed, signed.sign_request(())))
    except (RefusedError, InvalidInputError) as error:
        # A certificate under version 1 yields no evidence. A member that is suspended meanwhile commits none.
        if error.code == "unauthorized":
            raise


async def _find_unchecked_round(session: Session, update: NewUpdate) -> tuple[Head, int]:
    """Like `find_target_round`, but a parent also names an ended round in which the member has an update."""
    try:
        return (await find_target_round(session, update))[:2]
    except RefusedError as error:
        if error.code != "round_closed":
            raise
        ledger, head = session.ledger, await session.ledger.read_barrier()
        for query in map(ModelRoundsQuery, update.origin.parents):
            for task, number in map(split_round_id, await ledger.run_query(query, list[RoundId], head)):
                if task == ledger.task:
                    ended = await get_round_state(ledger, head, number + 1)
                    if ended.find_update(session.home.name):
                        return head, ended.number
        raise


async def submit_unchecked_update(session: Session, update: NewUpdate) -> Certificate:
    """Like `submit_update`. A second update for the round becomes evidence against the member."""
    head, round_number = await _find_unchecked_round(session, update)
    submission = _UncheckedSubmission(session, head, update, round_number)
    submission.state = replace(submission.state, lacks_parent=False)
    try:
        return await submission.run()
    except RefusedError:
        if (entry := submission.state.entry) and entry.fingerprint not in submission.state.fingerprints:
            await _send_conflicting_update(submission, entry)
        raise
