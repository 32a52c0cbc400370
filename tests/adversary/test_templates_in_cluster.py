"""Unmutated templates against honest servers, in a fixed order."""

import pytest

from fedvault.coordination.jobs import CertifyModel
from fedvault.formats.blobs import Receipt, list_holders
from fedvault.formats.requests import StoreShard
from fedvault.formats.round_records import UpdateRecord
from fedvault.formats.statements import CertificationRequest, SignedStatement
from fedvault.runtime.tasks import gather_all
from tests.adversary.catalog import MESSAGE_TYPES
from tests.adversary.checks import Checker
from tests.adversary.liar import load_member_secrets
from tests.adversary.mutation import UNSIGNED
from tests.adversary.run import SLICE_COUNT
from tests.adversary.sender import Sender
from tests.adversary.shapes import list_mismatched_shapes
from tests.adversary.sweep import SweepGenerator
from tests.cluster.harness import TIMEOUT, wait_until, write_sliced_layout
from tests.support.faulty_aggregators import hold_jobs
from tests.support.faulty_rounds import ControlledRound
from tests.support.faulty_servers import count_faults, start_faulty
from tests.support.storage import set_node_states, wait_for_full_redundancy

NAME, LOST_NODE = "member-00", "member-01-storage-0"
# PullModelShard needs the reply to GetModelTable.
DECIDED_ROUND_LABELS = (
    *("aggregator.GetModelTable", "aggregator.ReadModelSlice", "aggregator.ReadModelShard"),
    *("aggregator.ReadRetainedStripe", "storage.PullModelShard", "validator.ReportAbsence"),
    *("validator.ReportOverdue", "aggregator.RoundReport", "aggregator.ReadModelDelta"),
)


@pytest.fixture
def cluster(create_cluster, tmp_path):
    """With this threshold, every aggregator has every slice of a model."""
    return create_cluster(layout=write_sliced_layout(tmp_path, SLICE_COUNT), aggregation={"threshold": 3})


@pytest.fixture
def checker(cluster):
    return Checker(cluster, NAME)


@pytest.fixture
def generator(cluster, checker):
    return SweepGenerator(checker.view, load_member_secrets(cluster.get_client(NAME).home), [], seed=0)


def test_servers_accept_each_request_of_a_round(cluster, checker, generator, tmp_path):
    sender, client = Sender(generator, lambda label: None, TIMEOUT), cluster.get_client(NAME)
    aggregators, nodes = cluster.list_names("aggregator"), cluster.list_names("storage")

    def send_request(label):
        channel, message_type = MESSAGE_TYPES[label]
        message = generator.signer.sign_message(generator.mutator.create_struct(message_type))
        client.run(gather_all(sender.create_calls(channel, message)), TIMEOUT)
        assert set(sender.counts[label]) == {"accepted"}, label

    (tmp_path / CertifyModel.__name__).touch()
    start_faulty(cluster, hold_jobs, aggregators, tmp_path)
    checker.fetch_blocks()
    send_request("aggregator.AnnounceUpdate")
    ControlledRound(cluster).submit_updates()
    wait_until(lambda: all(count_faults(cluster, name) for name in aggregators))
    wait_until(lambda: all(status and status.round_number == 1 for status in map(cluster.get_status, nodes)))
    checker.fetch_blocks()
    for label in DECIDED_ROUND_LABELS:
        send_request(label)
    client.run(sender.close(), TIMEOUT)
    checker.check_servers()


async def certify_update(session, generator, statement):
    view, sign_message, receipts = generator.view, generator.signer.sign_message, []
    table, shards = generator.templates.encodings[statement.blob]
    for index, node_id in enumerate(view.plan_holders(NAME)):
        request = sign_message(StoreShard(SignedStatement(statement, UNSIGNED), index, table))
        endpoint = view.config.nodes[node_id].endpoint
        receipts.append(await session.pool.call(endpoint, request, Receipt, body=shards[index]))
    signed = sign_message(CertificationRequest(statement, UNSIGNED, list_holders(receipts)))
    await session.ledger.submit_record(UpdateRecord(signed, tuple(receipts)))


@pytest.mark.plaintext("the template has a plaintext statement")
def test_update_of_each_mismatched_shape_is_excluded_repaired_and_audited(cluster, checker, generator):
    client, shapes = cluster.get_client(NAME), list_mismatched_shapes(cluster.genesis)
    for shape in shapes:
        checker.fetch_blocks()
        statement = generator.templates.encode_update(bytes(shape.length), shape)
        client.run(certify_update(client.session, generator, statement), TIMEOUT)
        excluded = cluster.run_round(cluster.members[1:]).manifest.excluded
        assert [(item.member, item.reason) for item in excluded] == [(NAME, "spec_mismatch")]
    set_node_states(cluster, [LOST_NODE], "lost")
    cluster.wipe(LOST_NODE)
    assert not wait_for_full_redundancy(cluster).invalid_blobs
    assert cluster.run_cli("audit", "replay", "--round", 1, "--last-round", len(shapes))["matches"]
    checker.check_servers(stopped_names=[LOST_NODE])
