"""The rules of a submission, as a pure function from a head and the submission's state to its next step."""

from dataclasses import dataclass
from enum import Enum, auto

from fedvault.errors import FedvaultError, InvalidInputError, RefusedError
from fedvault.formats.state import UpdateEntry
from fedvault.ledger.access.authorization import check_round_open, check_unfinished
from fedvault.ledger.heads import Head
from fedvault.ledger.training.retractions import find_rollback_index


class Step(Enum):
    """CONFIRM reads a quorum's head and the member's entry. CERTIFY uploads the shards, and commits them."""

    CONFIRM = auto()
    SIGN = auto()
    CERTIFY = auto()


@dataclass(frozen=True, slots=True)
class Wait:
    """The step that waits for the next block, with `stage` as the description."""

    stage: str


@dataclass(frozen=True, slots=True)
class SubmissionState:
    """What a submission knows besides a head. `fingerprints` are its update's, one for each format.

    With `is_confirmed`, the head is that of a read barrier, and `entry` is the member's update of the round
    at that head. `key_error` is why the home lacks the head's keys. `signing_context` is the result of
    `get_signing_context` at the last SIGN step. `failure` ended the last CERTIFY step, which is repeated
    unless `is_failure_final`.
    """

    member: str
    round_number: int
    fingerprints: tuple[bytes, ...]
    lacks_parent: bool = False
    is_confirmed: bool = False
    entry: UpdateEntry | None = None
    key_error: FedvaultError | None = None
    signing_context: tuple[bytes | None, bytes] | None = None
    failure: FedvaultError | None = None
    is_failure_final: bool = False


def get_signing_context(head: Head, member: str) -> tuple[bytes | None, bytes]:
    """Return what a signed update depends on: the submit key, and the round's config with its group keys."""
    return head.config.trainers[member].submit_key, head.state.round.config_digest


def _check_permission(head: Head, state: SubmissionState) -> None:
    """Raise FedvaultError unless the member may submit to the round at `head`."""
    number, rollbacks = state.round_number, head.state.rollbacks
    check_unfinished(head.state.round)
    if (index := find_rollback_index(rollbacks, number)) is not None:
        raise RefusedError(
            f"round {number} is closed: the rollback at ledger index {index} abandoned it; train from the "
            "latest model, and name it as the parent",
            "round_closed",
        )
    check_round_open(head.state.round, number)
    if state.key_error:
        raise state.key_error
    if state.member not in head.round_config.trainers:
        raise RefusedError(
            f"{state.member!r} was not an active trainer when round {number} opened, "
            f"and submits from round {number + 1}"
        )
    if rollbacks and state.lacks_parent:
        raise InvalidInputError(
            f"the task {head.state.task!r} had a rollback at ledger index {rollbacks[-1].ledger_index}, so a "
            "round's number does not show which model the update was trained from. Pass that model as "
            "--parent instead of --round; in Python, as parent="
        )


def _describe_suspension(head: Head) -> str | None:
    """Return why the open round takes no update for now, if so."""
    if head.config.task.state == "paused":
        return f"waiting for a proposal to resume the paused task {head.state.task!r}"
    return "waiting for the aggregators to confirm new group keys" if head.round_config.awaits_keys else None


def decide_next_step(head: Head, state: SubmissionState) -> Step | Wait | UpdateEntry | FedvaultError:
    """Return the next step, or the submission's result: the entry of the saved update, or the final error.

    One validator's head may be stale, so it can start an upload, but never decides the result.
    """
    current = head.state.round
    if entry := state.entry:
        message = (
            f"{state.member!r} already has update {entry.fingerprint.hex()} in round {state.round_number}"
        )
        return entry if entry.fingerprint in state.fingerprints else RefusedError(message, "conflict")
    if (current.number, state.round_number) == (0, 1):
        return Wait("waiting for the aggregators to publish model 0")
    if not state.is_confirmed and (state.failure or current.find_update(state.member)):
        return Step.CONFIRM
    try:
        _check_permission(head, state)
    except FedvaultError as error:
        return error if state.is_confirmed else Step.CONFIRM
    if stage := _describe_suspension(head):
        return Wait(stage)
    # After a rotation of a key, signing the same fingerprint again is not a conflict.
    if state.signing_context != get_signing_context(head, state.member):
        return Step.SIGN
    return state.failure if state.failure and state.is_failure_final else Step.CERTIFY
