"""Makes the order of the training data depend on the round.

A restarted script with a fixed seed would otherwise repeat an update after a rollback, after a failed round
or in a second task. Two sums with nearly the same update of one member reveal the others' difference.
"""

import random
import sys
from typing import Any

import numpy as np
from blake3 import blake3


def derive_seed(entropy: object, task_id: str, round_number: int, byte_count: int = 4) -> int:
    """Return a seed that is as hard to predict as `entropy`. torch's CPU generator uses only 4 bytes."""
    return int.from_bytes(blake3(f"{entropy}/{task_id}/{round_number}".encode()).digest(byte_count))


def seed_sampler(dataloader: Any, seed: int) -> None:
    """Seed the next pass of a Trainer's data loader, if one of the Trainer's samplers shuffles it."""
    import torch

    # Under DDP, Accelerate's batch sampler wraps that of the loader.
    owner = dataloader
    while (inner := getattr(owner, "batch_sampler", None)) is not None:
        owner = inner
    sampler = getattr(owner, "sampler", owner)
    # These are the strategies `random`, `group_by_length` and `batch_rebalance`.
    match type(sampler).__name__:
        case "SeedableRandomSampler":
            sampler.initial_seed = seed
        case "LengthGroupedSampler":
            sampler.generator = torch.Generator().manual_seed(seed)
        case "BatchRebalanceSampler":
            sampler.seed = seed


def reseed_global_generators(task_id: str, round_number: int) -> None:
    """Mix the round into the generators of Python, numpy and torch's CPU, which a DataLoader shuffles with.

    Each new seed derives from the generator's own output, because a client may draw secret noise from it.
    """
    random.seed(derive_seed(random.getrandbits(256), task_id, round_number, 32))
    numpy_seed = derive_seed(np.random.bytes(32), task_id, round_number, 32)
    np.random.seed(np.frombuffer(numpy_seed.to_bytes(32), np.uint32))
    if torch := sys.modules.get("torch"):
        entropy = torch.randint(2**62, (4,), device="cpu").tolist()
        torch.default_generator.manual_seed(derive_seed(entropy, task_id, round_number))
