"""Inputs and parents that the holders serve to only some aggregators, or to none for a while."""

from fnmatch import fnmatch

import pytest

from fedvault.coordination import inputs
from fedvault.errors import RefusedError
from fedvault.formats.blobs import MODEL_MEMBER
from fedvault.services.aggregator.input_reader import InputReader
from fedvault.services.storage.reads import Reads
from tests.cluster.harness import PRIVACIES, TIMEOUT, wait_until, write_sliced_layout
from tests.support.faulty_aggregators import report_unreadable_inputs, stall_call
from tests.support.faulty_members import CraftedUpdate
from tests.support.faulty_rounds import MANUAL_CLOSE, ControlledRound
from tests.support.faulty_servers import count_faults, record_fault, run_faulty, wrap_method
from tests.support.masked_rounds import MaskedRound
from tests.support.storage import locate_shards

AGGREGATORS = [f"member-{index:02}" for index in range(5)]
SENDER = "member-05"


def serve_selected_aggregators(sender_pattern, *organizations):
    """Refuse every other aggregator the blobs whose sender matches `sender_pattern`."""

    @wrap_method(Reads, "read_shard")
    async def read_shard(original, reads, peer, request, *arguments):
        is_refused = peer.role == "aggregator" and peer.organization not in organizations
        if is_refused and fnmatch(request.blob.header.member, sender_pattern):
            record_fault()
            raise RefusedError("the holder claims that it has no shard", "not_found")
        return await original(reads, peer, request, *arguments)


def sign_exclusions_without_reading():
    report_unreadable_inputs()
    InputReader.measure_input = stall_call


def shorten_unreadable_timeout():
    """For a correct aggregator. It records a fault once a round has been undecided for thrice as long."""
    inputs.UNREADABLE_SECONDS, close_times = 2.0, {}

    @wrap_method(inputs.InputTable, "list_unreadable")
    def list_unreadable(original, table, now):
        if now > close_times.setdefault(table, now) + 3 * inputs.UNREADABLE_SECONDS:
            record_fault()
        return original(table, now)


@pytest.fixture(scope="module", params=PRIVACIES)
def shared_cluster(create_module_cluster, tmp_path_factory, request):
    layout = write_sliced_layout(tmp_path_factory.mktemp("layout"), 11)
    aggregation = {"aggregators": AGGREGATORS, "privacy": request.param}
    return create_module_cluster(
        6, storage_nodes=1, layout=layout, aggregation=aggregation, rounds=MANUAL_CLOSE
    )


@pytest.mark.parametrize(("reader_count", "is_valid"), [(1, True), (2, True), (2, False)])
def test_committee_agrees_on_an_input_that_only_a_minority_can_read(shared_cluster, reader_count, is_valid):
    cluster, current = shared_cluster, ControlledRound(shared_cluster)
    nodes, readers = cluster.list_names("storage"), AGGREGATORS[:reader_count]
    cluster.kill(f"{AGGREGATORS[-1]}-aggregator")
    with run_faulty(cluster, serve_selected_aggregators, nodes, SENDER, *readers):
        current.submit_updates(AGGREGATORS)
        if cluster.genesis.config.is_masked:
            update = MaskedRound(cluster).craft_update(SENDER)
        else:
            update = CraftedUpdate(cluster, SENDER, current.updates[SENDER])
        if not is_valid:
            update.shards[-1][0] ^= 1
            update.set_shards(update.shards)
        update.submit_record()
        current.close()
        current.check_model(*(() if is_valid else (AGGREGATORS, {SENDER: "corrupt_payload"})))
    assert current.list_evidence() == []
    cluster.start()


def test_restarted_aggregators_read_a_withheld_parent_from_the_one_that_has_it(shared_cluster):
    cluster, current = shared_cluster, ControlledRound(shared_cluster)
    with run_faulty(
        cluster, serve_selected_aggregators, cluster.list_names("storage"), MODEL_MEMBER, AGGREGATORS[0]
    ):
        cluster.restart(*cluster.list_names("aggregator"))
        current.finish()


def test_two_liars_exclude_no_input_after_a_restart_of_the_store(shared_cluster):
    cluster, current = shared_cluster, ControlledRound(shared_cluster)
    names, nodes = cluster.list_names("aggregator"), cluster.list_names("storage")
    with (
        run_faulty(cluster, sign_exclusions_without_reading, names[:2]),
        run_faulty(cluster, shorten_unreadable_timeout, names[2:]),
    ):
        # The holders serve the parent and no update, so the round closes with all of them unread.
        with run_faulty(cluster, serve_selected_aggregators, nodes, "member-*"):
            fault_counts = {name: count_faults(cluster, name) for name in names[2:]}
            current.submit_updates()
            current.close()
            wait_until(
                lambda: all(count_faults(cluster, name) > count for name, count in fault_counts.items())
            )
        current.check_model()


def test_round_ends_while_every_holder_of_the_parent_is_down(create_cluster):
    """The aggregators have computed the parent, so they have its slices and its hash table."""
    check_round_without_parent_holders(create_cluster(storage={"data_shards": 2, "parity_shards": 1}))


def test_round_of_disjoint_committees_ends_while_every_holder_of_the_parent_is_down(create_cluster, tmp_path):
    members = [{"name": f"member-{index:02}", "aggregator_machines": 2} for index in range(4)]
    storage, layout = {"data_shards": 2, "parity_shards": 1}, write_sliced_layout(tmp_path, 4)
    check_round_without_parent_holders(create_cluster(members, storage=storage, layout=layout))


def check_round_without_parent_holders(cluster):
    parent = cluster.run_round()
    cluster.kill(*locate_shards(cluster, 1))
    for member in cluster.members:
        update = cluster.create_update(member, 2, parent)
        cluster.get_client(member).submit_update(update, parent=parent, timeout=TIMEOUT)
    assert len(cluster.get_client().wait_for_model(2, timeout=TIMEOUT).manifest.inputs) == 4
