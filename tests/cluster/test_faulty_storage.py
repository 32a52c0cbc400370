"""As many storage nodes are faulty as the code tolerates: 4 of 12, with 8+4 shards of 18 stripes."""

import pytest

from fedvault import Client, IntegrityError
from tests.cluster.harness import TIMEOUT, write_small_layout
from tests.support import faulty_storage as behaviors
from tests.support.faulty_rounds import ControlledRound
from tests.support.faulty_servers import count_faults, run_faulty
from tests.support.storage import locate_shards

SENDER = "member-01"


@pytest.fixture(scope="module")
def shared_cluster(create_module_cluster, tmp_path_factory):
    layout = write_small_layout(tmp_path_factory.mktemp("layout"), column_count=70_000)
    return create_module_cluster(storage_nodes=4, layout=layout)


def check_reads(current, model):
    """A new client knows of no faulty node. One read in 26 needs none of four, so all updates are read."""
    with Client(current.cluster.get_home()) as client:
        assert client.get_model(current.number, timeout=TIMEOUT).payload == model.payload
    for member in current.cluster.members:
        with Client(current.cluster.get_home()) as client:
            expected = current.cluster.compute_adapter_fingerprint(current.updates[member], member)
            assert current.cluster.read_adapter_fingerprint(current.number, member, client) == expected


@pytest.mark.parametrize(
    ("behavior", "arguments"),
    [
        (behaviors.send_wrong_bytes, ()),
        (behaviors.send_wrong_table, ()),
        (behaviors.send_truncated_bytes, ()),
        (behaviors.report_corruption, ()),
        (behaviors.trickle_replies, (2000,)),
        (behaviors.discard_shards, ()),
        (behaviors.sign_invalid_receipts, ()),
        (behaviors.refuse_uploads, ()),
    ],
    ids=lambda value: getattr(value, "__name__", ""),
)
def test_round_and_reads_are_right_with_a_faulty_member_of_four_nodes(shared_cluster, behavior, arguments):
    cluster = shared_cluster
    current = ControlledRound(cluster)
    with run_faulty(cluster, behavior, cluster.list_names("storage", "member-00"), *arguments):
        # A client that still avoids these nodes after an earlier case would never meet the fault.
        for member in cluster.members:
            with Client(cluster.get_home(member)) as client:
                client.submit_update(current.updates[member], current.number, timeout=TIMEOUT)
        check_reads(current, current.check_model())


def test_model_read_detects_wrong_bytes(shared_cluster):
    """Any 8 of the 12 holders that a read starts with include one of these 4."""
    cluster = shared_cluster
    model = cluster.run_round()
    holders = locate_shards(cluster, model.round_number)
    with run_faulty(cluster, behaviors.send_wrong_bytes, holders[::3]):
        for member in cluster.members:
            fault_count = count_faults(cluster, *holders)
            with Client(cluster.get_home(member)) as client:
                assert client.get_model(model.round_number, timeout=TIMEOUT).payload == model.payload
            assert count_faults(cluster, *holders) > fault_count


@pytest.mark.parametrize("member", ["", SENDER], ids=["model", "update"])
def test_one_faulty_holder_too_many_gives_an_error_and_no_bytes(shared_cluster, member):
    cluster = shared_cluster
    number = cluster.run_round().round_number
    holders = locate_shards(cluster, number, member)[:5]
    with run_faulty(cluster, behaviors.send_wrong_bytes, holders), pytest.raises(IntegrityError):
        client = cluster.get_client()
        client.get_update(number, member, timeout=TIMEOUT) if member else client.get_model(number)
