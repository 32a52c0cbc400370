"""A plan as people type it, in `--set` and in the configuration file."""

import pytest

from fedvault.errors import InvalidInputError
from fedvault.formats.governance import SetMinWeightShare, SetPlan
from fedvault.founding.settings import convert_settings
from fedvault.governance.plan_drafts import take_task_changes


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("1e-3", 0.001),
        (".5", 0.5),
        ("8", 8),
        ("False", False),
        ("Cosine", "Cosine"),
        ('"8"', "8"),
        ("None", None),
    ],
)
def test_hyperparameter_keeps_its_type(text, expected):
    (change,), _ = take_task_changes("b", [("plan.hyperparameters.Run-Name", text)])
    assert repr(change) == repr(SetPlan("b", (("hyperparameters.run_name", expected),)))


def test_other_parameters_are_left():
    assignments = [("Rule", "mean"), ("rounds.min_weight_share", "1"), ("steps", "1_000")]
    expected = [SetMinWeightShare("b", 1.0), SetPlan("b", (("steps", 1000),))]
    assert take_task_changes("b", assignments) == (expected, assignments[:1])


@pytest.mark.parametrize(
    ("assignments", "message"),
    [
        ([("plan.steps", "many")], "plan.steps is 'many'"),
        ([("plan.momentum", "1")], "plan.momentum: Expected `float` < 1"),
        ([("plan.learning_rate", "1")], "or hyperparameters.NAME"),
        ([("plan.hyperparameters.a", "1e999")], "plan.hyperparameters.a is inf"),
        ([("plan.hyperparameters.a", "nan")], "plan.hyperparameters.a is nan"),
        ([("plan.hyperparameters.a", "\udcff")], "plan.hyperparameters.a is"),
        ([("plan.hyperparameters.a", "9" * 30)], "plan.hyperparameters.a is"),
        ([("min_weight_share", "50")], "from 0 to 1"),
        ([("plan.steps", "1"), ("plan.Steps", "2")], "same name"),
    ],
)
def test_invalid_assignment_names_its_cause(assignments, message):
    with pytest.raises(InvalidInputError, match=message):
        take_task_changes("b", assignments)


@pytest.mark.parametrize(
    ("plan", "message"),
    [
        ({"step": 1}, "did you mean steps"),
        ({"last_round": 0}, "plan.last_round"),
        ({"hyperparameters": {"a": [1]}}, "plan.hyperparameters"),
        ({"hyperparameters": {"Rate": 1}}, "'Rate' does not match"),
    ],
)
def test_invalid_plan_in_the_configuration_file_names_its_key(plan, message):
    with pytest.raises(InvalidInputError, match=message):
        convert_settings({"members": [{"name": "north"}], "plan": plan})
