"""An outsider, or an identity without the role, gets nothing from any server."""

import pytest

from fedvault import RefusedError
from fedvault.consensus.messages import Envelope
from fedvault.errors import FedvaultError
from fedvault.formats import requests, storage_requests
from fedvault.formats.aggregator_requests import ReadRetainedStripe, RoundReport
from fedvault.formats.model_requests import GetModelTable
from fedvault.formats.signatures import SigningKey
from fedvault.remote.node_probes import create_challenge_hasher
from fedvault.shards.geometry import Geometry
from tests.cluster.access_support import get_error_code
from tests.cluster.harness import PRIVACIES, TIMEOUT, wait_until
from tests.support.faulty_rounds import ControlledRound
from tests.support.storage import call_node, load_key

SENDER, COMPETITOR = "member-00", "member-03"


@pytest.fixture(scope="module")
def ended(create_module_cluster):
    current = ControlledRound(create_module_cluster())
    current.submit_updates()
    current.check_model()
    return current


def find_record(ended, member):
    return ended.auditor.run(ended.auditor.session.ledger.find_record(ended.number, member), TIMEOUT)


@pytest.mark.parametrize("key_name", [None, "submit"], ids=["outsider", "submit key"])
def test_key_without_a_network_role_gets_nothing(ended, key_name):
    cluster, config = ended.cluster, ended.cluster.genesis.config
    key = load_key(cluster, SENDER, key_name) if key_name else SigningKey(bytes(range(32)))
    model = find_record(ended, "").proof.record.attested.manifest.model
    calls = [
        *((member.validator, requests.GetBlocks(1, 0)) for member in config.validators),
        *((node.endpoint, requests.ReadShard(model.blob, 0, 0, 1, True)) for node in config.nodes.values()),
        *((item.endpoint, GetModelTable(ended.number)) for item in config.active_aggregators.values()),
    ]
    for endpoint, request in calls:
        assert get_error_code(key, endpoint, request) == "unauthorized"
        assert get_error_code(key, endpoint, requests.GetStatus()) == "unauthorized"
        assert get_error_code(load_key(cluster, SENDER, "client"), endpoint, requests.GetStatus()) is None


@pytest.mark.parametrize("module_privacy", PRIVACIES[::-1], indirect=True, scope="module")
def test_requests_need_their_role(ended):
    """With masks, every member aggregates, and every participant may read an update's masked words."""
    cluster, config = ended.cluster, ended.cluster.genesis.config
    located, manifest = find_record(ended, SENDER), find_record(ended, "").proof.record.attested.manifest
    blob, holder = located.proof.record.signed.statement.blob, config.nodes[located.holders[0]].endpoint
    validator, aggregator = config.validators[0].validator, config.active_aggregators[SENDER].endpoint
    read = requests.ReadShard(blob, 0, 0, 0, True)
    keys = {
        "member": load_key(cluster, COMPETITOR, "client"),
        "admin": load_key(cluster, SENDER, "admin"),
        "auditor's admin": load_key(cluster, "auditor-0", "admin"),
        "auditor": load_key(cluster, "auditor-0", "client"),
        "validator": load_key(cluster, "member-01", "validator"),
        "storage": load_key(cluster, "member-01", "storage-0"),
        "aggregator": load_key(cluster, "member-01", "aggregator"),
        "unselected aggregator": load_key(cluster, COMPETITOR, "aggregator"),
    }
    if config.is_masked:
        del keys["unselected aggregator"]
        keys["inspector"] = load_key(cluster, "inspector-0", "inspector")
    update_readers, chunk_readers = (
        ({"auditor", "member"}, {"validator"}) if config.is_masked else ({"auditor"}, set())
    )
    model_holder = config.nodes[find_record(ended, "").holders[0]].endpoint
    model_read = requests.ReadShard(manifest.model.blob, 0, 0, 0, True)
    # Aggregators lose access to an update when its holder learns that the round has ended.
    wait_until(lambda: get_error_code(keys["aggregator"], holder, read) == "unauthorized")
    for endpoint, request, expected_roles in [
        (validator, Envelope(()), {"validator"}),
        (validator, storage_requests.ReportNode(located.holders[0], None), {"validator", "storage"}),
        (holder, read, update_readers),
        (model_holder, model_read, {"member", "auditor", "aggregator"}),
        (holder, storage_requests.ChallengeShard(blob, 0, 0, 1, bytes(32)), {"validator", "storage"}),
        (holder, storage_requests.ChallengeShard(blob, 0, 0, 1, bytes(32), True), chunk_readers),
        (
            model_holder,
            storage_requests.ChallengeShard(model_read.blob, 0, 0, 1, bytes(32), True),
            {"validator"},
        ),
        (holder, storage_requests.ChallengeParity(blob, bytes(32), ()), {"validator", "storage"}),
        (holder, storage_requests.RunScrub(1, 0), {"member", "auditor"}),
        (aggregator, ReadRetainedStripe(2, model_read.blob, None), {"aggregator"}),
        (aggregator, RoundReport(1, 0, ()), {"aggregator"}),
    ]:
        roles = {
            role for role, key in keys.items() if get_error_code(key, endpoint, request) != "unauthorized"
        }
        assert roles == expected_roles, request


