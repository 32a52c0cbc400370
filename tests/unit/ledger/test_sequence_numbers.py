"""A member's sequence number never decreases, so what it has signed counts once and in order."""

import pytest

from fedvault.errors import RefusedError
from fedvault.ledger.proposals.governance import DISABLE_SUBMIT_KEY
from tests.support import governance, repair
from tests.support.consortium import Consortium

NAME, NODE_ID = "member-00", 0


def test_submit_key_can_be_disabled_again_after_a_loss_declaration():
    consortium = Consortium()
    ledger = consortium.create_ledger()
    consortium.commit(ledger, governance.create_edit(consortium, ledger.head, NAME, *DISABLE_SUBMIT_KEY))
    consortium.commit(ledger, governance.create_key_rotation(consortium, ledger.head, NAME, "submit"))
    consortium.commit(ledger, repair.create_loss_record(consortium, ledger.head, NODE_ID))
    consortium.commit(ledger, governance.create_edit(consortium, ledger.head, NAME, *DISABLE_SUBMIT_KEY))
    assert ledger.head.config.members_by_name[NAME].submit_key is None


def test_superseded_edit_stays_invalid_after_a_loss_declaration():
    consortium = Consortium()
    ledger = consortium.create_ledger()
    superseded = governance.create_key_rotation(consortium, ledger.head, NAME, "admin")
    consortium.commit(ledger, governance.create_key_rotation(consortium, ledger.head, NAME, "client"))
    consortium.commit(ledger, repair.create_loss_record(consortium, ledger.head, NODE_ID))
    with pytest.raises(RefusedError, match="sequence=0, expected 1"):
        ledger.check_record(superseded)
