"""The rules for generations and shares of the group keys, applied to a ledger in memory."""

from contextlib import suppress
from itertools import groupby, product

import pytest
from msgspec.structs import replace

from fedvault.errors import InvalidInputError, RefusedError, UnavailableError
from fedvault.formats import governance as formats
from fedvault.formats import v1
from fedvault.formats.config import DEFAULT_TASK, GROUPS, ROUND_KEY_COUNT, GroupKey, KeyId, WrappedSecret
from fedvault.formats.encoding import encode
from fedvault.formats.key_records import SecretShare
from fedvault.ledger.access.group_keys import build_group_key_row
from fedvault.ledger.budgets import KEY_ROTATIONS
from fedvault.ledger.transition import DuplicateRecordError
from tests.support.consortium import create_digest, create_member
from tests.support.governance import create_auditor
from tests.support.ledger_scenario import Scenario
from tests.unit.ledger.support import get_outcome

REPLACE_AGGREGATOR = formats.SetAggregators(("member-06",), ("member-02",))


@pytest.fixture
def scenario():
    return Scenario()


def create_generation(scenario, group, **options):
    return scenario.consortium.create_key_generation(scenario.ledger.head, group, **options)


def create_share(group, generation, reader_key, ciphertext=bytes(range(80)), round_number=None):
    wrapped = WrappedSecret(reader_key, ciphertext, round_number)
    return SecretShare(KeyId(DEFAULT_TASK, group, generation), wrapped)


def list_due_groups(scenario):
    return [key.group for key in scenario.config.group_keys if key.needs_rotation]


def list_round_generations(scenario):
    return [key.generation for key in scenario.ledger.head.round_config.group_keys]


def commit_update(scenario):
    scenario.commit(scenario.consortium.create_update(scenario.ledger.head, "member-05"))


@pytest.mark.parametrize(
    ("change", "has_update", "expected"),
    [
        (REPLACE_AGGREGATOR, False, [1, 1]),
        (formats.SetState("auditor-0", "suspended"), False, [1, 1]),
        (formats.SetState("member-06", "suspended"), False, [0, 1]),
        (REPLACE_AGGREGATOR, True, [0, 0]),
    ],
)
def test_round_without_an_update_adopts_the_keys_that_a_former_reader_lacks(
    scenario, change, has_update, expected
):
    if has_update:
        commit_update(scenario)
    update = scenario.consortium.create_update(scenario.ledger.head, "member-04")
    scenario.commit_changes(change)
    assert get_outcome(scenario.ledger, update) == ("valid" if has_update else "unavailable")
    scenario.consortium.rotate_due_keys(scenario.ledger)
    assert (scenario.state.round.number, list_round_generations(scenario)) == (1, expected)
    assert get_outcome(scenario.ledger, update) == ("invalid_input" if expected[0] else "valid")


def test_generation_needs_the_aggregator_threshold_and_exactly_the_readers(scenario):
    record = create_generation(scenario, "updates")
    key = record.key
    scenario.assert_refused(record, match="not due")
    scenario.commit_changes(formats.RotateGroupKey("updates"))
    for signers in (["member-00"], ["member-00"] * 2, ["member-00", "member-06"]):
        scenario.assert_refused(create_generation(scenario, "updates", signers=signers), match="aggregator")
    scenario.assert_refused(replace(record, key=replace(key, public_key=bytes(32))), match="signature")
    for invalid in (
        replace(key, generation=2),
        replace(key, task="other"),
        replace(key, version=1),
        replace(key, needs_rotation=True),
        replace(key, round_keys=b""),
        replace(key, round_keys=key.round_keys[32:]),
        replace(key, wrapped_secrets=key.wrapped_secrets[1:]),
        replace(key, wrapped_secrets=(*key.wrapped_secrets, WrappedSecret(bytes(32), b""))),
    ):
        scenario.assert_refused(
            create_generation(scenario, "updates", key=invalid), (RefusedError, InvalidInputError)
        )
    scenario.commit(record)
    scenario.assert_refused(record, DuplicateRecordError)
    assert scenario.config.get_group_key("updates") == key
    assert list_round_generations(scenario) == [0, 0]
    scenario.run_round()
    assert list_round_generations(scenario) == [1, 0]


def test_version_1_records_are_invalid(scenario):
    key = create_generation(scenario, "updates").key
    for record in (v1.UpgradeRecord(2), v1.GroupKeyRecord(key, bytes(32), bytes(64))):
        scenario.assert_refused(record, InvalidInputError, "version 4 ledger takes no")


def test_generation_is_void_once_a_reader_leaves(scenario):
    scenario.commit_changes(formats.RotateGroupKey("models"))
    record = create_generation(scenario, "models")
    scenario.commit_changes(formats.SetState("member-06", "suspended"))
    assert list_due_groups(scenario) == ["models"]
    scenario.assert_refused(record, match="readers")


