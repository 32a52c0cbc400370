"""A trainer on a slow link sends its payload once, and storage nodes add the parity."""

import asyncio
from pathlib import Path
from unittest import mock

import pytest
from msgspec.structs import replace

from fedvault import Client
from fedvault.formats.blobs import Blob, BlobHeader
from fedvault.formats.storage_requests import FailedIndexes, ForwardStripes
from fedvault.ledger.storage.placement import select_nodes
from fedvault.remote.forwarded_uploads import ForwardedUpload
from fedvault.remote.shard_writer import rank_upload_nodes
from fedvault.services.storage.ingest.partial_uploads import PartialUploads
from fedvault.services.storage.reads import Reads
from fedvault.shards.geometry import Geometry
from tests.cluster.harness import write_sliced_layout
from tests.support import faulty_storage
from tests.support.crafted_blobs import call_node, get_error_code
from tests.support.faulty_servers import count_faults, start_faulty, wrap_method
from tests.support.proxied_commands import MEMBER, count_proxy_bytes, write_update


def create_slow_trainer(create_cluster, tmp_path, slice_count, privacy="masked"):
    members = [{"name": f"member-{index:02}", "link_mbit": 1000 if index else 100} for index in range(4)]
    layout = write_sliced_layout(tmp_path, slice_count)
    return create_cluster(members, layout=layout, aggregation={"privacy": privacy})


def check_round(cluster):
    assert len(cluster.run_round(cluster.members[1:]).manifest.inputs) == len(cluster.members)


@pytest.mark.parametrize("slice_count", [160, 280], ids=["small shards", "large shards"])
def test_payload_crosses_the_link_once(create_cluster, tmp_path, slice_count):
    """The shards have 3 times its length."""
    cluster = create_slow_trainer(create_cluster, tmp_path, slice_count)
    length = write_update(cluster, tmp_path / "update")
    byte_count, _ = count_proxy_bytes(
        cluster, "submit", tmp_path / "update", "--round", 1, reset_bytes=10**7, byte_rate=10**7
    )
    # On a busy machine, a holder that lags behind the others gets its shard directly.
    assert length < byte_count < 2.2 * length
    check_round(cluster)


def test_holders_of_small_shards_get_only_the_stripes_of_a_lost_window(create_cluster, tmp_path):
    """The whole shards would have 3 times the payload's length."""
    cluster = create_slow_trainer(create_cluster, tmp_path, 160)
    start_faulty(cluster, faulty_storage.skip_first_window, names := cluster.list_names("storage"))
    length = write_update(cluster, tmp_path / "update")
    byte_count, _ = count_proxy_bytes(
        cluster, "submit", tmp_path / "update", "--round", 1, reset_bytes=10**9, byte_rate=10**7
    )
    assert count_faults(cluster, *names) and byte_count < 3 * length
    check_round(cluster)


def hold_last_stripe_until_a_read(marker_path):
    """No shard of an update completes before some node has served chunks of it."""

    @wrap_method(Reads, "read_shard")
    async def read_shard(original, reads, peer, request, *arguments):
        reply = await original(reads, peer, request, *arguments)
        if len(reply.body) and not request.blob.header.is_model:
            Path(marker_path).touch()
        return reply

    @wrap_method(PartialUploads, "store_chunks")
    async def store_chunks(original, uploads, upload, stripes, data):
        header = upload.file.blob.header
        is_held = not header.is_model and stripes.stop == Geometry(header).stripe_count
        while is_held and not Path(marker_path).exists():
            await asyncio.sleep(0.05)
        return await original(uploads, upload, stripes, data)


def test_aggregators_read_during_the_upload(create_cluster, tmp_path):
    cluster = create_slow_trainer(create_cluster, tmp_path, 280)
    start_faulty(cluster, hold_last_stripe_until_a_read, cluster.list_names("storage"), tmp_path / "marker")
    write_update(cluster, tmp_path / "update")
    cluster.run_cli("submit", tmp_path / "update", "--round", 1, "--timeout", 60, home=MEMBER)
    assert (tmp_path / "marker").exists()
    check_round(cluster)


