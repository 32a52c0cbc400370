"""A generator on an in-memory ledger, for tests without a cluster."""

from fedvault.formats.governance import AddAuditor
from fedvault.ledger.proposals.governance_changes import get_public_keys
from tests.adversary.generator import MessageGenerator
from tests.adversary.view import LedgerView
from tests.support import governance, repair
from tests.support.consortium import Consortium, get_key

NAME, ADDRESSES = "member-00", [f"127.0.0.1:{10000 + index}" for index in range(60)]


def create_generator(seed, consortium=None):
    consortium = consortium or Consortium(5)
    ledger = consortium.create_ledger()
    secrets = {name: [get_key(NAME, name).seed] for name in get_public_keys(ledger.head.config.members[0])}
    generator = MessageGenerator(LedgerView(ledger, NAME), secrets, ADDRESSES, seed, round_count=1)
    consortium.run_round(ledger)
    consortium.commit(ledger, consortium.create_evaluation(ledger.head, 0, NAME))
    addition = AddAuditor(governance.create_auditor("auditor-1"))
    for proposer in (NAME, "member-01"):
        consortium.commit(
            ledger, governance.create_proposal(consortium, ledger.head, addition, proposer=proposer)
        )
    consortium.commit(ledger, repair.create_state_record(consortium, ledger.head, 2, "lost"))
    for block in ledger.store.blocks:
        generator.mutator.observe_value(block)
    return generator