def test_replaced_aggregator_key_voids_and_ends_the_generations_that_it_could_propose(scenario):
    """A thief of the signing key chooses a generation's secret without any decryption key."""
    scenario.commit_changes(*map(formats.RotateGroupKey, GROUPS))
    scenario.commit(create_generation(scenario, "updates"))
    withheld = create_generation(scenario, "models", signers=["member-00", "member-01"])
    scenario.ledger.check_record(withheld)
    scenario.commit(scenario.create_key_rotation("member-02", "aggregator"))
    assert list_due_groups(scenario) == list(GROUPS)
    scenario.assert_refused(withheld, match="signature")


@pytest.mark.parametrize("key_name", ["decryption", "aggregator-decryption"])
def test_reader_cannot_register_a_key_to_which_nothing_can_be_wrapped(scenario, key_name):
    edit = scenario.create_edit("member-02", formats.SetKey(key_name, bytes(32)))
    scenario.assert_refused(edit, InvalidInputError, "large order")


def test_registering_a_generations_public_key_does_not_block_it(scenario):
    scenario.commit_changes(REPLACE_AGGREGATOR)
    public_key = create_member(9).decryption_key
    key = replace(create_generation(scenario, "updates").key, public_key=public_key)
    scenario.commit(scenario.create_edit("member-02", formats.SetKey("aggregator-decryption", public_key)))
    scenario.commit(create_generation(scenario, "updates", key=key))
    assert list_due_groups(scenario) == ["models"]


def test_round_takes_no_update_under_the_key_of_a_former_reader(scenario):
    scenario.commit_changes(REPLACE_AGGREGATOR, formats.RollBack(0, create_digest("model", 0)))
    scenario.commit_changes(formats.SetWeight("member-01", 99))
    old_update = scenario.consortium.create_update(scenario.ledger.head, "member-00")
    for group in GROUPS:
        update = scenario.consortium.create_update(scenario.ledger.head, "member-00")
        scenario.assert_refused(update, UnavailableError, "new group keys")
        scenario.commit(create_generation(scenario, group))
    assert (scenario.state.round.number, list_round_generations(scenario)) == (2, [1, 1])
    assert scenario.ledger.head.round_config.members[1].weight == 2
    scenario.assert_refused(old_update, InvalidInputError, "key_generation=0")
    scenario.run_round()


