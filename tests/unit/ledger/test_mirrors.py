from collections import Counter

import pytest
from fedvault.remote.mirrors import READ_WINDOW_BYTES, assign_pieces

from fedvault.formats.blobs import MODEL_MEMBER, Blob, BlobHeader, Code
from fedvault.shards.geometry import Geometry
from tests.support.consortium import Consortium


def create_model(member_count, length=60 * 10**6):
    config = Consortium(member_count).create_ledger().head.config
    return config, Blob(BlobHeader(1, MODEL_MEMBER, length, Code(10, 4)), bytes(32))


def test_region_mirrors_enough_shards_of_each_window_in_equal_shares():
    config, blob = create_model(40)
    geometry, pieces = Geometry(blob.header), assign_pieces(config, "region-1", blob)
    windows = Counter(range(item.first_stripe, item.first_stripe + item.stripe_count) for item in pieces)
    assert windows == dict.fromkeys(geometry.split_stripes(geometry.stripes, READ_WINDOW_BYTES), 10)
    shares = Counter(config.identities[mirror.public_key].organization for mirror in pieces.values())
    assert shares.keys() == {member.name for member in config.members if member.region == "region-1"}
    assert max(shares.values()) - min(shares.values()) <= 1


def test_regions_spread_their_reads_over_all_holders():
    config, blob = create_model(40)
    pieces = [item for index in range(6) for item in assign_pieces(config, f"region-{index}", blob)]
    region_counts = Counter(item.shard_index for item in pieces if item.first_stripe == 0)
    assert len(region_counts) == 14 and set(region_counts.values()) == {4, 5}


@pytest.mark.parametrize(("member_count", "length"), [(12, 60 * 10**6), (18, 600 * 10**6)])
def test_region_with_too_few_members_has_no_mirrors(member_count, length):
    config, blob = create_model(member_count, length)
    assert assign_pieces(config, "region-0", blob) == {}
