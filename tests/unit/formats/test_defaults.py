"""Equal documents have equal encodings, and so equal digests."""

import pickle

from msgspec.structs import replace

from fedvault.formats.config import Endpoint, StorageNode
from fedvault.formats.encoding import encode
from tests.support.consortium import Consortium


def test_field_that_equals_its_default_is_omitted():
    node, state = StorageNode(0, "north-storage-0", Endpoint("north.test:1", bytes(32))), "ACTIVE".lower()
    assert encode(StorageNode(0, node.name, node.endpoint, state)) == encode(node)
    assert encode(replace(node, state=state)) == encode(node)


def test_pickled_genesis_has_the_same_consortium_id():
    genesis = Consortium().genesis
    assert pickle.loads(pickle.dumps(genesis)).consortium_id == genesis.consortium_id
