"""The chains in chains/, each of which a release wrote."""

import lzma

from fedvault.formats.blocks import BlockBatch
from fedvault.formats.encoding import decode
from fedvault.formats.genesis import Genesis
from tests.compatibility.write_fixture import CHAIN_DIRECTORY


def read_chain_bytes(release):
    return lzma.decompress((CHAIN_DIRECTORY / f"{release}.msgpack.xz").read_bytes())


def read_chain(release):
    return decode(read_chain_bytes(release), tuple[Genesis, BlockBatch])
