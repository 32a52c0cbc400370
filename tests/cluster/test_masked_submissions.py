"""What a client sends in a masked round, and who can open it."""

import asyncio
from contextlib import nullcontext
from unittest import mock

import numpy as np
import pytest
from safetensors.numpy import load_file

from fedvault import Client, InvalidInputError, RefusedError, UnavailableError
from fedvault.adapters.reader import build_payload
from fedvault.adapters.writer import save_adapter
from fedvault.client.submitting.encoded_updates import EncodedUpdate, encode_update
from fedvault.client.submitting.masked_updates import PinnedRound
from fedvault.home.signing_log import read_reservation
from fedvault.masking.seeds import list_masks, negate_masks
from fedvault.masking.streams import add_masks
from fedvault.remote.inspectors import collect_approvals
from fedvault.remote.shard_writer import Upload
from fedvault.shards.fingerprints import compute_fingerprint
from tests.cluster.governance_support import execute_proposal
from tests.cluster.harness import TIMEOUT, Cluster, copy_home, run_cli, wait_until, write_sliced_layout
from tests.cluster.task_support import MASKABLE_MODEL, create_task
from tests.support.deferred_timeouts import defer_timeouts_to_stage
from tests.support.faulty_aggregators import shorten_seed_timeout
from tests.support.faulty_rounds import MANUAL_CLOSE, ControlledRound
from tests.support.faulty_servers import run_faulty
from tests.support.interrupted_submissions import CrashError, submit_until_uploaded
from tests.support.masked_rounds import INSPECTORS, MASKED, MaskedRound
from tests.support.storage import get_shard_root, locate_shards

MEMBER = "member-00"


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(aggregation={"privacy": "masked"})


def flatten_tensors(tensors):
    return np.concatenate([tensors[name].ravel() for name in sorted(tensors)]).astype(np.float64)


def get_words(payload, count):
    return np.frombuffer(payload, "<i4", count, len(payload) - 4 * count)


def is_uniform(words):
    """The standard deviation of uniform 32-bit words is 0.29 * 2**32. That of a delta is below 2**24."""
    return words.std() > 2**30


def test_others_read_masked_words_and_the_sender_opens_them(cluster, tmp_path):
    client, other = cluster.get_client(MEMBER), cluster.get_client("member-01")
    parent, update = client.get_model(), cluster.create_update(MEMBER, 1)
    certificate = client.submit_update(update, parent=parent, timeout=TIMEOUT)
    assert certificate.fingerprint != compute_fingerprint(build_payload(update, parent.spec)).hex()

    masked, path = other.get_update(1, MEMBER), tmp_path / "update.safetensors"
    assert is_uniform(get_words(masked.payload, parent.spec.element_count))
    with pytest.raises(InvalidInputError, match="is masked"):
        _ = masked.tensors
    cluster.run_cli("update", "get", "--round", 1, "--member", MEMBER, "--output", path)
    assert run_cli("fingerprint", path, "--json").json["fingerprint"] == certificate.fingerprint

    result = cluster.run_cli("update", "open", "--round", 1, "--output", path, home=MEMBER)
    delta = flatten_tensors(update) - flatten_tensors(parent.tensors)
    error = flatten_tensors(load_file(path)) - flatten_tensors(parent.tensors) - result["clip_factor"] * delta
    assert np.linalg.norm(error) < 1e-3 * np.linalg.norm(delta)
    assert 1 <= result["norm"] / np.linalg.norm(delta) <= 1 + 2**-4
    assert (result["fingerprint"], path.stat().st_mode & 0o777) == (certificate.fingerprint, 0o600)
    with pytest.raises(RefusedError, match="only its own"):
        other.open_update(1, MEMBER, timeout=TIMEOUT)
    with pytest.raises(RefusedError, match="inspectors refuse"):
        cluster.get_client().open_update(1, MEMBER, timeout=TIMEOUT)
    cluster.run_round(cluster.members[1:])
    execute_proposal(cluster, "--investigate", 1, MEMBER, "auditor-0")
    options = "--round", 1, "--member", MEMBER, "--output", tmp_path / "investigated.safetensors"
    assert cluster.run_cli("update", "open", *options) == result
    assert options[-1].read_bytes() == path.read_bytes()


