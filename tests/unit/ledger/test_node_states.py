"""A storage node's own key reinstates it. In version 3 it also declares it lost, and a wait applies."""

import random
from contextlib import suppress
from functools import partial

import pytest
from msgspec.structs import replace

from fedvault.errors import IntegrityError, InvalidInputError, RefusedError
from fedvault.formats.blobs import Code
from fedvault.formats.encoding import Tag, encode
from fedvault.formats.governance import SetParameters, SetRoles
from fedvault.formats.repair import OwnNodeStateRecord
from fedvault.ledger.budgets import CONFIG_CHANGES, NODE_CHANGES
from fedvault.ledger.config_rows import find_config
from fedvault.ledger.config_rules import check_config
from fedvault.ledger.rules import apply_record
from fedvault.ledger.tables import Table
from fedvault.ledger.transition import DuplicateRecordError
from tests.support.consortium import get_key
from tests.support.governance import list_node_additions
from tests.support.ledger_scenario import Scenario
from tests.support.repair import (
    create_loss_record,
    create_own_state_record,
    create_state_record,
    sign_timed_votes,
)

NODE_ID, OWNER = 12, "member-06"
MINUTE_MS = 60_000
DAY_MS = 1440 * MINUTE_MS


@pytest.fixture(autouse=True)
def disable_upgrade_check(monkeypatch):
    monkeypatch.setattr("fedvault.ledger.chain.check_upgraded", lambda config, record: None)


class NodeScenario(Scenario):
    def __init__(self, member_count=7, version=3):
        super().__init__(member_count, version=version)

    def create_own_change(self, state, time_ms=0, node_id=NODE_ID):
        return create_own_state_record(self.consortium, self.ledger.head, node_id, state, time_ms)

    def create_declaration(self, declarer, time_ms=0, node_id=NODE_ID):
        if declarer == "node":
            return self.create_own_change("lost", time_ms, node_id)
        return create_loss_record(self.consortium, self.ledger.head, node_id, time_ms=time_ms)

    def set_state_as_admin(self, state):
        self.commit(create_state_record(self.consortium, self.ledger.head, NODE_ID, state))

    def reinstate_after_wait(self, declarer, time_ms, wait_ms):
        """Declare the node at `time_ms`, check that it waits for exactly `wait_ms`, and return the end."""
        self.commit(self.create_declaration(declarer, time_ms))
        assert self.config.nodes[NODE_ID].loss_history.declared_by == declarer
        self.assert_refused(self.create_own_change("active", time_ms + wait_ms - 1), match="may reinstate")
        self.commit(self.create_own_change("active", time_ms + wait_ms))
        assert self.config.nodes[NODE_ID].state == "active"
        return time_ms + wait_ms


@pytest.fixture
def scenario():
    return NodeScenario()


def test_wait_doubles_with_each_declaration_up_to_a_day_and_resets_after_a_week(scenario):
    time_ms = 0
    for index, minutes in enumerate([30, 60, 120, 240, 480, 960, 1440, 1440]):
        time_ms = scenario.reinstate_after_wait(
            ("node", "validators")[index % 2], time_ms, minutes * MINUTE_MS
        )
    time_ms = scenario.reinstate_after_wait("node", time_ms + 7 * DAY_MS - 1, DAY_MS)
    scenario.reinstate_after_wait("node", time_ms + 7 * DAY_MS, 30 * MINUTE_MS)


def test_tolerated_validators_cannot_shorten_or_extend_the_wait(scenario):
    def date_record(record, *times_ms):
        arguments = (scenario.consortium, scenario.config, Tag.NODE_CHANGE_TIME, record.change)
        votes = sign_timed_votes(*arguments, dict(enumerate(times_ms)))
        return OwnNodeStateRecord(record.change, record.signature, *votes)

    scenario.commit(date_record(scenario.create_own_change("lost"), 2**53, 2**53, 0, 0, 0))
    record = scenario.create_own_change("active")
    scenario.assert_refused(date_record(record, DAY_MS, DAY_MS, 0, 0, 0), match="may reinstate")
    scenario.assert_refused(date_record(record, *[DAY_MS] * 4), IntegrityError)
    scenario.assert_refused(replace(record, times_ms=(DAY_MS,) * 7), IntegrityError)
    scenario.assert_refused(replace(record, times_ms=record.times_ms + (DAY_MS,) * 8), IntegrityError)
    scenario.commit(date_record(record, 0, 0, *[30 * MINUTE_MS] * 3))


