"""The ledger's rules for masked rounds."""

from tests.support.ledger_scenario import Scenario


def test_masked_rounds_end_with_models():
    scenario = Scenario(privacy="masked")
    for number in (1, 2, 3):
        assert scenario.state.masked_round.round_id == number
        scenario.run_round()
        assert scenario.state.round.parent.round_number == number
