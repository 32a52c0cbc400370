"""Behaviors for `faulty_servers` that stop a repair at a known point. They patch no scheduling code."""

import asyncio
import json
import os
import signal
import sys
from pathlib import Path

from fedvault.errors import UnavailableError
from fedvault.formats.encoding import decode_typed
from fedvault.formats.repair import RelocationRecord
from fedvault.formats.storage_requests import StorageRequest, StoreRepairedShard
from fedvault.home.directory import read_genesis
from fedvault.local_cluster import control
from fedvault.local_cluster.directory import ClusterDirectory
from fedvault.network.dispatch import ServerConnection
from fedvault.remote.ledger_client import LedgerClient
from fedvault.services.lifecycle import ServiceOptions
from fedvault.services.storage.ingest import uploads
from fedvault.services.storage.maintenance import collector
from tests.support.faulty_servers import capture_arguments, record_fault, wrap_method


def kill_in_first_transfer(victim_role, report_path):
    """Kill the `repairer` or the `new_holder` of the first repaired shard that has arrived in part.

    The new holder, which alone knows how much has arrived, describes the transfer in `report_path`.
    """
    cluster = ClusterDirectory(Path(sys.argv[1]))
    nodes = read_genesis(cluster.genesis_path).config.nodes.values()
    claim, requests = capture_arguments(ServiceOptions, "create_port_claim"), {}

    @wrap_method(ServerConnection, "handle_frame")
    def handle_frame(original, connection, kind, call_id, payload, body_length):
        if body_length:
            requests[connection, call_id] = decode_typed(payload, StorageRequest)
        return original(connection, kind, call_id, payload, body_length)

    @wrap_method(ServerConnection, "handle_session_body_progress")
    def handle_body_progress(original, connection, body, length):
        request = requests.get((connection, body.call_id))
        if not isinstance(request, StoreRepairedShard) or not 0 < body.received_bytes < body.length:
            return original(connection, body, length)
        report = {
            "repairer": next(item.name for item in nodes if item.endpoint.public_key == connection.peer_key),
            "new_holder": next(
                item.name for item in nodes if item.endpoint.public_key == claim["public_key"]
            ),
            "received_bytes": body.received_bytes,
            "shard_bytes": body.length,
        }
        try:
            with open(report_path, "x") as file:
                json.dump(report, file)
        except FileExistsError:
            return original(connection, body, length)
        if victim_role == "new_holder":
            os.kill(os.getpid(), signal.SIGKILL)
        control.signal_processes(cluster, [report["repairer"]], signal.SIGKILL)
        # The kernel would still deliver what the repairer has written to its socket.
        raise UnavailableError("the rest of the shard is lost with the repairer")


def withhold_relocations():
    """Send repaired shards but commit no relocation, and check unassigned files without a long delay."""
    uploads.RELOCATION_CHECK_SECONDS = collector.PENDING_RETRY_SECONDS = collector.RETRY_SECONDS = 0.5

    @wrap_method(LedgerClient, "submit_record")
    async def submit_record(original, ledger, record, *arguments, **options):
        if isinstance(record, RelocationRecord):
            record_fault()
            await asyncio.Future()
        return await original(ledger, record, *arguments, **options)