def test_only_the_nodes_key_signs_its_changes_and_none_can_be_replayed(scenario):
    record = scenario.create_own_change("lost")
    for key_name in ("storage-1", "admin", "validator"):
        signature = get_key(OWNER, key_name).sign(
            Tag.OWN_NODE_STATE, scenario.consortium.consortium_id, record.change
        )
        scenario.assert_refused(replace(record, signature=signature), match="signature")
    scenario.assert_refused(scenario.create_own_change("draining"), InvalidInputError)
    scenario.reinstate_after_wait("validators", 0, 30 * MINUTE_MS)
    scenario.assert_refused(record, match="sequence=0")
    scenario.commit(record := scenario.create_own_change("lost"))
    scenario.set_state_as_admin("active")
    scenario.assert_refused(record, DuplicateRecordError)


@pytest.mark.parametrize("steps", ["lost", "draining", "node lost", "validators lost", "draining validators"])
def test_node_does_not_undo_a_state_that_the_admin_key_set(scenario, steps):
    for step in steps.split():
        if step in ("node", "validators"):
            scenario.commit(scenario.create_declaration(step))
        else:
            scenario.set_state_as_admin(step)
    scenario.assert_refused(scenario.create_own_change("active", DAY_MS), match="no automatic declaration")
    scenario.assert_refused(scenario.create_own_change("lost", DAY_MS), (RefusedError, DuplicateRecordError))


@pytest.mark.parametrize("version", [3, 4])
def test_node_stays_lost_after_a_proposal_has_retired_it(version):
    scenario = NodeScenario(version=version)
    scenario.commit(scenario.create_declaration("validators"))
    scenario.commit_changes(SetRoles(OWNER, removed=("storage",)))
    scenario.commit_changes(SetRoles(OWNER, added=("storage",)))
    scenario.assert_refused(scenario.create_own_change("active", DAY_MS), match="no automatic declaration")


def test_node_returns_beside_a_replacement_with_its_address_only_from_version_4():
    scenario = NodeScenario(version=4)
    scenario.commit(scenario.create_declaration("validators"))
    address = scenario.config.nodes[NODE_ID].endpoint.address
    scenario.commit(scenario.create_edit(OWNER, *list_node_additions(OWNER, [2], address)))
    check_config(replace(scenario.config, version=3))
    scenario.commit(scenario.create_own_change("active", DAY_MS))
    with pytest.raises(InvalidInputError, match="same address"):
        check_config(replace(scenario.config, version=3))


def test_loss_record_of_version_2_permits_no_reinstatement_and_version_3_refuses_it(scenario):
    transition = scenario.ledger.begin_transition(scenario.ledger.head)
    transition.config = replace(transition.config, version=2)
    apply_record(transition, record := create_loss_record(scenario.consortium, transition, NODE_ID))
    node = transition.config.nodes[NODE_ID]
    assert node.state == "lost" and not node.is_temporarily_lost
    scenario.assert_refused(record, InvalidInputError, "takes no node_loss")


@pytest.mark.parametrize(("declarer", "version"), [("node", 3), ("validators", 3), ("validators", 4)])
def test_automatic_change_stores_no_whole_config_and_every_config_stays_readable(declarer, version):
    scenario = NodeScenario(version=version)

    def list_config_rows():
        return [key for key in scenario.ledger.store.values if key.startswith(Table.CONFIG.value)]

    expected_rows, configs = list_config_rows(), [scenario.config]
    for node_id in (NODE_ID, NODE_ID + 1):
        scenario.commit(scenario.create_declaration(declarer, node_id=node_id))
        configs.append(scenario.config)
    scenario.commit(scenario.create_own_change("active", DAY_MS))
    configs.append(scenario.config)
    assert list_config_rows() == expected_rows
    scenario.set_state_as_admin("draining")
    for config in (*configs, scenario.config):
        assert encode(find_config(scenario.ledger.tables, config.digest)) == encode(config)


def test_changes_use_the_nodes_budget_and_neither_the_budget_nor_the_sequence_of_its_owner(scenario):
    scenario.commit_changes(SetParameters(lost_after_seconds=1.0))
    admin_change = create_state_record(scenario.consortium, scenario.ledger.head, NODE_ID, "draining")
    for index in range(NODE_CHANGES.capacity):
        scenario.commit(scenario.create_own_change(("lost", "active")[index % 2], index * MINUTE_MS))
    scenario.assert_refused(scenario.create_own_change("lost", DAY_MS), match=NODE_CHANGES.name)
    scenario.commit(scenario.create_own_change("lost", node_id=NODE_ID + 1))
    assert CONFIG_CHANGES.get_usage(scenario.ledger.tables, OWNER) == 0
    scenario.commit(admin_change)


