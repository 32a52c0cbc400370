"""A client opens the data connections of its next update while its caller trains."""

import pytest

from fedvault import Client
from fedvault.client import session
from fedvault.formats.blobs import BlobHeader
from fedvault.formats.requests import StoreShard
from fedvault.shards.geometry import Geometry
from tests.cluster.harness import PRIVACIES, TIMEOUT, wait_until


@pytest.mark.parametrize("privacy", PRIVACIES)
def test_client_connects_to_the_holders_of_its_next_update_after_reading_a_model(cluster, monkeypatch):
    monkeypatch.setattr(session, "MIN_PRECONNECTED_BYTES", 0)
    cluster.run_round()
    code, connections, uploads = cluster.genesis.config.storage.code, {}, []
    shape = cluster.genesis.masked_shape if cluster.genesis.config.is_masked else cluster.genesis.update_shape
    shard_bytes = Geometry(BlobHeader(2, "member-00", shape, code)).shard_bytes
    with Client(cluster.get_home("member-00")) as client:
        connect, call = client.session.pool.connect, client.session.pool.call

        def record_connection(endpoint, body_bytes=0):
            # The connections for a model's slices and shards have other sizes.
            if body_bytes == shard_bytes:
                connections[endpoint] = body_bytes
            return connect(endpoint, body_bytes)

        def record_upload(endpoint, request, *arguments, **options):
            if isinstance(request, StoreShard):
                uploads.append((endpoint, len(options["body"])))
            return call(endpoint, request, *arguments, **options)

        monkeypatch.setattr(client.session.pool, "connect", record_connection)
        monkeypatch.setattr(client.session.pool, "call", record_upload)
        parent = client.wait_for_model(1, TIMEOUT)
        wait_until(lambda: len(connections) == code.shard_count)
        opened = dict(connections)
        client.submit_update(cluster.create_update("member-00", 2, parent), parent=parent, timeout=TIMEOUT)
    # Under load, a hedge may follow these and replace a holder.
    assert opened == dict(uploads[: code.shard_count])