def test_model_is_the_mean_of_the_opened_updates_and_its_manifest_has_their_norms(cluster):
    parent, model = cluster.get_client().get_model(), cluster.run_round()
    opened = {member: cluster.get_client(member).open_update(1) for member in cluster.members}
    mean = np.mean([flatten_tensors(item.tensors) for item in opened.values()], axis=0)
    error, change = (flatten_tensors(item.tensors) - mean for item in (model, parent))
    assert np.linalg.norm(error) < 1e-3 * np.linalg.norm(change)
    manifest = cluster.run_cli("round", "show", 1)["model"]
    assert manifest["privacy"] == "masked" and parent.manifest.privacy == "plaintext"
    assert manifest["norms"] == {member: item.norm for member, item in opened.items()}


def test_retry_from_a_new_home_returns_the_certificate_also_after_the_round(cluster, tmp_path):
    copy_home(cluster.get_home(MEMBER), tmp_path / "home")
    parent, update = cluster.get_client().get_model(), cluster.create_update(MEMBER, 1)
    parent.save(tmp_path / "parent")
    save_adapter(tmp_path / "adapter", build_payload(update, parent.spec), parent.spec)
    certificate = cluster.get_client(MEMBER).submit_update(update, 1, timeout=TIMEOUT)

    def assert_same_certificate():
        for origin in ({"round_number": 1}, {"parent": tmp_path / "parent"}):
            with Client(tmp_path / "home") as client:
                assert client.submit_update(tmp_path / "adapter", **origin, timeout=TIMEOUT) == certificate
                with pytest.raises(RefusedError) as caught:
                    client.submit_update(cluster.create_update(MEMBER, 2, parent), 1, timeout=TIMEOUT)
                assert caught.value.code == "conflict"

    assert_same_certificate()
    cluster.run_round(cluster.members[1:])
    assert_same_certificate()
    assert cluster.get_client().list_evidence() == []


def test_retry_masks_the_update_again_for_a_holder_that_lacks_its_shard(cluster):
    update = cluster.create_update(MEMBER, 1)
    cluster.get_client(MEMBER).submit_update(update, 1, timeout=TIMEOUT)
    with (
        Client(cluster.get_home(MEMBER)) as client,
        mock.patch("fedvault.client.submitting.saved_updates.send_shard", autospec=True) as send_shard,
        mock.patch("fedvault.remote.stored_shards.list_shards", return_value=mock.Mock(indexes=())),
    ):
        client.submit_update(update, 1, timeout=TIMEOUT)
    encoded = send_shard.call_args.args[1]
    assert encoded.statement.masking and encoded.statement.blob.shard_root.hex() == get_shard_root(
        cluster, 1, MEMBER
    )
    assert send_shard.call_count == len(locate_shards(cluster, 1, MEMBER))


def test_parent_that_was_changed_in_place_is_not_used_for_the_delta(cluster):
    client, update = cluster.get_client(MEMBER), cluster.create_update(MEMBER, 1)
    parent = client.get_model()
    for name, values in parent.tensors.items():
        values[...] = update[name]
    client.submit_update(parent.tensors, parent=parent, timeout=TIMEOUT)
    assert np.allclose(flatten_tensors(client.open_update(1).tensors), flatten_tensors(update), 0, 1e-6)


def test_update_is_masked_with_the_pinned_key_after_a_rotation(cluster):
    cluster.run_cli("keys", "rotate", "decryption", home=MEMBER)
    assert len(cluster.run_round().manifest.inputs) == len(cluster.members)
    assert cluster.get_client(MEMBER).open_update(1).norm > 0


def test_submission_waits_for_the_inspector_and_names_it(cluster):
    client, update = cluster.get_client(MEMBER), cluster.create_update(MEMBER, 1)
    cluster.kill(*(names := cluster.list_names("inspector")))
    with (
        defer_timeouts_to_stage("inspectors"),
        pytest.raises(UnavailableError, match="inspectors to approve"),
    ):
        client.submit_update(update, 1, timeout=0.1)
    cluster.start(*names)
    assert client.submit_update(update, 1, timeout=TIMEOUT).round_number == 1


