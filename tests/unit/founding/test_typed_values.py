"""A typed value gets the meaning that its author intended, or is refused."""

import pytest

from fedvault.errors import InvalidInputError
from fedvault.founding.settings import read_settings
from fedvault.governance.plan_drafts import take_task_changes
from fedvault.runtime.setting_values import parse_number


def read_hyperparameters(tmp_path, line, template="{}"):
    text = f'[plan.hyperparameters]\n{line}\n[[members]]\nname = "north"\n'
    (tmp_path / "consortium.toml").write_text(template.format(text))
    return read_settings(tmp_path / "consortium.toml").plan.hyperparameters


@pytest.mark.parametrize(
    ("line", "expected"),
    [
        ('learning_rate = "2e-5"', 2e-5),
        ('warmup_steps = "10"', 10),
        ("bf16\N{NO-BREAK SPACE}= false", False),
        ('lr_scheduler_type = "cosine"', "cosine"),
        ("run_name = '\"007\"'", "007"),
    ],
)
@pytest.mark.parametrize("template", ["{}", "```toml\r\n{}```\n"])
def test_hyperparameter_gets_its_type(tmp_path, line, expected, template):
    (actual,) = read_hyperparameters(tmp_path, line, template).values()
    assert (actual, type(actual)) == (expected, type(expected))


@pytest.mark.parametrize(
    "line",
    [
        'learning_rate = "0,0005"',
        "learning_rate = true",
        "adam_beta1 = 9",
        'bf16 = "false"',
        'run_name = "007"',
    ],
)
def test_wrong_or_ambiguous_hyperparameter_is_refused(tmp_path, line):
    with pytest.raises(InvalidInputError, match=f"plan.hyperparameters.{line.split()[0]} is"):
        read_hyperparameters(tmp_path, line)


@pytest.mark.parametrize("name", ["learning_rate", "label_smoothing_factor"])
def test_proposal_refuses_a_decimal_comma(name):
    with pytest.raises(InvalidInputError, match=f"{name} is '0,0005'"):
        take_task_changes("default", [(f"plan.hyperparameters.{name}", "0,0005")])


@pytest.mark.parametrize(("key", "text"), [("link_mbit", "125MBps"), ("node_capacity_bytes", "8 Tb")])
def test_bits_and_bytes_are_not_confused(key, text):
    with pytest.raises(InvalidInputError, match="B means bytes"):
        parse_number(key, text)
