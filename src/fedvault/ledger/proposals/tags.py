"""The rule for tags. Only a proposal creates one, and nothing moves or deletes it."""

from fedvault.errors import RefusedError
from fedvault.formats.governance import TagModel
from fedvault.formats.round_ids import build_round_id, describe_task
from fedvault.formats.state import TagEntry
from fedvault.ledger.tables import Table, build_key
from fedvault.ledger.training.audits import check_confirmed
from fedvault.ledger.training.retractions import find_rollback_index
from fedvault.ledger.transition import DuplicateRecordError, Transition


def tag_model(transition: Transition, change: TagModel) -> None:
    if not transition.has_history:
        return
    round_id = build_round_id(change.task, change.round_number)
    transition.check_model(round_id, change.fingerprint)
    if find_rollback_index(transition.state.list_rollbacks(change.task), change.round_number) is not None:
        raise RefusedError(f"a rollback has abandoned model {round_id}", "not_found")
    if change.requires_audit:
        check_confirmed(transition, round_id)
    subject = f"tag/{change.task}/{change.name.lower()}"
    try:
        transition.claim_unique(0, subject)
    except DuplicateRecordError:
        raise RefusedError(
            f"the tag {change.name!r} already exists{describe_task(change.task)}, and a tag never moves",
            "conflict",
        ) from None
    entry = TagEntry(round_id, change.name, transition.ledger_index)
    transition.tables.put(build_key(Table.TAG, transition.ledger_index, subject), entry)
