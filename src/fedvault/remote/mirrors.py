"""Which storage nodes relay which pieces of a new model to the members of their region (journal/36).

A piece is one shard's chunks for one window of stripes. The members of a region read the same pieces, and
each member's node fetches an equal share of them. So the holders send the model once for each region, and
every member's link sends at most one model, whatever the number of members.
"""

import itertools
from collections.abc import Iterator

from fedvault.formats.blobs import Blob
from fedvault.formats.config import Config, Endpoint
from fedvault.formats.requests import ReadShard
from fedvault.shards.geometry import Geometry

# The plaintext of a window. A mirror serves only whole pieces, so readers and mirrors must agree on it.
READ_WINDOW_BYTES = 11 * 10**6
MIN_MIRROR_COUNT = 3
MAX_BYTES_PER_MIRROR = 128 * 10**6


def _iterate_mirrors(config: Config, region: str) -> Iterator[Endpoint]:
    for member in config.active_members.values():
        nodes = [node for node in member.storage_nodes if node.state == "active"]
        if member.region == region and nodes:
            yield nodes[0].endpoint


def assign_pieces(config: Config, region: str, blob: Blob) -> dict[ReadShard, Endpoint]:
    """Return the mirror of each piece that `region` reads; none if the region has too few members."""
    geometry, mirrors = Geometry(blob.header), list(_iterate_mirrors(config, region))
    if len(mirrors) < max(MIN_MIRROR_COUNT, blob.header.length / MAX_BYTES_PER_MIRROR):
        return {}
    # The regions start at different shards, which spreads their reads evenly over the holders.
    regions = sorted({member.region for member in config.active_members.values()})
    first_shard = regions.index(region) * geometry.data_shards
    pieces = (
        ReadShard(blob, index % geometry.shard_count, window.start, len(window), include_table=False)
        for window in geometry.split_stripes(geometry.stripes, READ_WINDOW_BYTES)
        for index in range(first_shard, first_shard + geometry.data_shards)
    )
    return dict(zip(pieces, itertools.cycle(mirrors)))