def test_timeout_names_the_limit_of_inspected_adapters(create_cluster):
    """One inspector refuses a fourth adapter, and the other two, which could approve it, are down."""
    cluster = create_cluster(aggregation=MASKED | {"inspectors": INSPECTORS}, rounds=MANUAL_CLOSE)
    client, names, current = cluster.get_client(MEMBER), cluster.list_names("inspector"), MaskedRound(cluster)
    cluster.kill(names[0])
    for _ in range(3):
        current.craft_update(MEMBER).create_record()
    cluster.kill(names[1])
    with (
        defer_timeouts_to_stage("inspectors"),
        pytest.raises(UnavailableError, match="has had 3 other updates inspected"),
    ):
        client.submit_update(current.updates[MEMBER], 1, timeout=5)


def test_skip_checks_makes_a_second_masked_update_evidence(cluster):
    client = cluster.get_client(MEMBER)
    first, second = (cluster.create_update(MEMBER, seed) for seed in (1, 2))
    for tensors, message in (
        ({name: values * np.nan for name, values in first.items()}, "norm=nan"),
        (dict(list(first.items())[1:]), "cannot be masked"),
    ):
        with pytest.raises(InvalidInputError, match=message):
            client.submit_update(tensors, 1, skip_checks=True, timeout=TIMEOUT)
    certificate = client.submit_update(first, 1, timeout=TIMEOUT)
    assert client.submit_update(first, 1, skip_checks=True, timeout=TIMEOUT) == certificate
    assert client.list_evidence() == []
    with pytest.raises(RefusedError) as caught:
        client.submit_update(second, 1, skip_checks=True, timeout=TIMEOUT)
    assert caught.value.code == "conflict"
    assert [item.kind for item in client.list_evidence()] == ["conflicting_updates"]


def test_second_adapter_stays_masked(cluster, tmp_path):
    """Two copies of a home upload in one round. Even all seeds of the certified update open only that one."""
    payloads, client = [], cluster.get_client(MEMBER)

    async def record_payload(*arguments):
        payloads.append(await encode_update(*arguments))
        return payloads[-1]

    with mock.patch("fedvault.client.submitting.submission.encode_update", record_payload):
        with Client(copy_home(cluster.get_home(MEMBER), tmp_path / "home")) as copy:
            submit_until_uploaded(copy, cluster.create_update(MEMBER, 2), 1)
        client.submit_update(cluster.create_update(MEMBER, 1), 1, timeout=TIMEOUT)
    parameters = PinnedRound.from_head(client.session.ledger.head).get_mask_parameters(client.session)
    masks = negate_masks(list_masks(parameters, MEMBER, payloads[1].masker.seeds))
    uncertified, certified = (item.shards.decrypt_words(0).view("<i4").copy() for item in payloads)
    assert is_uniform(uncertified - certified)
    for words in (uncertified, certified):
        add_masks(words.view("<u4"), 0, masks)
    assert is_uniform(uncertified) and not is_uniform(certified)


def fail_round(cluster):
    """End the decided round without a model, as if its seeds had reached only a lying aggregator."""
    with run_faulty(cluster, shorten_seed_timeout, cluster.list_names("aggregator")):
        parent = cluster.get_client().get_model()
        for member in cluster.members:
            cluster.get_client(member).submit_update(cluster.create_update(member, 1), 1, timeout=TIMEOUT)
        cluster.kill(*cluster.list_names("inspector"))
        ControlledRound(cluster).close()
        assert cluster.get_client().wait_for_parent(2, TIMEOUT).fingerprint == parent.fingerprint
    cluster.start()


