"""The chains in chains/, each of which a release wrote."""

import lzma
from pathlib import Path

from fedvault.formats.blocks import BlockBatch
from fedvault.formats.encoding import decode
from fedvault.formats.genesis import Genesis


def read_chain_bytes(release):
    return lzma.decompress((Path(__file__).parent / "chains" / f"{release}.msgpack.xz").read_bytes())


def read_chain(release):
    return decode(read_chain_bytes(release), tuple[Genesis, BlockBatch])
