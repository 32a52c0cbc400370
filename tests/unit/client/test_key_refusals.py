"""The refusal of a client's key is final only if a quorum of validators that are up to date gives it."""

import pytest

from fedvault.errors import RefusedError
from fedvault.ledger.access.refusals import UNCONFIRMED_REFUSAL, ExitRefusalError, RefusalCause, describe_exit
from fedvault.network.pool import ConnectionPool
from fedvault.remote.validators import ValidatorPool
from tests.support.consortium import create_genesis, get_key
from tests.support.virtual_time import run_in_virtual_time


def ask_validators(causes):
    """The validators refuse the key in order, with `causes`. The next one answers."""

    async def ask():
        pool = ConnectionPool(get_key("auditor-0", "client"))
        validators = ValidatorPool(pool, "member-00", create_genesis(4).config, None)

        async def attempt(endpoint, wait_ms):
            if (index := validators.endpoints.index(endpoint)) < len(causes):
                raise RefusedError(f"the key is not authorized: {causes[index]}")
            return "answer"

        return await validators.ask_any(attempt, 1.0)

    return run_in_virtual_time(ask())[0]


@pytest.mark.parametrize("causes", [[RefusalCause.UNKNOWN_KEY] * 2, [UNCONFIRMED_REFUSAL] * 3])
def test_lagging_lying_or_former_validators_do_not_lock_out_a_new_key(causes):
    assert ask_validators(causes) == "answer"


def test_quorum_refuses_a_key():
    with pytest.raises(RefusedError, match="its owner is removed"):
        ask_validators([RefusalCause.REMOVED] * 3)


def test_more_than_f_validators_prove_a_removal_but_no_suspension():
    """A removed home cannot learn that the other validators of its config have left too."""
    removal, suspension = (
        cause + describe_exit(7, bytes(32)) for cause in (RefusalCause.REMOVED, RefusalCause.SUSPENDED)
    )
    for causes in ([suspension] * 2, [removal, suspension], [RefusalCause.UNKNOWN_KEY, removal]):
        assert ask_validators(causes) == "answer"
    with pytest.raises(ExitRefusalError, match="its owner is removed"):
        ask_validators([removal] * 2)


def raise_refusals(messages):
    """Return the error of a request that the validators refuse in order, with `messages`."""

    async def ask():
        pool = ConnectionPool(get_key("auditor-0", "client"))
        validators = ValidatorPool(pool, "member-00", create_genesis(4).config, None)

        async def attempt(endpoint, wait_ms):
            raise RefusedError(messages[validators.endpoints.index(endpoint)], "replay")

        with pytest.raises(RefusedError) as caught:
            await validators.ask_any(attempt, 1.0)
        return caught.value

    return run_in_virtual_time(ask())[0]


def test_message_of_one_validator_is_attributed_to_it():
    assert str(raise_refusals(["it is a replay"] * 4)) == "it is a replay"
    error = raise_refusals(["it is a replay", "delete your home", "it is a replay", "it is a replay"])
    first, second = str(error).splitlines()[1:]
    assert (error.code, first) == ("replay", "according to member-00: it is a replay")
    assert second.startswith("according to member-") and second.endswith(": delete your home")


def test_refusal_reports_an_execution_only_if_a_correct_validator_names_its_proposal():
    true_message = RefusalCause.SUSPENDED + describe_exit(17, bytes(32))
    false_message = "\n".join([RefusalCause.SUSPENDED + describe_exit(5, bytes([1] * 32))] * 3)
    error = raise_refusals([false_message, *(f"address {index}: {true_message}" for index in range(3))])
    assert (error.proposal_digest, error.executed_index) == (bytes(32), 17)
    assert not isinstance(raise_refusals([false_message, *[RefusalCause.REMOVED] * 3]), ExitRefusalError)
