"""A proposal sets the shard counts of the erasure code, and not the chunk size that only version 1 used."""

import pytest
from msgspec.structs import replace

from fedvault.errors import InvalidInputError
from fedvault.governance.drafts import parse_parameters
from tests.support.consortium import create_genesis


def test_max_chunk_bytes_is_no_parameter():
    config = create_genesis(4).config
    assert parse_parameters(config, [("data_shards", "3")]).code == replace(
        config.storage.code, data_shards=3
    )
    with pytest.raises(InvalidInputError, match="unknown key max_chunk_bytes"):
        parse_parameters(config, [("max_chunk_bytes", "4096")])
