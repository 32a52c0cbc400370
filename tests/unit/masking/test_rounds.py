"""Masked rounds with correct and with lying senders."""

import ml_dtypes
import numpy as np
import pytest
from msgspec.structs import replace

from fedvault.errors import InvalidInputError
from fedvault.formats.masking import MAX_ATTEMPT
from fedvault.masking import seeds
from fedvault.masking.sender import open_update
from tests.support.masked_arithmetic import MaskedArithmetic, create_config

WEIGHTS = [1, 2, 3, 4, 5, 6, 100]
LIAR = "member-03"


@pytest.fixture(scope="module")
def round_():
    return MaskedArithmetic(*create_config(WEIGHTS))


@pytest.fixture(scope="module")
def updates(round_):
    return {name: round_.create_update(index) for index, name in enumerate(round_.names)}


@pytest.fixture(scope="module")
def submissions(round_, updates):
    return {name: round_.mask_update(name, update) for name, update in updates.items()}


def select_inputs(submissions, decision):
    return {item.member: submissions[item.member] for item in decision.inputs}


def get_exclusions(decision):
    return {item.member: item.reason for item in decision.excluded}


def measure_correlation(first, second):
    return abs(np.corrcoef(first.astype(np.float64), second.astype(np.float64))[0, 1])


def replace_member_key(round_, name, public_key):
    members = (
        replace(item, decryption_key=public_key) if item.name == name else item
        for item in round_.config.members
    )
    return MaskedArithmetic(round_.genesis, replace(round_.config, members=tuple(members)))


@pytest.mark.parametrize("indexes", [range(7), [0, 1, 2], [1, 4, 6]])
def test_model_is_the_weighted_mean_of_the_inputs(round_, updates, submissions, indexes):
    names = [round_.names[index] for index in indexes]
    expected = np.average([updates[name] for name in names], 0, [WEIGHTS[index] for index in indexes])
    for name in names:
        round_.inspect_update(name, submissions[name])
    inputs = {name: submissions[name] for name in names}
    assert get_exclusions(round_.decide_round(inputs)) == {}
    error = np.linalg.norm(round_.compute_model(inputs) - expected) / np.linalg.norm(expected - round_.parent)
    assert error < 1e-3


@pytest.mark.parametrize("dtype", [np.float32, np.float16, ml_dtypes.bfloat16])
def test_sender_opens_its_clipped_update(round_, dtype):
    update = round_.create_update(0, 0.04).astype(dtype)
    submission = round_.mask_update(LIAR, update)
    slices = open_update(
        round_.parameters, round_.layout, LIAR, submission.seeds, submission.words, round_.parent
    )
    opened = np.concatenate(list(slices))
    assert submission.masking.clip_factor == pytest.approx(0.25, rel=0.07)
    expected = round_.parent + submission.masking.clip_factor * (update.astype(np.float64) - round_.parent)
    assert abs(opened - expected).max() < 3e-6


def test_unchanged_adapter_is_an_input(round_, submissions):
    unchanged = round_.mask_update(LIAR, round_.parent)
    round_.inspect_update(LIAR, unchanged)
    assert (unchanged.masking.norm, get_exclusions(round_.decide_round(submissions | {LIAR: unchanged}))) == (
        0,
        {},
    )


def test_sender_takes_the_first_attempt_that_passes():
    round_ = MaskedArithmetic(*create_config([1, 1, 1, 1], (1,)))
    submissions = [round_.mask_update(LIAR, round_.create_update(seed)) for seed in range(150)]
    assert any(item.masking.attempt for item in submissions)
    for submission in submissions:
        round_.inspect_update(LIAR, submission)


@pytest.mark.parametrize("value", [np.nan, np.inf, 3e38])
def test_update_without_a_usable_norm_is_refused(round_, value):
    with pytest.raises(InvalidInputError, match="norm="):
        round_.mask_update(LIAR, np.concatenate([round_.parent[:-1], np.float32([value])]))


def test_large_value_of_the_parent_enlarges_no_update():
    """A liar can grow one value in every round."""
    parent = np.zeros(4096, np.float32)
    parent[0] = 2.0**20
    round_ = MaskedArithmetic(*create_config([1, 1, 1, 1], (4096,), initial_bound=1.0), parent)
    update = parent + np.float32(2.0**18) * (np.arange(4096) == 1)
    model = round_.compute_model({name: round_.mask_update(name, update) for name in round_.names})
    assert np.linalg.norm(model - parent) == pytest.approx(1, rel=0.07)


def test_largest_correct_sum_does_not_wrap():
    round_ = MaskedArithmetic(*create_config([1] * 100, (1,)), np.float32([-0.5]))
    model = round_.compute_model({name: round_.mask_update(name, np.float32([0.5])) for name in round_.names})
    assert model == pytest.approx(-0.49, abs=1e-5)


@pytest.mark.parametrize("kind", ["doubled", "spike", "equal_segments", "half_modulus", "random"])
def test_oversized_words_pass_no_attempt(round_, submissions, kind):
    masking, words = submissions[LIAR].masking, round_.unmask_words(LIAR, submissions[LIAR]).astype(np.int64)
    limit = round_.parameters.compute_limit(LIAR, masking.norm, masking.clip_factor)
    match kind:
        case "doubled":
            words *= 2
        case "spike":
            words[5] = 2 * limit
        case "equal_segments":
            words[::8192] = limit
        case "half_modulus":
            words[:2] += 2**31
        case "random":
            words = np.random.default_rng(0).integers(0, 2**32, len(words))
    for attempt in range(MAX_ATTEMPT + 1)[::8]:
        with pytest.raises(InvalidInputError, match="exceeds limit"):
            round_.inspect_update(
                LIAR, round_.forge_submission(LIAR, submissions[LIAR], words, attempt=attempt)
            )