def test_each_gateways_own_nodes_forward_and_a_dead_holder_is_replaced(create_cluster, tmp_path):
    cluster = create_slow_trainer(create_cluster, tmp_path, 160)
    config, gateway_members = cluster.genesis.config, ["member-02", "member-03"]
    length = write_update(cluster, tmp_path / "update")
    ranking = rank_upload_nodes(config, cluster.genesis.consortium_id, 1, MEMBER)
    holders = [config.nodes[node_id].name for node_id in select_nodes(config, config.storage, (), ranking, 6)]
    cluster.kill(dead_name := next(name for name in holders if name.startswith("member-01")))
    gateways = ",".join(config.validator_endpoints[name].address for name in gateway_members)
    cluster.run_cli("submit", tmp_path / "update", "--round", 1, "--gateway", gateways, home=MEMBER)
    forwarded_bytes = {
        member: sum(
            cluster.get_status(name).gauges.get("forwarded_bytes_total", 0)
            for name in cluster.list_names("storage", member=member)
            if name != dead_name
        )
        for member in cluster.members
    }
    # Five of the six shards have 2.5 times the length.
    assert sum(forwarded_bytes.values()) > 2.6 * length
    assert sorted(sorted(forwarded_bytes, key=forwarded_bytes.get)[-2:]) == gateway_members
    check_round(cluster)


def test_preferred_forwarders_alternate_between_the_gateways(create_cluster, tmp_path):
    """The first holders, which forward by default, can be the gateways' nodes by chance."""
    cluster = create_slow_trainer(create_cluster, tmp_path, 70)
    endpoints = cluster.genesis.config.validator_endpoints
    gateways = [endpoints[name].address for name in ("member-02", "member-03")]
    with (
        mock.patch.object(ForwardedUpload, "run", autospec=True, side_effect=ForwardedUpload.run) as run,
        Client(cluster.get_home(MEMBER), gateway=",".join(gateways)) as client,
    ):
        parent = client.get_model()
        client.submit_update(cluster.create_update(MEMBER, 1, parent), parent=parent)
    assert [endpoint.address for endpoint in run.call_args.args[1]] == 2 * gateways


@pytest.mark.parametrize("behavior", ["forward_nothing", "forward_wrong_bytes", "stall_forwarding"])
def test_faulty_forwarders_cost_only_time(create_cluster, tmp_path, behavior):
    cluster = create_slow_trainer(create_cluster, tmp_path, 280)
    config = cluster.genesis.config
    ranking = rank_upload_nodes(config, cluster.genesis.consortium_id, 1, MEMBER)
    # The first holders are the forwarders.
    names = [config.nodes[node_id].name for node_id in select_nodes(config, config.storage, (), ranking, 2)]
    start_faulty(cluster, getattr(faulty_storage, behavior), names)
    write_update(cluster, tmp_path / "update")
    cluster.run_cli("submit", tmp_path / "update", "--round", 1, home=MEMBER)
    assert count_faults(cluster, *names)
    check_round(cluster)


@pytest.mark.parametrize("privacy", ["masked", "plaintext"])
def test_node_forwards_only_the_callers_masked_update_of_the_open_round(create_cluster, tmp_path, privacy):
    cluster = create_slow_trainer(create_cluster, tmp_path, 2, privacy)
    cluster.get_client().get_model()
    header = BlobHeader(1, MEMBER, cluster.genesis.masked_shape, cluster.genesis.config.storage.code)
    request = ForwardStripes(Blob(header, bytes(32)), tuple(range(6)), 0)
    stripe = bytes(2 * Geometry(header).chunk_bytes)

    def forward_stripe(caller=MEMBER, body=stripe, **changes):
        return call_node(cluster, (caller, "client"), replace(request, **changes), FailedIndexes, body=body)

    if privacy == "plaintext":
        assert get_error_code(forward_stripe) == "unauthorized"
        return
    # No holder has an open upload, and the reply follows the first two refusals.
    assert len(forward_stripe()) >= 2
    for expected_code, options in [
        ("unauthorized", {"caller": "member-01"}),
        ("unauthorized", {"blob": Blob(replace(header, round_id=0), bytes(32))}),
        ("invalid_input", {"body": b""}),
        ("invalid_input", {"body": stripe[:-1]}),
        ("invalid_input", {"first_stripe": 2}),
        ("invalid_input", {"holders": (0,) * 6}),
        ("invalid_input", {"holders": (0, 1, 2, 3, 4, 99)}),
        ("invalid_input", {"holders": (0, 1)}),
    ]:
        assert get_error_code(forward_stripe, **options) == expected_code, options
    # The node forwards 8 payloads of 2 stripes in a round.
    for _ in range(15):
        assert forward_stripe()
    assert get_error_code(forward_stripe) == "no_capacity"
    cluster.run_round()
    assert forward_stripe(blob=Blob(replace(header, round_id=2), bytes(32)))
