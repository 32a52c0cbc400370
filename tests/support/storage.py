"""Inspection of a local cluster's storage."""

from fedvault.client import storage_admin
from fedvault.client.queries import storage_status
from fedvault.home.directory import Home
from fedvault.network.pool import ConnectionPool
from fedvault.remote.blob_lookup import locate_blob
from fedvault.runtime.loop import run_event_loop
from fedvault.services.owner_marker import MARKER_NAME, UNUSED_KEY_FILE_NAME
from tests.cluster.harness import TIMEOUT, wait_until

# 7 members with 2 nodes each and 3+2 shards, so that 2 members can be lost and repaired.
SMALL_CODE = {"data_shards": 3, "parity_shards": 2}


def load_key(cluster, name, key_name):
    return Home(cluster.get_home(name)).load_signing_key(key_name)


def get_endpoint(cluster, name):
    return next(node.endpoint for node in cluster.genesis.config.nodes.values() if node.name == name)


def call_node(cluster, caller, request, response_type, node, timeout=TIMEOUT, **options):
    """Send `request` to the storage node `node`. `caller` is an organization and the name of its key."""
    return call_endpoint(
        cluster, caller, request, response_type, get_endpoint(cluster, node), timeout, **options
    )


def call_endpoint(cluster, caller, request, response_type, endpoint, timeout=TIMEOUT, **options):
    async def call():
        pool = ConnectionPool(load_key(cluster, *caller))
        try:
            return await pool.call(endpoint, request, response_type, timeout=timeout, **options)
        finally:
            await pool.close()

    return run_event_loop(call())


def get_storage_status(cluster):
    client = cluster.get_client()
    return client.run(storage_status.get_storage_status(client.session), TIMEOUT)


def restore_empty_backups(cluster, names, *, keeps_receipts=False):
    """A backup has the owner marker, so the node cannot tell that it has lost shards.

    With `keeps_receipts`, it precedes the local cluster's first start, so the node voids no receipt either.
    """
    markers = [cluster.get_data_directory(name) / MARKER_NAME for name in names]
    contents = [path.read_bytes() for path in markers]
    cluster.wipe(*names)
    for path, data in zip(markers, contents, strict=True):
        path.write_bytes(data)
        if keeps_receipts:
            path.with_name(UNUSED_KEY_FILE_NAME).touch()
    cluster.start(*names)


def locate_shards(cluster, round_number, member=""):
    """Return the holders' names in shard order."""
    client = cluster.get_client()
    locations = client.run(storage_admin.locate_shards(client.session, round_number, member), TIMEOUT)
    return [location.node for location in locations]


def get_owner(node_name):
    return node_name.rpartition("-storage-")[0]


def set_node_states(cluster, names, state):
    for name in names:
        client = cluster.get_client(get_owner(name))
        client.run(storage_admin.set_node_state(client.session, name, state), TIMEOUT)


def wait_for_full_redundancy(cluster):
    def get_healthy_status():
        status = get_storage_status(cluster)
        return status if not status.degraded_count and not status.repair.pending_shard_count else None

    return wait_until(get_healthy_status, interval=0.2)


def list_shard_files(cluster, name, directory="shards"):
    return sorted((cluster.get_data_directory(name) / directory).rglob("*.shard"))


def get_shard_root(cluster, round_number, member, task="default"):
    client = cluster.get_client(task=task)
    return client.run(locate_blob(client.session.ledger, round_number, member), TIMEOUT)[
        1
    ].blob.shard_root.hex()


def list_shard_copies(cluster, shard_root, names=None):
    """Return the blob's files on the nodes `names`, by default all, including those in the trash."""
    directories = (cluster.get_data_directory(name) for name in names or cluster.list_names("storage"))
    return [path for directory in directories for path in directory.rglob(f"*-{shard_root}-*.shard")]


def get_gauge(cluster, name, gauge):
    return cluster.get_status(name).gauges.get(gauge, 0)


def read_fingerprints(cluster, round_numbers):
    """Read and verify every update and model of the rounds."""
    client = cluster.get_client()
    return {
        (round_number, member): (
            client.get_update(round_number, member, timeout=TIMEOUT)
            if member
            else client.get_model(round_number, timeout=TIMEOUT)
        ).fingerprint
        for round_number in round_numbers
        for member in ("", *cluster.members)
    }


def delete_round_shards(cluster, round_number):
    """Delete every shard of the round's updates and model. The aggregators stay down."""
    nodes = cluster.list_names("storage")
    cluster.kill(*nodes, *cluster.list_names("aggregator"))
    for path in list((cluster.directory / "data").rglob(f"{round_number}-*.shard")):
        path.unlink()
    cluster.start(*nodes)