def test_split_garbage_is_refused(round_, submissions):
    garbage, forged = np.random.default_rng(0).integers(0, 2**32, len(round_.parent)), {}
    for name, sign in ((LIAR, 1), ("member-04", -1)):
        words = round_.unmask_words(name, submissions[name]) + sign * garbage
        forged[name] = round_.forge_submission(name, submissions[name], words)
        with pytest.raises(InvalidInputError, match="exceeds limit"):
            round_.inspect_update(name, forged[name])
    assert round_.compute_model(submissions | forged).tobytes() == round_.compute_model(submissions).tobytes()
    assert round_.compute_model(submissions | {LIAR: forged[LIAR]}) is None


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"context": bytes(32)}, "context="),
        ({"norm": 1.01}, "significant bits"),
        ({"norm": 2.0**-70}, "significant bits"),
        ({"norm": 1024.0}, "clip_factor="),
        ({"seed_hashes": (bytes(32 * 6),)}, "seed_hashes has"),
        ({"seed_hashes": (bytes(32 * 7),)}, "do not match"),
    ],
)
def test_invalid_claim_is_refused(round_, submissions, fields, message):
    with pytest.raises(InvalidInputError, match=message):
        round_.inspect_update(LIAR, round_.forge_submission(LIAR, submissions[LIAR], **fields))


def test_challenge_binds_payload_and_seeds(round_, submissions):
    submission = submissions[LIAR]
    other_seeds = bytes(32) + submission.seeds[32:]
    masking = replace(submission.masking, seed_hashes=(seeds.hash_seeds(other_seeds),))
    for changed in (
        submission._replace(fingerprint=bytes(32)),
        submission._replace(masking=masking, seeds=other_seeds),
    ):
        assert round_.measure_update(LIAR, changed) != submission.masking.projection
        with pytest.raises(InvalidInputError, match="exceeds limit"):
            round_.inspect_update(LIAR, changed)


def test_projection_of_another_payload_is_excluded(round_, submissions):
    forged = submissions[LIAR]._replace(words=submissions[LIAR].words + np.uint32(2**20))
    round_.inspect_update(LIAR, forged)
    assert get_exclusions(round_.decide_round(submissions | {LIAR: forged})) == {LIAR: "projection_mismatch"}


@pytest.mark.parametrize(("false_count", "exclusions"), [(1, {}), (3, {}), (5, {LIAR: "seed_mismatch"})])
def test_false_pair_seeds_are_released_or_excluded(round_, submissions, false_count, exclusions):
    false_seeds = (
        np.random.default_rng(0).bytes(32 * false_count) + submissions[LIAR].seeds[32 * false_count :]
    )
    forged = submissions | {LIAR: round_.forge_submission(LIAR, submissions[LIAR], seeds=false_seeds)}
    decision = round_.decide_round(forged)
    assert get_exclusions(decision) == exclusions
    expected = round_.compute_model(select_inputs(submissions, decision))
    assert round_.compute_model(select_inputs(forged, decision)).tobytes() == expected.tobytes()


@pytest.mark.parametrize(
    "change", [lambda item: item[:-32], lambda item: item + bytes(32), lambda item: item[::-1]]
)
def test_false_release_is_refused(round_, submissions, change):
    inputs = {name: item.masking for name, item in submissions.items()}
    with pytest.raises(InvalidInputError, match="released seeds"):
        seeds.verify_released_seeds(round_.parameters, inputs, change(round_.release_seeds(submissions)))


def test_copied_key_opens_no_update(round_, updates):
    """The copier drops out, so its pair seeds are released. They must differ from the victim's."""
    victim = "member-00"
    round_ = replace_member_key(round_, LIAR, round_.config.trainers[victim].decryption_key)
    inputs = {name: round_.mask_update(name, update) for name, update in updates.items() if name != LIAR}
    released = set(seeds.split_seeds(round_.release_seeds(inputs)))
    own_seeds = seeds.split_seeds(inputs[victim].seeds)
    assert [index for index, seed in enumerate(own_seeds) if seed in released] == [0, 3]


def test_key_of_low_order_stops_no_sender(round_, updates, submissions):
    changed, names = replace_member_key(round_, LIAR, bytes(32)), round_.names[:3]
    model = changed.compute_model({name: changed.mask_update(name, updates[name]) for name in names})
    assert model.tobytes() == round_.compute_model({name: submissions[name] for name in names}).tobytes()


def test_sender_refuses_a_replaced_key(round_, updates):
    changed = replace_member_key(round_, LIAR, round_.config.auditors[0].decryption_key)
    with pytest.raises(InvalidInputError, match="not that of the decryption key"):
        changed.mask_update(LIAR, updates[LIAR])


def test_difference_of_two_payloads_of_one_sender_is_masked(round_, updates, submissions):
    other_update = round_.create_update(99)
    next_round = MaskedArithmetic(round_.genesis, round_.config, number=2)
    for second in (round_.mask_update(LIAR, other_update), next_round.mask_update(LIAR, other_update)):
        difference = (second.words - submissions[LIAR].words).view(np.int32)
        assert measure_correlation(difference, other_update - updates[LIAR]) < 0.02