@pytest.mark.parametrize(("declarer", "version"), [("node", 3), ("validators", 3), ("validators", 4)])
def test_declaration_leaves_room_for_a_blob(declarer, version):
    scenario = NodeScenario(4, version)
    assert (scenario.config.storage.code.shard_count, scenario.config.storage.member_cap) == (3, 1)
    for node_id in (0, 1, 2):
        scenario.commit(scenario.create_declaration(declarer, node_id=node_id))
    scenario.assert_refused(scenario.create_declaration(declarer, node_id=3), match="3 shards of a blob$")


def test_only_the_first_failed_member_may_use_the_spare_slots_for_its_own_declarations():
    scenario = NodeScenario(4)
    for node_id in (0, 1, 2):
        scenario.commit(scenario.create_declaration("node", node_id=node_id))
    scenario.commit(scenario.create_own_change("active", DAY_MS, node_id=0))
    scenario.assert_refused(scenario.create_declaration("node", node_id=3), match="further member is down")


def test_validators_declare_nodes_in_the_spare_slots_which_return_without_a_wait():
    scenario = NodeScenario(5)
    for node_id in (0, 1):
        scenario.commit(scenario.create_declaration("validators", node_id=node_id))
    scenario.assert_refused(scenario.create_own_change("active", node_id=0), match="may reinstate")
    for node_id in (2, 3, 4):
        scenario.commit(scenario.create_declaration("validators", node_id=node_id))
    # Node 5 has the slot of node 4's member.
    scenario.assert_refused(scenario.create_own_change("active", node_id=4), match="may reinstate")
    scenario.commit(scenario.create_own_change("active", node_id=0))
    for node_id in (1, 2, 3):
        scenario.assert_refused(scenario.create_own_change("active", node_id=node_id), match="may reinstate")


def test_nodes_of_the_only_failed_member_wait_although_they_have_the_spare_slot():
    scenario = NodeScenario(4)
    for node_id in (0, 1):
        scenario.commit(scenario.create_declaration("validators", node_id=node_id))
    scenario.assert_refused(scenario.create_own_change("active", node_id=0), match="may reinstate")


@pytest.mark.parametrize("version", [3, 4])
def test_validators_declare_a_node_whose_shards_can_move_although_no_new_blob_fits(version):
    scenario = NodeScenario(4, version)
    for node_id in range(4):
        scenario.commit(create_state_record(scenario.consortium, scenario.ledger.head, node_id, "lost"))
    scenario.commit(scenario.create_declaration("validators", node_id=4))
    scenario.assert_refused(scenario.create_declaration("validators", node_id=5), match="3 shards of a blob$")


