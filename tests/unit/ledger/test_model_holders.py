"""One aggregator cannot choose the members that hold a model."""

from collections import Counter

import pytest
from msgspec.structs import astuple, replace

from fedvault.formats.blobs import list_holders
from fedvault.formats.encoding import Tag
from fedvault.formats.statements import ApprovedManifest, PublishedManifest
from fedvault.ledger.storage.model_holders import ModelHolders, rank_model_nodes
from fedvault.ledger.storage.placement import count_by_owner, select_nodes
from tests.support.closed_round import ClosedRound
from tests.support.uploader import Uploader, add_nodes


class DecidedRound(ClosedRound):
    def __init__(self):
        super().__init__()
        self.commit(self.create_decision())
        self.default_holders = list_holders(self.create_model().receipts)
        self.rule = ModelHolders(self.config, self.config.storage, self.consortium.consortium_id, 1)

    def list_choices(self):
        """Return every set of holders within the caps that differs from the default in one node."""
        config = self.config
        return [
            (*kept, node_id)
            for removed in self.default_holders
            for kept in [[item for item in self.default_holders if item != removed]]
            for node_id in config.nodes
            if select_nodes(config, config.storage, kept, [node_id], 1)
        ]

    def get_publication_outcome(self, holders, approvals=None):
        consortium, head, record = self.consortium, self.ledger.head, self.create_model()
        receipts = consortium.create_receipts(head, record.attested.manifest.model.blob, holders)
        record = consortium.sign_holders(head, replace(record, receipts=receipts))
        fields = astuple(record.attested)[:3]
        attested = PublishedManifest(*fields) if approvals is None else ApprovedManifest(*fields, approvals)
        return self.get_outcome(replace(record, attested=attested))


@pytest.fixture(scope="module")
def decided():
    return DecidedRound()


def test_publisher_alone_chooses_only_among_the_nodes_of_the_default_members(decided):
    expected_counts = count_by_owner(decided.config, decided.default_holders)
    outcomes = {
        (count_by_owner(decided.config, holders) == expected_counts, decided.get_publication_outcome(holders))
        for holders in decided.list_choices()
    }
    assert outcomes == {(True, "valid"), (False, "unauthorized")}


def test_substitutes_need_the_threshold_of_the_first_committee_for_their_round_and_count(decided):
    holders = max(decided.list_choices(), key=decided.rule.count_substitutes)
    count, pair = decided.rule.count_substitutes(holders), decided.committee[:2]

    def get_outcome(value, signers=None):
        return decided.get_publication_outcome(holders, decided.sign(Tag.SUBSTITUTE_HOLDERS, value, signers))

    assert get_outcome((1, count)) == "valid"
    assert get_outcome((1, count - 1)) == get_outcome((0, count)) == "unauthorized"
    for signers in ([], pair, [*pair, pair[0]], [*pair, decided.outsiders[0]]):
        assert get_outcome((1, count), signers) == "unauthorized"


def test_members_with_many_nodes_hold_no_more_models():
    uploader = Uploader()

    def count_models():
        config, counts = uploader.config, Counter()
        for round_number in range(20):
            ranking = rank_model_nodes(config, uploader.consortium.consortium_id, round_number)
            counts += count_by_owner(config, select_nodes(config, config.storage, (), ranking, 14))
        return counts

    expected = count_models()
    add_nodes(uploader, [f"member-{10 + index}" for index in range(5)])
    assert count_models() == expected and len(expected) == 40
