"""A recovery without the only validator that has the latest blocks."""

import asyncio

import pytest

from fedvault.services.storage.maintenance import scrubber
from fedvault.services.storage.repair.rebuilder import Rebuilder
from fedvault.shards.file_layout import HEADER_BYTES
from tests.cluster.governance_support import execute_proposal
from tests.cluster.harness import PRIVACIES, TIMEOUT, run_cli, wait_until
from tests.cluster.runbooks import open_runbook
from tests.support.faulty_servers import start_faulty
from tests.support.storage import (
    get_shard_root,
    list_shard_copies,
    list_shard_files,
    locate_shards,
    read_fingerprints,
    set_node_states,
    wait_for_full_redundancy,
)

WIPED, LAGGING, ABSENT = (
    ("member-00-validator", "member-01-validator"),
    "member-02-validator",
    "member-03-validator",
)


def wait_for_round(cluster, name, round_number):
    wait_until(lambda: (status := cluster.get_status(name)) and status.round_number == round_number)


def get_resumed_round(cluster):
    """A recovery ends a masked round, whose seeds the lost blocks may have released."""
    return 3 if cluster.genesis.config.is_masked else 2


def recover_without_round_2(cluster):
    cluster.run_round()
    wait_for_round(cluster, LAGGING, 2)
    cluster.kill(LAGGING)
    cluster.run_round()
    for name in (ABSENT, *cluster.list_names("storage")):
        wait_for_round(cluster, name, 3)
    recover_from_lagging_validator(cluster)


def recover_from_lagging_validator(cluster):
    cluster.kill()
    cluster.wipe(*WIPED)
    for name in WIPED:
        directory = cluster.get_data_directory(name)
        run_cli("validator", "recover", "--data-directory", directory, "--absent", "member-03")
    cluster.start(*WIPED, LAGGING)


@pytest.mark.parametrize("privacy", PRIVACIES)
def test_absent_validator_exits_and_rejoins_with_an_empty_directory(cluster):
    recover_without_round_2(cluster)
    height = wait_until(lambda: cluster.get_status(LAGGING)).height
    cluster.restart(LAGGING)
    wait_until(lambda: (status := cluster.get_status(LAGGING)) and status.height > height)
    with open_runbook(cluster, "A validator has another chain") as runbook:
        cluster.start(ABSENT, wait=False)
        wait_until(lambda: "is not the consortium's" in cluster.read_log(ABSENT))
        cluster.wipe(ABSENT)
        cluster.start(ABSENT)
        assert runbook.run("round show")["round"] == get_resumed_round(cluster)
    for name in cluster.list_names("validator"):
        wait_for_round(cluster, name, get_resumed_round(cluster))


def repeat_round_2(cluster):
    """Return, by node, the shard files of the lost round 2."""
    nodes = cluster.list_names("storage")
    shards = {name: list(cluster.get_data_directory(name).glob("shards/*/2-*.shard")) for name in nodes}
    cluster.start(*nodes, *cluster.list_names("aggregator"), *cluster.list_names("inspector"))
    (cluster.get_home() / "cache").mkdir(exist_ok=True)
    cluster.delete_from_home("auditor-0", "cache")
    for member in cluster.members:
        cluster.delete_from_home(member, "signed")
        parent = cluster.get_client(member).get_model()
        update = cluster.create_update(member, 7, parent)
        cluster.get_client(member).submit_update(update, parent=parent, timeout=TIMEOUT)
    assert (
        len(cluster.get_client().wait_for_model(get_resumed_round(cluster), timeout=TIMEOUT).manifest.inputs)
        == 4
    )
    assert any(shards.values())
    return shards


@pytest.mark.parametrize("privacy", PRIVACIES)
def test_rounds_resume_and_the_shards_of_the_lost_round_stay(cluster):
    recover_without_round_2(cluster)
    shards = repeat_round_2(cluster)
    for name in filter(shards.get, shards):
        wait_until(lambda name=name: "another chain may have certified" in cluster.read_log(name))
    assert all(path.exists() for paths in shards.values() for path in paths)


@pytest.mark.plaintext("the shards are those of an earlier ledger version")
def test_erasure_of_another_update_keeps_the_lost_rounds_shards_without_fingerprints(create_cluster):
    cluster = create_cluster(allow_erasure=True)
    recover_without_round_2(cluster)
    # Before ledger version 3, the last 64 bytes of a header are padding.
    for path in cluster.directory.glob("data/*/shards/*/2-*.shard"):
        with path.open("r+b") as file:
            file.seek(HEADER_BYTES - 64)
            file.write(bytes(64))
    shards = repeat_round_2(cluster)
    execute_proposal(cluster, "--erase", 1, "member-00")
    wait_until(
        lambda: any(
            text in cluster.read_log(name)
            for name in shards
            for text in ("erased the uncertified 2-", "may be an upload of an erased update")
        )
    )
    assert all(path.exists() for paths in shards.values() for path in paths)


def stall_rebuilds_and_scrub():
    Rebuilder.obtain_shards = lambda *arguments: asyncio.Event().wait()
    scrubber.MIN_SCRUB_INTERVAL_SECONDS = 10 * TIMEOUT


@pytest.mark.parametrize(("is_corrupt", "can_rebuild"), [(False, True), (True, True), (False, False)])
def test_shards_whose_moves_were_lost_return_from_the_trash(create_cluster, is_corrupt, can_rebuild):
    cluster = create_cluster(storage={"data_shards": 2, "parity_shards": 2})
    cluster.run_round()
    expected, nodes = read_fingerprints(cluster, [1]), cluster.list_names("storage")
    wait_for_round(cluster, LAGGING, 2)
    holder = max(nodes, key=lambda name: len(list_shard_files(cluster, name)))
    paths = [
        path
        for member in cluster.genesis.config.trainers
        if holder in locate_shards(cluster, 1, member)
        for path in list_shard_copies(cluster, get_shard_root(cluster, 1, member), [holder])
    ]
    contents = {path: path.read_bytes()[HEADER_BYTES:] for path in paths}
    assert contents
    cluster.kill(LAGGING)
    for suffix in ("-0", "-1"):
        drained = [name for name in nodes if name.endswith(suffix)]
        set_node_states(cluster, drained, "draining")
        for name in drained:
            wait_until(lambda name=name: not list_shard_files(cluster, name))
        set_node_states(cluster, drained, "active")
    recover_from_lagging_validator(cluster)
    for path in list_shard_files(cluster, holder, "trash") if is_corrupt else ():
        content = path.read_bytes()
        path.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))
    cluster.delete_from_home("auditor-0", "cache")
    for name in nodes:
        (cluster.get_data_directory(name) / "head").unlink(missing_ok=True)
    if can_rebuild:
        cluster.start(*nodes)
    else:
        start_faulty(cluster, stall_rebuilds_and_scrub, nodes)
    wait_for_full_redundancy(cluster)
    assert {path: path.read_bytes()[HEADER_BYTES:] for path in contents} == contents
    assert read_fingerprints(cluster, [1]) == expected