@pytest.mark.parametrize("event", ["failure", "rollback", "second_task"])
def test_decided_adapter_is_never_summed_again(create_cluster, tmp_path, event):
    rounds = MANUAL_CLOSE if event == "failure" else {}
    cluster = create_cluster(aggregation={"privacy": "masked"}, rounds=rounds)
    cluster.get_client().get_model().save(tmp_path / "model")
    update, task = cluster.create_update(MEMBER, 1), "second" if event == "second_task" else "default"
    copy_home(cluster.get_home(MEMBER), tmp_path / "home")
    (fail_round if event == "failure" else Cluster.run_round)(cluster)
    if event == "rollback":
        execute_proposal(cluster, "--rollback", 0)
    elif event == "second_task":
        create_task(cluster, task, model=tmp_path / "model")
    client = cluster.get_client(MEMBER, task)
    parent = client.get_model()
    near_copy = {name: values * (1 + 2**-20) for name, values in update.items()}
    with Client(tmp_path / "home", task=task) as copy:
        for sender, tensors, options in (
            (client, update, {}),
            (client, near_copy, {}),
            (copy, update, {}),
            (copy, update, {"skip_checks": True}),
        ):
            with pytest.raises(RefusedError, match="became an input of a model") as caught:
                sender.submit_update(tensors, parent=parent, timeout=TIMEOUT, **options)
            assert caught.value.code == "replay"
    certificate = client.submit_update(
        cluster.create_update(MEMBER, 2, parent), parent=parent, timeout=TIMEOUT
    )
    assert certificate.round_number == parent.next_round


@pytest.mark.parametrize("factor", [1, 1 + 2**-20])
def test_adapter_of_an_undecided_round_is_masked_again(cluster, factor):
    client, update = cluster.get_client(MEMBER), cluster.create_update(MEMBER, 1)
    parent = client.get_model()
    first = client.submit_update(update, parent=parent, timeout=TIMEOUT)
    execute_proposal(cluster, "--rollback", 0)
    tensors = {name: values * factor for name, values in update.items()}
    second = client.submit_update(tensors, parent=parent, timeout=TIMEOUT)
    assert second.round_number == 2 and second.fingerprint != first.fingerprint
    client.revoke_update(1, "test", timeout=TIMEOUT)
    assert client.get_outcome(2).state == ("revoked" if factor == 1 else "pending")


def test_pair_masks_are_prepared_during_training_and_only_used_in_their_round(create_cluster, tmp_path):
    cluster = create_cluster(aggregation={"privacy": "masked"}, layout=write_sliced_layout(tmp_path, 3))
    client = cluster.get_client(MEMBER)
    parent, session = client.wait_for_parent(timeout=TIMEOUT), client.session

    def submit_with_prepared_masks(*proposal):
        client.wait_for_parent(timeout=TIMEOUT)
        count = parent.spec.element_count
        wait_until(lambda: session.pair_masks and len(session.pair_masks.get_ready_words()) == count)
        if proposal:
            execute_proposal(cluster, *proposal)
        model = cluster.get_client().get_model()
        update = cluster.create_update(MEMBER, model.next_round)
        with mock.patch("fedvault.masking.sender.add_masks", wraps=add_masks) as add:
            client.submit_update(update, parent=model, timeout=TIMEOUT)
        assert len(cluster.run_round(cluster.members[1:]).manifest.inputs) == len(cluster.members)
        return {len(call.args[2]) for call in add.call_args_list}

    assert submit_with_prepared_masks() == {1}
    assert submit_with_prepared_masks("--rollback", 0) == {len(cluster.members)}


@pytest.mark.parametrize("first_task", ["plain", "default"])
def test_no_adapter_is_uploaded_both_in_plaintext_and_masked(cluster, tmp_path, first_task):
    """The first upload is never certified, and its round ends, so the ledger knows nothing of it."""
    cluster.get_client().get_model().save(tmp_path)
    create_task(cluster, "plain", "--privacy", "plaintext", model=tmp_path)
    second_task = "default" if first_task == "plain" else "plain"
    first, second = (cluster.get_client(MEMBER, task) for task in (first_task, second_task))
    update = cluster.create_update(MEMBER, 7)
    submit_until_uploaded(first, update, parent=first.get_model())
    execute_proposal(cluster, "--task", first_task, "--rollback", 0)

    def assert_refused(tensors, relation):
        parent = second.get_model()
        with (
            mock.patch("fedvault.client.submitting.signed_updates.send_shard") as send_shard,
            pytest.raises(RefusedError, match=f"update {relation} one that this home has uploaded") as caught,
        ):
            second.submit_update(tensors, parent=parent, timeout=TIMEOUT)
        assert caught.value.code == "replay" and not send_shard.called

    assert_refused(update, "equals")
    assert_refused({name: values * (1 + 2**-20) for name, values in update.items()}, "nearly equals")
    assert len(cluster.run_round(task=second_task).manifest.inputs) == len(cluster.members)
    assert_refused(update, "equals")
    assert first.submit_update(update, parent=first.get_model(), timeout=TIMEOUT).round_number == 2


