"""Which updates an inspector approves, and how it keeps their seeds."""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

from fedvault.errors import InvalidInputError, RefusedError, UnavailableError
from fedvault.formats.encoding import Tag
from fedvault.formats.signatures import is_signature_valid
from fedvault.local_cluster.bench.usage import list_process_tree
from tests.cluster.harness import run_cli, wait_until, write_sliced_layout
from tests.support import faulty_inspectors
from tests.support.faulty_inspectors import request_approval
from tests.support.faulty_rounds import MANUAL_CLOSE
from tests.support.faulty_servers import count_faults, run_faulty, start_faulty
from tests.support.masked_rounds import MASKED, MaskedRound
from tests.support.masked_words import scale_words

INSPECTOR = "inspector-0"


@pytest.fixture(scope="module")
def shared_cluster(create_module_cluster, tmp_path_factory):
    layout = write_sliced_layout(tmp_path_factory.mktemp("layout"), 2)
    return create_module_cluster(layout=layout, aggregation=MASKED, rounds=MANUAL_CLOSE)


@pytest.fixture
def current(shared_cluster):
    """A round that ends without updates after the test, so that each test has all challenges."""
    yield (opened := MaskedRound(shared_cluster))
    if opened.read_state().round.number == opened.number:
        opened.close()
        wait_until(lambda: opened.read_state().round.number > opened.number)


def count_expansions(cluster):
    return cluster.read_log(INSPECTOR).count("inspected an update")


def list_seed_logs(cluster):
    return sorted((cluster.get_data_directory(INSPECTOR) / "seeds").iterdir())


def test_approval_is_the_inspectors_signature_of_the_claim(current):
    update, genesis = current.craft_update("member-00"), current.cluster.genesis
    statement, key = update.statement, genesis.config.active_inspectors[INSPECTOR].endpoint.public_key
    claim = current.number, "member-00", statement.fingerprint, statement.masking
    assert is_signature_valid(key, Tag.INSPECTION, genesis.consortium_id, claim, request_approval(update))


def test_only_the_sender_gets_an_approval_and_uses_its_challenges(current):
    expansion_count = count_expansions(current.cluster)
    for _ in range(3):
        update = current.craft_update("member-00")
        for caller in ("member-01", "auditor-0", INSPECTOR):
            with pytest.raises(RefusedError, match="is not the statement's member"):
                request_approval(update, caller=caller)
        with pytest.raises(RefusedError, match="lacks the signature"):
            request_approval(update, signed=update.sign_statement(signer="member-01"))
        with pytest.raises(InvalidInputError, match="do not match its seed_hashes"):
            request_approval(update, seeds=update.masked.seeds[::-1])
    assert count_expansions(current.cluster) == expansion_count
    request_approval(current.craft_update("member-00"))


@pytest.mark.parametrize("shape", ["scaled", "spike", "equal_segments", "multiples_of_2_31", "random"])
def test_oversized_update_is_refused(current, shape):
    count, word_norm = current.parameters.element_count, 3 * current.get_limit("member-00")
    words = {
        "scaled": scale_words(current.get_delta("member-00"), word_norm),
        "spike": scale_words(np.arange(count) == count - 1, word_norm),
        "equal_segments": scale_words(np.resize(current.generator.normal(size=8192), count), word_norm),
        "multiples_of_2_31": np.where(np.arange(count) % 8192 < 2, -(2**31), 0).astype(np.int32),
        "random": current.create_random_words(),
    }[shape]
    with pytest.raises(InvalidInputError, match=r"inspectors refuse the update .* exceeds limit="):
        current.craft_update("member-00", words).create_record()


