"""Withdrawing an evaluation, such as one that a stolen submit key has signed."""

from fedvault.client.session import Session
from fedvault.client.submitting.signing_keys import check_member_home
from fedvault.client.task_selection import check_task_named
from fedvault.formats.encoding import Tag
from fedvault.formats.evaluations import EvaluationWithdrawalRecord
from fedvault.governance.own_keys import load_admin_key


async def withdraw_evaluation(session: Session, round_number: int) -> int:
    """Withdraw the member's evaluation of that round's model, and return the withdrawal's ledger index."""
    check_member_home(session)
    await check_task_named(session)
    key = load_admin_key(session.home, (await session.ledger.read_barrier()).config)
    value = (session.ledger.get_round_id(round_number), session.home.name)
    signature = key.sign(Tag.EVALUATION_WITHDRAWAL, session.genesis.consortium_id, value)
    return (await session.ledger.submit_record(EvaluationWithdrawalRecord(*value, signature))).ledger_index