def test_stale_head_starts_no_plaintext_upload_once_the_task_is_masked(cluster):
    parent = create_task(cluster, "plain", "--privacy", "plaintext", model=MASKABLE_MODEL)
    client, update = cluster.get_client(MEMBER, "plain"), cluster.create_update(MEMBER, 1, parent)
    ledger = client.session.ledger
    stale_heads, wait_for_head = [client.run(ledger.read_barrier(), TIMEOUT)], ledger.wait_for_head
    execute_proposal(cluster, "--task", "plain", "--privacy", "masked")
    execute_proposal(cluster, "--task", "plain", "--rollback", 0)

    async def ask_lagging_validator_first(*arguments, **options):
        return stale_heads.pop() if stale_heads else await wait_for_head(*arguments, **options)

    with (
        mock.patch.object(ledger, "wait_for_head", ask_lagging_validator_first),
        # A member of several tasks always starts with a read barrier.
        mock.patch("fedvault.client.submitting.submission.has_other_tasks", return_value=False),
    ):
        assert client.submit_update(update, parent=parent, timeout=TIMEOUT).round_number == 2
    assert [path.suffix for path in cluster.get_home(MEMBER).glob("training/*/uploads/*")] == [".masked"]


@pytest.mark.parametrize("max_round", [None, 1])
def test_stale_head_sends_no_seeds_to_the_inspectors_of_an_ended_round(cluster, max_round):
    client, update = cluster.get_client(MEMBER), cluster.create_update(MEMBER, 1)
    parent, ledger = cluster.get_client().get_model(), client.session.ledger
    stale_heads, wait_for_head = [client.run(ledger.read_barrier(), TIMEOUT)], ledger.wait_for_head
    execute_proposal(cluster, "--rollback", 0)

    async def ask_lagging_validator_first(*arguments, **options):
        return stale_heads.pop() if stale_heads else await wait_for_head(*arguments, **options)

    async def wait_for_projection(upload, config):
        """The nodes' refusals would otherwise end the attempt first."""
        await asyncio.sleep(1)
        return await complete_upload(upload, config)

    complete_upload = Upload.complete
    with (
        mock.patch.object(ledger, "wait_for_head", ask_lagging_validator_first),
        mock.patch.object(Upload, "complete", wait_for_projection),
        mock.patch("fedvault.remote.inspectors.collect_approvals", wraps=collect_approvals) as collect,
        pytest.raises(RefusedError, match="round 1 is closed") if max_round else nullcontext(),
    ):
        client.submit_update(update, parent=parent, max_round=max_round, timeout=TIMEOUT)
    assert not stale_heads
    assert [call.args[3].statement.round_number for call in collect.call_args_list] == (
        [] if max_round else [2]
    )


def test_multiple_of_a_decided_change_is_refused(cluster):
    client, update = cluster.get_client(MEMBER), cluster.create_update(MEMBER, 1)
    parent = client.get_model()
    cluster.run_round()
    execute_proposal(cluster, "--rollback", 0)
    for factor in (0.5, 3, -1):
        scaled = {name: values + factor * (update[name] - values) for name, values in parent.tensors.items()}
        with pytest.raises(RefusedError, match="nearly equals that of round 1"):
            client.submit_update(scaled, parent=parent, timeout=TIMEOUT)
    assert len(cluster.run_round().manifest.inputs) == len(cluster.members)


def test_near_copy_of_a_decided_adapter_is_refused_on_another_parent(cluster):
    """A lying committee would choose the other parent so that the training gives this adapter."""
    client, update = cluster.get_client(MEMBER), cluster.create_update(MEMBER, 1)
    cluster.run_round()
    parent = cluster.run_round()

    def submit_blend(fraction):
        other = cluster.create_update(MEMBER, 9, parent)
        tensors = {name: values + fraction * (other[name] - values) for name, values in update.items()}
        return client.submit_update(tensors, parent=parent, timeout=TIMEOUT)

    with pytest.raises(RefusedError, match="nearly equals that of round 1"):
        submit_blend(0.03)
    assert submit_blend(0.3).round_number == 3