def test_sender_has_three_challenges_also_after_a_restart(current):
    cluster, expansion_count = current.cluster, count_expansions(current.cluster)
    oversized = current.craft_update("member-00", current.create_random_words())
    *approved, fourth = (current.craft_update("member-00") for _ in range(3))
    for _ in range(2):
        with ThreadPoolExecutor(4) as executor:
            assert len(set(executor.map(request_approval, 2 * approved))) == 2
        with pytest.raises(InvalidInputError, match="exceeds limit="):
            request_approval(oversized)
        with pytest.raises(RefusedError, match="has had 3 other updates inspected") as caught:
            request_approval(fourth)
        assert (caught.value.code, count_expansions(cluster)) == ("conflict", expansion_count + 3)
        cluster.stop(INSPECTOR)
        cluster.start(INSPECTOR)
    request_approval(current.craft_update("member-01"))


def test_sender_has_one_position_in_the_queue(current):
    cluster, updates = current.cluster, [current.craft_update("member-00") for _ in range(3)]
    with ThreadPoolExecutor(3) as executor:
        with run_faulty(cluster, faulty_inspectors.stall_expansions, [INSPECTOR], "member-00"):
            path = max(list_seed_logs(cluster), key=os.path.getmtime)
            fault_count = count_faults(cluster, INSPECTOR)
            futures = [executor.submit(request_approval, update) for update in updates]
            wait_until(lambda: path.read_bytes().count(b"member-00") == 3)
            request_approval(current.craft_update("member-01"))
            assert count_faults(cluster, INSPECTOR) == fault_count + 1
        assert all(isinstance(future.exception(), UnavailableError) for future in futures)


def test_inspector_whose_head_lags_approves_for_the_new_round_and_not_the_old(current):
    cluster, earlier = current.cluster, current.craft_update("member-00")
    fault_count = count_faults(cluster, INSPECTOR)
    start_faulty(cluster, faulty_inspectors.stall_heads, [INSPECTOR])
    try:
        wait_until(lambda: count_faults(cluster, INSPECTOR) > fault_count)
        current.close()
        wait_until(lambda: current.read_state().round.number > current.number)
        assert cluster.get_status(INSPECTOR).round_number == current.number
        request_approval(MaskedRound(cluster).craft_update("member-03"))
        with pytest.raises(RefusedError, match=f"round {current.number} is closed"):
            request_approval(earlier)
    finally:
        cluster.restart(INSPECTOR)


def test_seeds_are_in_no_file_log_or_core_dump(current):
    cluster, update = current.cluster, current.craft_update("member-02")
    request_approval(update)
    paths = [cluster.get_log_path(INSPECTOR), *list_seed_logs(cluster)]
    assert any(b"member-02" in path.read_bytes() for path in paths[1:])
    for offset in range(0, len(update.masked.seeds), 32):
        seed = update.masked.seeds[offset:][:32]
        for form in (seed, seed.hex().encode(), repr(seed)[2:-1].encode()):
            assert not any(form in path.read_bytes() for path in paths)
    assert {path.stat().st_mode & 0o777 for path in paths[1:]} == {0o600}
    pids = list_process_tree(cluster.get_pid(INSPECTOR))
    assert len(pids) > 1
    assert {int(Path(f"/proc/{pid}/coredump_filter").read_text(), 16) for pid in pids} == {0}


def test_seeds_are_deleted_after_30_days_unless_their_round_is_current(create_cluster):
    cluster = create_cluster(aggregation=MASKED)
    for _ in range(2):
        cluster.run_round()
    request_approval(MaskedRound(cluster).craft_update("member-00"))
    cluster.stop(INSPECTOR)
    paths = list_seed_logs(cluster)
    for path, day_count in zip(paths, (30.1, 29.9, 31), strict=True):
        os.utime(path, (time.time() - day_count * 86_400,) * 2)
    cluster.start(INSPECTOR)
    wait_until(lambda: not paths[0].exists())
    cluster.stop(INSPECTOR)
    assert list_seed_logs(cluster) == paths[1:] and paths[2].stat().st_size


@pytest.mark.parametrize("role", ["inspector", "storage-0"])
def test_url_is_no_data_directory(tmp_path, role):
    options = ["--home", tmp_path, "--data-directory", "s3://bucket/north"]
    result = run_cli("serve", role, *options, expected_status=2, cwd=tmp_path)
    assert "s3:// is a URL, expected a directory" in result.stderr
    assert not list(tmp_path.iterdir())
