"""Two members lie in all their roles during a second task, key rotations, an erasure and their removal.

They have the most faulty parties of each layer: 2 of 9 validators, 2 aggregators and up to 4 holders.
"""

from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager

import pytest

from fedvault import Client, RefusedError
from fedvault.adapters.reader import build_payload
from fedvault.aggregation.partitions import plan_partitions
from fedvault.coordination import jobs
from fedvault.shards.fingerprints import compute_fingerprint
from fedvault.transfers.model_routes import ModelRoutes
from tests.cluster.governance_support import execute_proposal, read_head, read_shard
from tests.cluster.harness import SMALL_MODEL, TIMEOUT, wait_until, write_small_layout
from tests.cluster.task_support import create_task
from tests.support import faulty_aggregators as aggregators
from tests.support import faulty_storage as nodes
from tests.support import faulty_validators as validators
from tests.support.faulty_rounds import ControlledRound
from tests.support.faulty_servers import count_faults, run_faulty, spawn_faulty, start_faulty
from tests.support.storage import (
    get_owner,
    get_shard_root,
    list_shard_copies,
    wait_for_full_redundancy,
)

MEMBERS = [f"member-{index:02}" for index in range(9)]
FAULTY_MEMBERS = MEMBERS[:2]
*PARTICIPANTS, OUTSIDER = MEMBERS
CORRECT_AGGREGATORS = [f"{member}-aggregator" for member in MEMBERS[2:5]]


def repeat_option(option, values):
    return [item for value in values for item in (option, value)]


def list_members():
    return [{"name": name, "region": f"region-{name}", "storage_nodes": 2} for name in MEMBERS]


def list_faulty_names(cluster, role):
    return [name for member in FAULTY_MEMBERS for name in cluster.list_names(role, member)]


@contextmanager
def run_coalition(cluster, **behaviors):
    with ExitStack() as stack:
        for role, behavior in behaviors.items():
            stack.enter_context(run_faulty(cluster, behavior, list_faulty_names(cluster, role)))
        yield


def check_updates(cluster, current, members):
    with Client(cluster.get_home(), task=current.task) as client:
        for member in members:
            expected = compute_fingerprint(build_payload(current.updates[member], current.parent.spec))
            if current.head.round_config.is_masked:
                expected = cluster.compute_adapter_tag(expected, member)
            assert cluster.read_adapter_fingerprint(current.number, member, client) == expected.hex()


def check_history(cluster, current, members):
    check_updates(cluster, current, members)
    cluster.run_cli("audit", "watch", "--once", "--task", current.task, "--first-round", current.number)
    assert [item.result for item in current.auditor.get_round(current.number).audits] == ["confirmed"]
    assert current.auditor.list_evidence() == []


@pytest.fixture(scope="module")
def cluster(create_module_cluster, tmp_path_factory):
    """The task `second` has a model of 5 MB, so every member has a relay, also OUTSIDER."""
    directory = tmp_path_factory.mktemp("model")
    cluster = create_module_cluster(
        list_members(),
        storage={"data_shards": 10, "parity_shards": 4},
        layout=write_small_layout(directory, column_count=160_000),
        aggregation={"aggregators": MEMBERS[:5], "threshold": 3},
    )
    cluster.get_client().get_model(timeout=TIMEOUT).save(directory / "adapter")
    create_task(cluster, "second", *repeat_option("--participant", PARTICIPANTS), model=directory / "adapter")
    routes = ModelRoutes(cluster.genesis, read_head(cluster).config.for_task("second"), ())
    assert len(routes.relays) == 2 * len(MEMBERS)
    start_faulty(cluster, aggregators.hold_jobs, CORRECT_AGGREGATORS, cluster.directory)
    return cluster


@contextmanager
def hold_certification(cluster, current):
    """Submit the updates. The block runs once the correct aggregators have the attested manifest."""
    path = cluster.directory / jobs.CertifyModel.__name__
    counts = {name: count_faults(cluster, name) for name in CORRECT_AGGREGATORS}
    path.touch()
    try:
        current.submit_updates(PARTICIPANTS)
        wait_until(lambda: all(count_faults(cluster, name) > count for name, count in counts.items()))
        yield
    finally:
        path.unlink()


