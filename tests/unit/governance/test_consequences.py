"""The settings that a refused proposal names."""

import re

import pytest
from msgspec.structs import replace

from fedvault.errors import InvalidInputError
from fedvault.formats.blobs import Code
from fedvault.formats.config import StorageParameters
from fedvault.formats.governance import Redundancy, SetState
from fedvault.governance.consequences import add_accepted_risks
from fedvault.governance.drafts import parse_parameters
from fedvault.governance.proposals import add_threshold_changes
from fedvault.ledger.proposals.governance_changes import apply_changes
from tests.support.consortium import create_genesis


@pytest.mark.parametrize(
    ("code", "caps", "expected_text", "expected_redundancy"),
    [
        (Code(3, 3), (1, 3), "all its shards with `--set member_cap 2 --set data_shards 2`", (0, 1, 1)),
        (Code(5, 3), (2, 3), "all its shards with `--set region_cap 4 --set data_shards 3`", (0, 1, 0)),
        (Code(8, 4), (2, 4), "first need 4 more storage node(s)", (4, 0, 0)),
    ],
)
def test_refused_removal_names_settings_that_fit(code, caps, expected_text, expected_redundancy):
    config = replace(create_genesis(7).config, storage=StorageParameters(code, *caps, 1800.0))
    changes = add_threshold_changes(config, [SetState(f"member-0{index}", "removed") for index in (3, 4, 5)])
    with pytest.raises(InvalidInputError, match=re.escape(expected_text)) as refusal:
        add_accepted_risks(config, config, changes, accepts_risks=True)
    changes.append(parse_parameters(config, re.findall(r"--set (\w+) (\d+)", str(refusal.value))))
    expected = [*changes, Redundancy(code, *expected_redundancy)]
    assert add_accepted_risks(config, config, changes, accepts_risks=True) == expected


@pytest.mark.parametrize(("parity_shards", "expected_losses"), [(1, (0, 0)), (2, (1, 0))])
def test_code_that_survives_fewer_losses_needs_accepted_risks(parity_shards, expected_losses):
    config = replace(create_genesis(7).config, storage=StorageParameters(Code(3, 3), 2, 3, 1800.0))
    changes = [parse_parameters(config, [("parity_shards", str(parity_shards))])]
    with pytest.raises(InvalidInputError, match=rf"code 3\+{parity_shards} .* --accept-risks"):
        add_accepted_risks(config, config, changes, accepts_risks=False)
    expected = [*changes, Redundancy(Code(3, parity_shards), 0, *expected_losses)]
    assert add_accepted_risks(config, config, changes, accepts_risks=True) == expected


@pytest.mark.parametrize("assignment", [("data_shards", "2"), ("data_shards", "4"), ("parity_shards", "4")])
def test_code_that_survives_as_many_losses_is_no_risk(assignment):
    config = replace(create_genesis(7).config, storage=StorageParameters(Code(3, 3), 2, 3, 1800.0))
    changes = [parse_parameters(config, [assignment])]
    assert add_accepted_risks(config, config, changes, accepts_risks=False) == changes


def test_caps_that_weaken_the_next_rounds_code_need_accepted_risks():
    round_config = replace(create_genesis(7).config, storage=StorageParameters(Code(2, 3), 2, 2, 1800.0))
    changes = [parse_parameters(round_config, [("parity_shards", "2")])]
    config = apply_changes(round_config, round_config, changes)
    changes = [parse_parameters(config, [("member_cap", "3"), ("region_cap", "3")])]
    with pytest.raises(InvalidInputError, match=r"code 2\+2 .* --accept-risks"):
        add_accepted_risks(config, round_config, changes, accepts_risks=False)


def test_risk_of_an_earlier_code_does_not_replace_that_of_the_new_code():
    storage = StorageParameters(Code(3, 3), 2, 2, 1800.0)
    config = replace(create_genesis(7).config, storage=storage, earlier_codes=(Code(3, 2),))
    changes = [
        parse_parameters(
            config, [("data_shards", "4"), ("parity_shards", "2"), ("member_cap", "3"), ("region_cap", "3")]
        )
    ]
    assert Redundancy(Code(4, 2), 0, 0, 0) in add_accepted_risks(config, config, changes, accepts_risks=True)