@pytest.mark.parametrize("key_name", ["storage-0", "validator"])
def test_challenge_returns_a_keyed_hash_and_no_ciphertext(ended, key_name):
    cluster, located, nonce = ended.cluster, find_record(ended, SENDER), bytes(range(32))
    blob, holder = (
        located.proof.record.signed.statement.blob,
        cluster.genesis.config.nodes[located.holders[0]],
    )
    shard = memoryview(bytearray(Geometry(blob.header).shard_bytes))
    read = requests.ReadShard(blob, 0, 0, 1, True)
    table = call_node(cluster, ("auditor-0", "client"), read, bytes, holder.name, into=shard)
    # A call without `into` fails if its reply has a body.
    challenge = storage_requests.ChallengeShard(blob, 0, 0, 1, nonce)
    answer = call_node(cluster, (COMPETITOR, key_name), challenge, object, holder.name)
    assert answer == [table, create_challenge_hasher(nonce, holder.node_id).update(shard).digest()]


def test_parity_terms_need_a_whole_group_and_differ_between_challengers(ended):
    cluster, located = ended.cluster, find_record(ended, SENDER)
    blob, holder = (
        located.proof.record.signed.statement.blob,
        cluster.genesis.config.nodes[located.holders[0]],
    )
    group = bytes(range(blob.header.code.data_shards + 1))

    def request_terms(key_name, group):
        request = storage_requests.ChallengeParity(blob, bytes(32), (group,))
        return call_node(cluster, (COMPETITOR, key_name), request, storage_requests.ParityTerms, holder.name)

    def get_holder_height():
        caller, request = (COMPETITOR, "client"), requests.GetStatus()
        return call_node(cluster, caller, request, requests.Status, holder.name).height

    # A node answers a parity challenge only once its replica has the update's certificate.
    wait_until(lambda: get_holder_height() >= located.proof.header.height)
    assert request_terms("validator", group) != request_terms("storage-0", group)
    # A repeated index would cancel its mask.
    for invalid in (b"", b"\0", bytes(len(group)), group + group[1:], group[:-1] + b"\xff"):
        with pytest.raises(FedvaultError, match="a group must be"):
            request_terms("validator", invalid)


@pytest.mark.plaintext("it needs a readable update")
def test_member_cannot_read_the_update_of_another(ended):
    with pytest.raises(RefusedError, match="may not read"):
        ended.cluster.get_client(COMPETITOR).get_update(ended.number, SENDER)


@pytest.mark.parametrize("module_privacy", PRIVACIES[::-1], indirect=True, scope="module")
def test_no_server_has_plaintext_on_disk(ended):
    cluster = ended.cluster
    model = ended.auditor.get_model(ended.number)
    readable = model if cluster.genesis.config.is_masked else ended.auditor.get_update(ended.number, SENDER)
    samples = [
        tensor.tobytes()[offset : offset + 16]
        for tensors in (*ended.updates.values(), model.tensors)
        for tensor in tensors.values()
        for offset in (0, tensor.nbytes // 2)
    ]

    def find_plaintext():
        paths = [path for name in ("data", "logs") for path in (cluster.directory / name).rglob("*")]
        contents = {path: path.read_bytes() for path in paths if path.is_file()}
        assert sum(path.suffix == ".shard" for path in contents) >= 6 * 6
        return [path for path, data in contents.items() if any(sample in data for sample in samples)]

    cluster.pause(*cluster.list_names())
    planted = cluster.get_data_directory(f"{SENDER}-validator") / "planted"
    try:
        assert find_plaintext() == []
        planted.write_bytes(readable.payload)
        assert find_plaintext() == [planted]
    finally:
        cluster.resume(*cluster.list_names())