def test_keys_rotate_by_age_and_block_only_an_overdue_round(scenario):
    scenario.commit_changes(formats.SetParameters(key_rotation_rounds=3))
    generations = []
    for _ in range(8):
        assert not scenario.ledger.head.round_config.awaits_keys
        generations.append(list_round_generations(scenario))
        scenario.run_round()
    assert generations == [[index // 3] * 2 for index in range(8)]
    scenario.commit_changes(formats.RollBack(8, create_digest("model", 8)))
    assert scenario.ledger.head.round_config.awaits_keys


@pytest.mark.parametrize(
    "intervals", [{}, {1: 10**9}, {101: 100, 199: 143, 285: 144}], ids=["default", "never", "changing"]
)
@pytest.mark.parametrize("is_rolled_back", [False, True])
def test_no_two_rounds_of_a_generation_have_the_same_round_key(scenario, intervals, is_rolled_back):
    """A rollback that replaces an aggregator opens round 144 without a key, which gives the longest span."""
    generations = []
    while (number := scenario.state.round.number) < 2 * ROUND_KEY_COUNT + 10:
        if number in intervals:
            scenario.commit_changes(formats.SetParameters(key_rotation_rounds=intervals[number]))
        scenario.consortium.rotate_due_keys(scenario.ledger)
        generations.append(list_round_generations(scenario)[0])
        if is_rolled_back and number in (143, 287):
            changes = [REPLACE_AGGREGATOR] if number == 143 else []
            scenario.commit_changes(*changes, formats.RollBack(0, create_digest("model", 0)))
        else:
            scenario.run_round()
    longest = max(len(list(rounds)) for _, rounds in groupby(generations))
    assert longest <= ROUND_KEY_COUNT
    if is_rolled_back and len(intervals) < 2:
        assert longest == ROUND_KEY_COUNT


def test_only_a_new_aggregator_gets_a_round_secret_and_only_that_of_the_current_round(scenario):
    scenario.run_round()
    commit_update(scenario)
    auditor = create_auditor("auditor-1")
    scenario.commit_changes(REPLACE_AGGREGATOR, formats.AddAuditor(auditor))
    for group in GROUPS:
        scenario.commit(create_generation(scenario, group))
    members = scenario.config.members
    new_key = members[6].aggregator.decryption_key
    reader_keys = [
        new_key,
        members[2].aggregator.decryption_key,
        members[6].decryption_key,
        auditor.decryption_key,
    ]

    def find_shareable():
        shareable = set()
        for reader_key, group, generation, number in product(reader_keys, GROUPS, range(2), range(1, 5)):
            share = create_share(group, generation, reader_key, round_number=number)
            with suppress(RefusedError):
                scenario.ledger.check_record(scenario.create_shares("auditor-0", share))
                shareable.add((reader_key, group, generation, number))
        return shareable

    assert find_shareable() == {(new_key, "updates", 0, 2)}
    scenario.commit(scenario.create_shares("member-00", create_share("updates", 0, new_key, bytes(80), 2)))
    assert find_shareable() == {(new_key, "updates", 0, 2)}
    scenario.commit(scenario.consortium.create_close(scenario.ledger.head))
    scenario.run_round()
    assert find_shareable() == set()


def test_round_that_awaits_a_generation_has_no_secret_to_share(scenario):
    scenario.commit_changes(REPLACE_AGGREGATOR, formats.RollBack(0, create_digest("model", 0)))
    share = create_share("updates", 0, scenario.config.members[6].aggregator.decryption_key, round_number=2)
    scenario.assert_refused(scenario.create_shares("auditor-0", share), match="may not have")


def test_share_of_a_round_secret_does_not_block_that_of_the_generation(scenario):
    """Else an auditor that copies a new aggregator's key would void every record of that signer."""
    commit_update(scenario)
    scenario.commit_changes(REPLACE_AGGREGATOR)
    reader_key = scenario.config.members[6].aggregator.decryption_key
    scenario.commit(scenario.create_shares("member-00", create_share("updates", 0, reader_key, bytes(80), 1)))
    scenario.commit(scenario.create_edit("auditor-0", formats.SetKey("decryption", reader_key)))
    scenario.commit(scenario.create_shares("member-00", share := create_share("updates", 0, reader_key)))
    key = scenario.ledger.tables.get(build_group_key_row(share.key_id), GroupKey)
    assert [item.round_number for item in key.wrapped_secrets] == [1, None]


def test_rotations_of_a_decryption_key_are_limited_and_do_not_grow_the_config(scenario):
    sizes = set()
    for _ in range(KEY_ROTATIONS.capacity):
        scenario.commit(scenario.create_key_rotation("member-06", "decryption"))
        scenario.commit(create_generation(scenario, "models"))
        sizes.add(len(encode(scenario.config)))
    assert len(sizes) == 1
    scenario.run_round()
    for key_name in ("decryption", "aggregator-decryption", "aggregator", "validator"):
        scenario.assert_refused(scenario.create_key_rotation("member-06", key_name), match="in period 144")


def test_new_aggregator_rotates_the_updates_key_and_new_auditor_does_not(scenario):
    scenario.commit_changes(formats.AddAuditor(create_auditor("auditor-1")))
    scenario.commit_changes(
        formats.AddMember(create_member(7)), formats.SetParameters(governance_threshold=6)
    )
    assert list_due_groups(scenario) == []
    scenario.commit_changes(
        formats.SetAggregators(("member-07",), ()), formats.SetParameters(aggregator_threshold=3)
    )
    assert list_due_groups(scenario) == ["updates"]


def test_new_readers_get_only_the_generations_of_their_role(scenario):
    for _ in range(2):
        scenario.commit_changes(*map(formats.RotateGroupKey, GROUPS))
        scenario.run_round()
    # Round 3 has generation 2; its parent, model 2, has generation 1.
    member, auditor = create_member(7), create_auditor("auditor-1")
    scenario.commit_changes(
        formats.AddMember(member),
        formats.AddAuditor(auditor),
        formats.SetAggregators(("member-07",), ("member-00",)),
        formats.SetParameters(governance_threshold=6),
    )

    def find_shareable(reader_key):
        shareable = set()
        for group, generation in product(GROUPS, range(4)):
            with suppress(RefusedError):
                scenario.ledger.check_record(
                    scenario.create_shares("auditor-0", create_share(group, generation, reader_key))
                )
                shareable.add((group, generation))
        return shareable

    assert len(find_shareable(auditor.decryption_key)) == 6
    assert find_shareable(member.decryption_key) == {("models", 1), ("models", 2)}
    assert find_shareable(member.aggregator.decryption_key) == {("models", 1), ("models", 2)}
    assert find_shareable(create_member(8).decryption_key) == set()
    scenario.commit(scenario.create_shares("member-01", create_share("models", 1, member.decryption_key)))
    scenario.commit_changes(
        formats.RollBack(1, create_digest("model", 1)), formats.SetParameters(update_readers="members")
    )
    assert find_shareable(member.decryption_key) == {("models", 0), ("models", 2)}
    assert find_shareable(member.aggregator.decryption_key) == {("models", 0), ("models", 2)}


def test_each_signer_shares_once_and_displaces_no_other_share(scenario):
    reader_key = scenario.config.members[1].decryption_key
    invalid, other, valid = (create_share("models", 0, reader_key, bytes([index]) * 80) for index in range(3))
    scenario.assert_refused(scenario.create_shares("member-00", invalid, other), match="has it from")
    scenario.assert_refused(scenario.create_shares("member-00-validator", invalid), match="needs the key")
    record = scenario.create_shares("member-00", invalid)
    scenario.assert_refused(replace(record, shares=(other,)), match="signature")
    scenario.commit(record)
    scenario.assert_refused(record, DuplicateRecordError)
    scenario.assert_refused(scenario.create_shares("member-00", other), match="has it from")
    scenario.commit(scenario.create_shares("auditor-0", valid))
    scenario.assert_refused(scenario.create_shares("member-02", valid), match="already has")
    key = scenario.ledger.tables.get(build_group_key_row(valid.key_id), GroupKey)
    assert key.wrapped_secrets == (invalid.wrapped, valid.wrapped)
