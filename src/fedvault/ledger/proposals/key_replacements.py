"""The latest proposal that replaced each organization's keys. Only the history has these rows."""

from collections.abc import Iterable

from fedvault.formats.config import Config
from fedvault.formats.governance import KeyReplacement
from fedvault.ledger.proposals.governance_changes import list_rekeyed_organizations
from fedvault.ledger.tables import Table, Tables, build_key
from fedvault.ledger.transition import Transition


def _format_subject(name: str) -> str:
    return f"key_replacement/{name}"


def record_key_replacements(transition: Transition, previous: Config) -> None:
    """An organization's own edits keep its row, because whoever got the admin key can sign them."""
    for name in sorted(list_rekeyed_organizations(previous, transition.config)):
        transition.put_unique(0, _format_subject(name))


def list_key_replacements(tables: Tables, names: Iterable[str]) -> list[KeyReplacement]:
    indexes = {name: tables.get(build_key(Table.UNIQUE, 0, _format_subject(name)), int) for name in names}
    return [KeyReplacement(name, index) for name, index in indexes.items() if index is not None]