@pytest.mark.parametrize("seed", range(8))
def test_outage_of_most_nodes_leaves_the_next_members_failure_room_without_any_wait(seed):
    """A blob needs three regions. Member i has the nodes 2i and 2i + 1, in region i % 6."""
    scenario, generator = NodeScenario(8), random.Random(seed)

    def commit_accepted_records(create_record):
        for node_id in generator.sample(range(16), 16):
            with suppress(RefusedError):
                scenario.ledger.check_record(record := create_record(node_id=node_id))
                scenario.commit(record)
        return {node_id // 2 for node_id, node in scenario.config.nodes.items() if node.state == "active"}

    assert len(commit_accepted_records(partial(scenario.create_declaration, "validators"))) == 3
    members = commit_accepted_records(partial(scenario.create_own_change, "active"))
    assert min(len({index % 6 for index in members - {absent}}) for absent in members) == 3


def create_early_record(scenario, state="active", tag=Tag.EARLY_REINSTATEMENT):
    record, times_ms = scenario.create_own_change(state), dict.fromkeys(range(7), 0)
    votes, _ = sign_timed_votes(scenario.consortium, scenario.config, tag, record.change, times_ms)
    return replace(record, votes=votes, is_early=True)


def test_only_early_votes_end_the_wait(scenario):
    scenario.commit(scenario.create_declaration("validators"))
    scenario.assert_refused(create_early_record(scenario, tag=Tag.NODE_CHANGE_TIME), IntegrityError)
    scenario.assert_refused(replace(create_early_record(scenario), is_early=False), match="may reinstate")
    scenario.commit(create_early_record(scenario))
    assert scenario.config.nodes[NODE_ID].state == "active"
    scenario.assert_refused(create_early_record(scenario, "lost"), match="no declaration by the validators")


def test_node_that_has_declared_itself_lost_keeps_its_wait(scenario):
    scenario.commit(scenario.create_declaration("node"))
    scenario.assert_refused(create_early_record(scenario), match="no declaration by the validators")


def test_version_4_takes_only_a_reinstatement_that_the_node_and_a_quorum_have_signed():
    scenario = NodeScenario(version=4)
    for state in ("lost", "draining"):
        scenario.assert_refused(scenario.create_own_change(state), InvalidInputError)
    scenario.assert_refused(scenario.create_own_change("active"), match="no automatic declaration")
    scenario.commit(scenario.create_declaration("validators"))
    scenario.assert_refused(create_early_record(scenario), InvalidInputError)
    record = scenario.create_own_change("active")
    scenario.assert_refused(replace(record, signature=bytes(64)), match="signature")
    arguments = scenario.consortium, scenario.config, Tag.NODE_CHANGE_TIME, record.change
    votes = sign_timed_votes(*arguments, dict.fromkeys(range(4), 0))
    scenario.assert_refused(OwnNodeStateRecord(record.change, record.signature, *votes), IntegrityError)
    scenario.commit(record)
    scenario.commit(scenario.create_declaration("validators"))
    scenario.assert_refused(record, DuplicateRecordError)
    scenario.set_state_as_admin("lost")
    scenario.assert_refused(scenario.create_own_change("active"), match="no automatic declaration")


def test_version_4_limits_a_nodes_returns_by_its_own_budget():
    scenario = NodeScenario(version=4)
    for _ in range(16):
        scenario.commit(scenario.create_declaration("validators"))
        scenario.commit(scenario.create_own_change("active"))
    scenario.commit(scenario.create_declaration("validators"))
    scenario.assert_refused(scenario.create_own_change("active"), match=NODE_CHANGES.name)
    assert CONFIG_CHANGES.get_usage(scenario.ledger.tables, OWNER) == 0


def test_version_4_takes_a_reinstatement_only_with_the_nodes_key_and_the_signed_times():
    scenario = NodeScenario(version=4)
    scenario.commit(scenario.create_declaration("validators"))
    record = scenario.create_own_change("active")
    for key_name in ("storage-1", "admin", "validator"):
        signature = get_key(OWNER, key_name).sign(
            Tag.OWN_NODE_STATE, scenario.consortium.consortium_id, record.change
        )
        scenario.assert_refused(replace(record, signature=signature), match="signature")
    scenario.assert_refused(replace(record, times_ms=(DAY_MS,) * 7), IntegrityError)
    scenario.assert_refused(replace(record, times_ms=record.times_ms + (DAY_MS,) * 8), IntegrityError)
    scenario.set_state_as_admin("active")
    scenario.commit(scenario.create_declaration("validators"))
    scenario.assert_refused(record, match="sequence=0")


@pytest.mark.parametrize("steps", ["lost", "draining", "validators lost", "draining validators"])
def test_version_4_lets_no_node_undo_a_state_that_the_admin_key_set(steps):
    scenario = NodeScenario(version=4)
    for step in steps.split():
        if step == "validators":
            scenario.commit(scenario.create_declaration(step))
        else:
            scenario.set_state_as_admin(step)
    scenario.assert_refused(scenario.create_own_change("active", DAY_MS), match="no automatic declaration")


def test_version_4_charges_a_return_to_no_other_node_and_keeps_the_sequence_of_its_owner():
    scenario = NodeScenario(version=4)
    admin_change = create_state_record(scenario.consortium, scenario.ledger.head, NODE_ID, "draining")
    for node_id in (*[NODE_ID] * (NODE_CHANGES.capacity // 2), NODE_ID + 1):
        scenario.commit(scenario.create_declaration("validators", node_id=node_id))
        scenario.commit(scenario.create_own_change("active", node_id=node_id))
    scenario.commit(admin_change)


def test_version_3_refuses_an_own_declaration_while_only_an_earlier_code_fits():
    scenario = NodeScenario(6)
    scenario.run_round()
    scenario.commit_changes(SetParameters(code=Code(4, 2)))
    scenario.commit(scenario.create_declaration("validators", node_id=0))
    scenario.assert_refused(scenario.create_declaration("node", node_id=1), match="cannot hold 6 shards")
    scenario.commit(scenario.create_declaration("validators", node_id=1))
