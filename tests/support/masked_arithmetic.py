"""Masked rounds of the pure `masking` package, without a ledger or servers."""

from typing import NamedTuple

import numpy as np
from blake3 import blake3
from msgspec.structs import replace

from fedvault.formats.definitions import TaskDefinition
from fedvault.formats.masking import PROJECTION_BYTES
from fedvault.formats.spec import AdapterSpec, TensorSpec
from fedvault.formats.state import ModelReference, RoundState, UpdateEntry
from fedvault.masking import seeds as seed_lists
from fedvault.masking.decision import decide_masked_round, derive_baseline
from fedvault.masking.inspection import check_inspection, list_inspection_jobs, project_masks
from fedvault.masking.layout import SliceLayout
from fedvault.masking.projection import project_slices
from fedvault.masking.rounds import MaskParameters, open_masked_round
from fedvault.masking.sender import get_words
from fedvault.masking.streams import add_masks
from fedvault.masking.sums import unmask_slice
from tests.support.consortium import create_digest, create_genesis
from tests.support.masked_words import mask_update

# Three slices, of which the last is partial.
TENSOR_SIZES = (30_000, 40_000, 1_001)


class Submission(NamedTuple):
    fingerprint: bytes
    masking: object
    seeds: bytes
    words: np.ndarray


def inspect_update(parameters, member, fingerprint, masking, seeds):
    """Run an inspector's jobs and its check in this process."""
    jobs = list_inspection_jobs(parameters, member, fingerprint, masking, seeds)
    check_inspection(parameters, member, masking, map(project_masks, jobs))


def get_secret(name):
    return create_digest(name, "decryption")


def create_config(weights, tensor_sizes=TENSOR_SIZES, min_updates=3, **round_settings):
    """Return a genesis, and a config of masked rounds with one trainer for each of `weights`."""
    genesis = create_genesis(len(weights), min_updates=min_updates)
    tensors = tuple(TensorSpec(f"tensor-{index}", (size,)) for index, size in enumerate(tensor_sizes))
    definition = TaskDefinition.from_spec(AdapterSpec("float32", tensors, "{}"), bytes(32))
    config = replace(
        genesis.config,
        members=tuple(
            replace(member, weight=weight)
            for member, weight in zip(genesis.config.members, weights, strict=True)
        ),
        rounds=replace(genesis.config.rounds, privacy="masked", **round_settings),
    )
    return genesis, config.replace_task(definition=definition)


class MaskedArithmetic:
    """One round. `previous` is the MaskedRound that preceded it."""

    def __init__(self, genesis, config, parent=None, number=1, previous=None, has_model=True):
        self.genesis, self.config, self.names = genesis, config, sorted(config.trainers)
        self.layout = SliceLayout(config.task.definition.spec.element_count)
        if parent is None:
            parent = np.random.default_rng(0).normal(0, 0.02, self.layout.element_count).astype(np.float32)
        self.parent, self.state = parent, RoundState(number, config.digest, ModelReference(0, bytes(32)), 0)
        masked_round = open_masked_round(bytes(32), 0, None, self.state, config, previous, has_model)
        self.parameters = MaskParameters.from_round(genesis, config, masked_round)

    def create_next(self, decision, has_model=True):
        previous = replace(
            self.parameters.masked_round,
            decided_norms=derive_baseline(decision, self.config.rounds.min_updates),
        )
        return MaskedArithmetic(
            self.genesis, self.config, self.parent, self.state.number + 1, previous, has_model
        )

    def create_update(self, seed, deviation=0.005):
        return self.parent + np.random.default_rng([1, seed]).normal(0, deviation, len(self.parent)).astype(
            "f4"
        )

    def mask_update(self, name, update, map_function=map, pair_words=None):
        fingerprint = blake3(update.tobytes()).digest()
        arguments = name, get_secret(name), update, self.parent, fingerprint, map_function, pair_words
        masked = mask_update(self.parameters, *arguments)
        return Submission(
            masked.fingerprint, masked.masking, masked.seeds, get_words(masked.payload, len(update))
        )

    def add_masks(self, words, masks):
        words = words.copy()
        for index in range(self.layout.slice_count):
            add_masks(words[self.layout.locate_elements(index)], index, masks)
        return words

    def unmask_words(self, name, submission):
        masks = seed_lists.negate_masks(seed_lists.list_masks(self.parameters, name, submission.seeds))
        return self.add_masks(submission.words, masks).view(np.int32)

    def forge_submission(self, name, submission, words=None, seeds=None, **fields):
        """Return a consistent submission with other unmasked words, seeds or fields of Masking."""
        words, seeds = (
            self.unmask_words(name, submission) if words is None else words,
            seeds or submission.seeds,
        )
        masks = seed_lists.list_masks(self.parameters, name, seeds)
        words = self.add_masks(words.astype(np.int64).astype(np.uint32), masks)
        fields = {
            "seed_hashes": (seed_lists.hash_seeds(seeds),),
            "projection": bytes(PROJECTION_BYTES),
        } | fields
        forged = Submission(
            blake3(words.tobytes()).digest(), replace(submission.masking, **fields), seeds, words
        )
        return forged._replace(masking=replace(forged.masking, projection=self.measure_update(name, forged)))

    def inspect_update(self, name, submission):
        inspect_update(self.parameters, name, *submission[:3])

    def measure_update(self, name, submission):
        return project_slices(seed_lists.compute_challenge(name, *submission[:2]), [(0, submission.words)])

    def decide_claims(self, maskings, verdicts=None):
        updates = tuple(UpdateEntry(name, bytes(32), 0) for name in maskings)
        closed = replace(self.state, phase="closed", updates=updates, close_index=1)
        return decide_masked_round(closed, self.config, self.parameters, maskings, verdicts or {})

    def decide_round(self, submissions):
        mismatched = [
            n for n, item in submissions.items() if self.measure_update(n, item) != item.masking.projection
        ]
        maskings = {name: item.masking for name, item in submissions.items()}
        return self.decide_claims(maskings, dict.fromkeys(mismatched, "projection_mismatch"))

    def release_seeds(self, submissions):
        released = seed_lists.list_released_seeds(
            self.parameters, {n: i.masking for n, i in submissions.items()}
        )
        return b"".join(seed_lists.select_seeds(submissions[name].seeds, released[name]) for name in released)

    def compute_model(self, submissions):
        """Return the model of these inputs, or None if their sum is oversized."""
        inputs, parameters = {name: item.masking for name, item in submissions.items()}, self.parameters
        masks = seed_lists.verify_released_seeds(parameters, inputs, self.release_seeds(submissions))
        total, step = sum(item.words for item in submissions.values()), parameters.compute_mean_step(inputs)
        slices = [
            unmask_slice(index, self.parent[elements], total[elements], masks, step, parameters.delta_bits)
            for index, elements in enumerate(map(self.layout.locate_elements, range(self.layout.slice_count)))
        ]
        if sum(item.square_sum for item in slices) > parameters.compute_sum_limit(inputs) ** 2:
            return None
        return np.concatenate([item.elements for item in slices])