@pytest.mark.parametrize(
    ("node_behavior", "aggregator_behavior"),
    [(nodes.relay_wrong_bytes, aggregators.corrupt_chunks), (nodes.stall_relay, aggregators.stall_chunks)],
)
def test_model_passes_faulty_relays_and_aggregators(cluster, node_behavior, aggregator_behavior):
    current, names = ControlledRound(cluster, "second"), list_faulty_names(cluster, "storage")
    coalition = run_coalition(
        cluster, aggregator=aggregator_behavior, storage=node_behavior, validator=validators.mutate_replies
    )

    def read_model(member):
        """A new client knows of no faulty relay."""
        with Client(cluster.get_home(member), task="second") as client:
            return current.check_model(PARTICIPANTS, reader=client)

    with coalition, ThreadPoolExecutor(len(PARTICIPANTS)) as executor:
        fault_count = count_faults(cluster, *names)
        with hold_certification(cluster, current):
            results = [executor.submit(read_model, member) for member in PARTICIPANTS]
            wait_until(lambda: count_faults(cluster, *names) > fault_count)
        assert len({result.result().fingerprint for result in results}) == 1
        check_history(cluster, current, PARTICIPANTS)
    with pytest.raises(RefusedError, match="may not read"):
        read_shard(cluster, OUTSIDER, "client", current.number, "", "second")


def test_faulty_members_replace_their_keys_after_attesting(cluster):
    """That voids their attestations, which the correct aggregators are about to send to the holders."""
    current = ControlledRound(cluster, "second")
    key_names = ("aggregator", "aggregator-decryption", "decryption", "submit", "storage-0", "storage-1")
    names = list_faulty_names(cluster, "aggregator")
    start_faulty(cluster, aggregators.corrupt_chunks, names)
    with hold_certification(cluster, current):
        for member in FAULTY_MEMBERS:
            cluster.run_cli("keys", "rotate", *key_names, home=member)
        cluster.kill(*names)
    current.check_model(PARTICIPANTS)
    following = ControlledRound(cluster, "second")
    following.submit_updates(PARTICIPANTS)
    following.check_model(PARTICIPANTS)
    for item in (following, current):
        check_history(cluster, item, PARTICIPANTS)
    cluster.start(*names)


def test_committee_grows_and_faulty_members_are_removed(create_cluster):
    """The task's only committee has both faulty aggregators, and a correct one that is down."""
    cluster = create_cluster(
        list_members(),
        storage={"data_shards": 10, "parity_shards": 4},
        aggregation={"aggregators": "members"},
        allow_erasure=True,
        start=False,
    )
    for role in ("validator", "aggregator"):
        spawn_faulty(cluster, aggregators.shorten_absence_delays, cluster.list_names(role), [])
    cluster.start()
    participants, sender, down_name = MEMBERS[:6], MEMBERS[3], f"{MEMBERS[2]}-aggregator"
    create_task(cluster, "second", *repeat_option("--participant", participants), model=SMALL_MODEL)
    (partition,) = plan_partitions(cluster.genesis, read_head(cluster).config.for_task("second"))
    assert partition.organizations == set(MEMBERS[:5])
    current = ControlledRound(cluster, "second")
    behaviors = {
        "aggregator": aggregators.report_wrong_measurements,
        "storage": nodes.send_wrong_bytes,
        "validator": validators.name_wrong_holders,
    }
    for role, behavior in behaviors.items():
        start_faulty(cluster, behavior, list_faulty_names(cluster, role))
    cluster.kill(down_name)
    current.submit_updates(participants)
    current.check_model(participants)
    assert MEMBERS[2] in {item.member for item in current.auditor.list_records() if item.kind == "absence"}
    cluster.start(down_name)
    check_history(cluster, current, participants)

    shard_root = get_shard_root(cluster, current.number, sender, "second")
    execute_proposal(cluster, "--task", "second", "--erase", current.number, sender)
    execute_proposal(cluster, *repeat_option("--remove", FAULTY_MEMBERS), "--accept-risks")
    wait_for_full_redundancy(cluster)
    assert all(count_faults(cluster, *list_faulty_names(cluster, role)) for role in behaviors)
    cluster.kill(*(name for member in FAULTY_MEMBERS for name in cluster.list_names(member=member)))
    following = ControlledRound(cluster, "second")
    following.submit_updates(participants[2:])
    following.check_model(participants[2:])

    # Every blob again survives the loss of 4 holders, and the repair has not restored the erased one.
    correct_names = [name for name in cluster.list_names("storage") if get_owner(name) not in FAULTY_MEMBERS]
    wait_until(lambda: not list_shard_copies(cluster, shard_root, correct_names))
    cluster.kill(*correct_names[:4])
    kept = [
        item.member for item in current.auditor.get_round(current.number).updates if not item.erased_index
    ]
    assert sender not in kept and len(kept) == len(participants) - 3
    check_updates(cluster, current, kept)
    assert current.auditor.list_evidence() == []
