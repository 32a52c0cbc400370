"""Erasures on a ledger in memory."""

from fedvault.formats.governance import EraseUpdate
from fedvault.ledger.training.erasures import list_further_erasures
from tests.support.repair import get_entry


def list_erasures(ledger, round_id, member):
    """Return the erasure of the member's update, followed by those that the ledger requires with it."""
    further = list_further_erasures(ledger.begin_transition(ledger.head), round_id, [member])
    entries = (get_entry(ledger, round_id, name) for name in (member, *further))
    return [EraseUpdate(entry.blob, entry.fingerprint) for entry in entries]
