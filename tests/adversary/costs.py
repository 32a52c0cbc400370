"""The disk and memory that one member can make one server spend, computed from the limits.

The rows of the table in docs/limits.md consist of:

- Ledger: every budget, and the honest records that it provokes. 90% is configs, which its 128 nodes grow to
  95 kB each.
- Ledger for relocations: 5 moves off its nodes for each of the day's blobs, each in its own block, and
  the last by the validators. Not counted: up to 32 for each slot where the caps leave no other member one.
- Disk for its updates: 1 certified and 4 uncertified shards a round.
- Disk for models: only as an aggregator: all 14 shards of each attested model, of which 13 are collected.
- Disk for repaired shards: 256 shards at a time, of moves that are due and that it may commit, and 64
  copies of shards of its updates that fail a parity check.
- Memory for connections: 64 MiB of messages and one reply more, 256 connections of 0.7 MiB, and 4096 calls of
  10 KiB.
- Memory for decoding: briefly, 32 times those 64 MiB.
- Memory for pending records: 32 times 37 MiB: 24 MiB in its own quotas, 8 MiB of valid records through the
  other validators together, and 128 KiB more through each.
- Memory for its blocks: 32 times 6 buffered blocks, and the certificates of 4 messages of the next epoch.
- Memory for shards: 36 uploads, 32 disk reads and 1 shard that is rebuilt for it.
- Memory for served stripes: only as an aggregator: 8 replies.
"""

import re
from pathlib import Path

from fedvault.consensus import settings
from fedvault.formats.blocks import MAX_BLOCK_BYTES
from fedvault.formats.sizes import divide_rounding_up
from fedvault.formats.statements import MAX_MEMBER_COUNT
from fedvault.network.limits import DECODED_SIZE_FACTOR, DEFAULT_LIMITS, MAX_MESSAGE_BYTES
from fedvault.services.aggregator.retained_stripes import MAX_REPLIES_PER_PEER
from fedvault.services.storage import reads
from fedvault.services.storage.ingest import uploads
from fedvault.services.storage.maintenance.collector import MAX_RETAINED_SHARDS_PER_SENDER
from fedvault.shards.file_layout import compute_file_size
from fedvault.shards.geometry import Geometry

ROUNDS_PER_DAY = 144
CONNECTION_BYTES, CALL_BYTES, DECODED_VOTE_BYTES = int(0.7 * 2**20), 10 * 2**10, 160
UPLOAD_PURPOSE_COUNT, READER_ROLE_COUNT = 3, 4
UNITS = {"MB": 10**6, "GB": 10**9}


def read_documented_costs():
    """Return (first day, each later day) in bytes, by the subject of each row of the table in limits.md."""
    page = (Path(__file__).parents[2] / "docs" / "limits.md").read_text()
    rows = re.findall(r"^\| ([^|]+) \|[^|]+\| ([\d.]+) ([MG]B) \| ([\d.]+) ([MG]B) \|", page, re.MULTILINE)
    return {row[0]: (float(row[1]) * UNITS[row[2]], float(row[3]) * UNITS[row[4]]) for row in rows}


def compute_disk_costs(largest_header, round_count):
    """Return a storage node's bytes after `round_count` rounds, by subject."""
    file_counts = {
        "Disk for its updates": round_count * (uploads.MAX_UNCERTIFIED_SHARDS_PER_MEMBER + 1),
        "Disk for models": round_count * largest_header.code.shard_count,
        "Disk for repaired shards": uploads.MAX_UNCOMMITTED_SHARDS_PER_MEMBER
        + MAX_RETAINED_SHARDS_PER_SENDER,
    }
    return {subject: count * compute_file_size(largest_header) for subject, count in file_counts.items()}


def _compute_validator_memory(member_count):
    # A member's clients and its validator have two quotas each. The other validators forward the
    # backlog and one more quota together, and then a share each.
    quota_bytes = (2 * (1 + settings.FORWARDER_QUOTA_FACTOR) + 1) * settings.MAX_PENDING_BYTES_PER_SENDER
    share_bytes = settings.MAX_BACKLOG_BYTES // settings.FORWARDER_SHARE_DIVISOR
    pending_bytes = quota_bytes + settings.MAX_BACKLOG_BYTES + (member_count - 2) * share_bytes
    next_epoch_count = settings.MAX_NEXT_EPOCH_MESSAGES_PER_SENDER
    block_count = divide_rounding_up(2 * settings.VIEW_WINDOW + 1, member_count) + next_epoch_count
    vote_count = next_epoch_count * settings.MAX_CERTIFICATES_PER_MESSAGE * MAX_MEMBER_COUNT
    block_bytes = DECODED_SIZE_FACTOR * block_count * MAX_BLOCK_BYTES
    return {
        "Memory for pending records": DECODED_SIZE_FACTOR * pending_bytes,
        "Memory for its blocks": block_bytes + vote_count * DECODED_VOTE_BYTES,
    }


def compute_memory_costs(role, largest_header, member_count):
    """Return the peak bytes of a server with `role`, by subject."""
    buffered_bytes = DEFAULT_LIMITS.max_buffered_bytes_per_organization
    costs = {
        "Memory for connections": buffered_bytes
        + MAX_MESSAGE_BYTES
        + DEFAULT_LIMITS.max_connections_per_organization * CONNECTION_BYTES
        + DEFAULT_LIMITS.max_calls_per_organization * CALL_BYTES,
        "Memory for decoding": DECODED_SIZE_FACTOR * buffered_bytes,
    }
    if role == "validator":
        return costs | _compute_validator_memory(member_count)
    if role == "aggregator":
        stripe_bytes = largest_header.code.data_shards * Geometry(largest_header).chunk_bytes
        return costs | {"Memory for served stripes": MAX_REPLIES_PER_PEER * stripe_bytes}
    buffer_count = (
        UPLOAD_PURPOSE_COUNT * uploads.MAX_UPLOADS_PER_MEMBER
        + READER_ROLE_COUNT * reads.MAX_DISK_READS_PER_ORGANIZATION
        + 1
    )
    return costs | {"Memory for shards": buffer_count * compute_file_size(largest_header)}
