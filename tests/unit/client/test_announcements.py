"""When each aggregator learns the holders of an update."""

from collections import Counter
from types import SimpleNamespace

from msgspec.structs import replace

from fedvault.aggregation.partitions import plan_partitions
from fedvault.client.submitting.announcements import Announcer, compute_first_stripe
from fedvault.formats.blobs import Code
from fedvault.formats.encoding import decode
from fedvault.formats.requests import AnnounceUpdate
from tests.support.consortium import Consortium

MEMBER_COUNT, TABLE = 8, b"table"


class Sender:
    """The sender of an update with one slice for each aggregator. `sent` has its announcements."""

    def __init__(self):
        consortium = Consortium(MEMBER_COUNT, aggregator_count=MEMBER_COUNT, slice_count=MEMBER_COUNT)
        head, self.sent = consortium.create_ledger().head, []
        self.statement = consortium.create_update(head, "member-00").signed.statement
        shard_count = self.statement.blob.header.code.shard_count
        self.recipients = {index: SimpleNamespace(node_id=index) for index in range(shard_count)}
        self.committees = [
            {machine.get_endpoint(head.config) for machine in partition.committee[:3]}
            for partition in plan_partitions(consortium.genesis, head.config)
        ]
        self.announcer = Announcer(self, consortium.genesis, head.config, TABLE)

    def notify(self, endpoint, message):
        self.sent.append((endpoint, decode(message, AnnounceUpdate)))

    def take_receivers(self):
        sent, self.sent = self.sent, []
        assert len(sent) == len(dict(sent))
        return dict(sent)


def test_forwarded_update_is_announced_to_an_aggregator_once_it_can_read_its_slices():
    sender = Sender()
    announcer, committees = sender.announcer, sender.committees
    announcer.add_stripes(range(2, 5), sender.recipients)
    assert not sender.sent
    announcer.set_statement(sender.statement)
    (first,) = committees[2] & committees[3] & committees[4]
    expected = AnnounceUpdate(sender.statement, tuple(sender.recipients))
    assert sender.take_receivers() == {first: expected}
    announcer.add_stripes(range(5, 6), sender.recipients)
    (second,) = committees[3] & committees[4] & committees[5]
    assert sender.take_receivers() == {second: expected}
    # The other stripes were stored before a restart.
    for index in sender.recipients:
        announcer.add_shard(index, index)
    assert sender.take_receivers() == dict.fromkeys(set().union(*committees) - {first, second}, expected)
    announcer.add_shard(0, 99)
    assert [item.holders[0] for item in sender.take_receivers().values()] == [99] * MEMBER_COUNT


def test_direct_upload_is_announced_three_times_and_its_table_once():
    sender = Sender()
    blob = sender.statement.blob
    blob = replace(blob, header=replace(blob.header, code=Code(10, 4)))
    sender.announcer.set_statement(replace(sender.statement, blob=blob))
    for index in range(14):
        sender.announcer.add_shard(index, index)
    own = [item for endpoint, item in sender.sent if endpoint == sender.sent[0][0]]
    assert [(item.holders.count(None), item.table) for item in own] == [(9, TABLE), (3, b""), (0, b"")]
    assert len(sender.sent) == 3 * MEMBER_COUNT


def test_consecutive_trainers_start_at_evenly_spread_stripes():
    config = SimpleNamespace(trainers=range(100))
    counts = Counter(compute_first_stripe(config, member, 320) // 32 for member in range(40, 100))
    assert sorted(counts) == list(range(10)) and max(counts.values()) <= 7
