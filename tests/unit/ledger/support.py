"""Members and record helpers that the tests of the ledger's rules share."""

from msgspec.structs import replace

from fedvault.errors import FedvaultError
from fedvault.formats.blobs import list_holders
from fedvault.formats.statements import ComparedRequest
from fedvault.ledger.rules import apply_record
from fedvault.ledger.transition import DuplicateRecordError, Transition
from tests.support.consortium import get_key

MEMBERS = [f"member-{index:02}" for index in range(4)]
MEMBER = MEMBERS[0]


def get_outcome(ledger, record):
    """Return "valid", "duplicate" or the error code; a refused record must leave no trace."""
    head = ledger.head
    tables = ledger.open_tables(head)
    transition = Transition(
        ledger.genesis, head.header.height + 1, head.state, head.config, head.round_configs, tables
    )
    try:
        apply_record(transition, record)
    except FedvaultError as error:
        assert (transition.state, tables.writes) == (head.state, {})
        return "duplicate" if isinstance(error, DuplicateRecordError) else error.code
    return "valid"


def commit_updates(consortium, ledger, members):
    updates = [consortium.create_update(ledger.head, member) for member in members]
    consortium.commit(ledger, *updates)
    return updates


def sign_as_compared(consortium, record, compared_index):
    """Return the update `record` with a ComparedRequest, under its member's first submit key."""
    statement = record.signed.statement
    request = ComparedRequest(statement, bytes(64), list_holders(record.receipts), "", compared_index)
    signature = consortium.sign(get_key(statement.member, "submit").public_key, *request.get_signed_value())
    return replace(record, signed=replace(request, signature=signature))
