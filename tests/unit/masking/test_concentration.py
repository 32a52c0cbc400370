"""Training with tiny steps is not mistaken for a frozen model."""

import numpy as np
import pytest

from fedvault.adapters.payload import get_dtype
from fedvault.masking.concentration import check_concentration


@pytest.mark.parametrize("dtype", ["bfloat16", "float16"])
@pytest.mark.parametrize("is_parent_rounded", [False, True])
def test_16_bit_training_that_rounds_most_steps_to_zero_is_accepted(dtype, is_parent_rounded):
    generator = np.random.default_rng(0)
    parent = generator.normal(0, 0.02, 8192).astype(np.float32)
    start = parent.astype(get_dtype(dtype)).astype(np.float32)
    trained = (start + generator.normal(0, 1e-7, len(start))).astype(get_dtype(dtype)).astype(np.float32)
    parent = start if is_parent_rounded else parent
    warning = check_concentration(parent + (trained - start), parent)
    assert "values of its parent" in warning and "an inspector may estimate" in warning
