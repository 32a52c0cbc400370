"""docs/limits.md states what one member can make a storage node and the ledger spend."""

from pathlib import Path

from fedvault.formats.blobs import Blob, BlobHeader, Code, Receipt
from fedvault.formats.repair import Move, Relocation, RelocationRecord
from fedvault.formats.state import BlobEntry
from fedvault.ledger.budgets import measure_record
from fedvault.ledger.config_rules import MAX_ORGANIZATION_NAME_LENGTH
from fedvault.ledger.repair import MAX_DEPARTURES_PER_SLOT
from fedvault.services.storage import reads, uploads
from fedvault.services.storage.shard_files import compute_file_size

ROUND_COUNT, MEMBER_COUNT, CODE = 144, 40, Code(10, 4)
LARGEST_HEADER = BlobHeader(2**31, "x" * MAX_ORGANIZATION_NAME_LENGTH, 2 * 60 * 10**6 + 2**16, CODE)
UPLOAD_PURPOSE_COUNT, READER_ROLE_COUNT = 3, 4


def test_documented_costs_of_one_member_follow_from_the_limits():
    file_bytes, move_count = compute_file_size(LARGEST_HEADER), MAX_DEPARTURES_PER_SLOT + 1
    node_ids = (1000,) * CODE.shard_count
    entry = BlobEntry(2**31, bytes(32), Blob(LARGEST_HEADER, bytes(32)), node_ids, node_ids, node_ids)
    record = RelocationRecord((Relocation(entry, (Move(0, Receipt(1000, bytes(64))),)),), 1000, bytes(64))
    buffer_count = (
        UPLOAD_PURPOSE_COUNT * uploads.MAX_UPLOADS_PER_MEMBER
        + READER_ROLE_COUNT * reads.MAX_DISK_READS_PER_ORGANIZATION
        + 1
    )
    costs = {
        "Disk for its updates": ROUND_COUNT * (uploads.MAX_UNCERTIFIED_SHARDS_PER_MEMBER + 1) * file_bytes,
        "Disk for models": ROUND_COUNT * CODE.shard_count * file_bytes,
        "Disk for repaired shards": uploads.MAX_UNCOMMITTED_SHARDS_PER_MEMBER * file_bytes,
        "Memory for shards": buffer_count * file_bytes,
        "Ledger for relocations": ROUND_COUNT * (MEMBER_COUNT + 1) * move_count * measure_record(record),
    }
    lines = (Path(__file__).parents[3] / "docs" / "limits.md").read_text().splitlines()
    for subject, byte_count in costs.items():
        (row,) = (line for line in lines if line.startswith(f"| {subject} |"))
        assert f"| {byte_count / 1e9:.2f} GB " in row