def test_shards_are_stored_before_the_projection_and_certified_only_with_it(cluster):
    """The first call ends between its upload and its projection. Nothing binds the round until the retry."""
    client, update = cluster.get_client(MEMBER), cluster.create_update(MEMBER, 1)
    uploads, complete_upload, is_stored = [], Upload.complete, asyncio.Event()

    async def record_upload(upload, config):
        receipts = await complete_upload(upload, config)
        uploads.append(upload)
        is_stored.set()
        return receipts

    async def crash_after_upload(encoded, session):
        await is_stored.wait()
        raise CrashError

    with mock.patch.object(Upload, "complete", record_upload):
        with (
            mock.patch.object(EncodedUpdate, "complete_statement", crash_after_upload),
            pytest.raises(CrashError),
        ):
            client.submit_update(update, 1, timeout=TIMEOUT)
        assert read_reservation(client.home, 1) is None and not client.get_round().updates
        with Client(cluster.get_home(MEMBER)) as restarted:
            assert restarted.finish_update(restarted.get_model(), timeout=TIMEOUT).round_number == 1
    assert uploads[0].blob == uploads[-1].blob
    assert len(cluster.run_round(cluster.members[1:]).manifest.inputs) == len(cluster.members)


def split_values(parent, values):
    """Return the inverse of `flatten_tensors`, with the shapes of `parent`."""
    names = sorted(parent.tensors)
    parts = np.split(values.astype(np.float32), np.cumsum([parent.tensors[name].size for name in names]))
    return {name: part.reshape(parent.tensors[name].shape) for name, part in zip(names, parts, strict=False)}


def test_update_with_so_few_changes_that_an_inspector_could_solve_it_is_refused(cluster):
    client = cluster.get_client(MEMBER)
    parent = client.get_model()

    def submit_changes(count):
        values = flatten_tensors(parent.tensors)
        values[-count:] += np.random.default_rng(count).uniform(1e-3, 2e-3, count)
        return client.submit_update(split_values(parent, values), parent=parent, timeout=TIMEOUT)

    with pytest.raises(InvalidInputError, match="changes 1023 values of its parent"):
        submit_changes(1023)
    assert submit_changes(1024).round_number == 1


def test_update_whose_change_is_nearly_all_in_a_few_values_is_refused(cluster):
    """Weight decay changes all of the other values."""
    client = cluster.get_client(MEMBER)
    parent = client.get_model()

    def submit_changes(count):
        values = flatten_tensors(parent.tensors) * (1 - 1e-5)
        values[-count:] += np.random.default_rng(count).normal(0, 1e-3, count)
        return client.submit_update(split_values(parent, values), parent=parent, timeout=TIMEOUT)

    for count in (1, 200, 400):
        with pytest.raises(InvalidInputError, match="values beyond weight decay, expected 1024"):
            submit_changes(count)
    assert submit_changes(600).round_number == 1


def test_training_with_outlier_features_is_saved_with_a_warning(cluster, caplog):
    """SGD changes each weight of a classifier in proportion to its feature."""
    client = cluster.get_client(MEMBER)
    parent = client.get_model()
    values = flatten_tensors(parent.tensors)
    change = np.random.default_rng(0).normal(0, 1e-5, len(values))
    change[-16:] *= 1000
    assert client.submit_update(split_values(parent, values + change), parent=parent, timeout=TIMEOUT)
    assert "so an inspector may estimate those" in caplog.text


def test_sender_logs_its_noise_and_a_coarse_rounding(cluster, caplog):
    parent, generator = cluster.get_client().get_model(), np.random.default_rng(0)
    values = flatten_tensors(parent.tensors)
    changes = generator.normal(0, 1e-4, len(values))
    expected = [(changes, []), (np.sign(changes) / 1000, ["gets noise"]), (changes / 5000, ["step rounds"])]
    for member, (change, phrases) in zip(cluster.members, expected, strict=False):
        caplog.clear()
        update = split_values(parent, values + change)
        cluster.get_client(member).submit_update(update, parent=parent, timeout=TIMEOUT)
        assert [item for item in ("gets noise", "step rounds") if item in caplog.text] == phrases
