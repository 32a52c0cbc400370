"""A model that partitions compute from many slices has the bytes that release 0.1 computed."""

import pytest

from tests.compatibility.model_bits import CASES, hash_models

# The output of model_bits.py under release 0.1.
EXPECTED_HASHES = {
    "clipped_mean": ["5c83dde3b5cb176fa9ec22dd24989979", "7f8003a9cfe6ad7d397aae651feb5069"],
    "mean": ["845ad98da0804bcae55eda0eef54ddc4", "50e0b0758da1474b600472fda91dceff"],
    "trimmed_mean": ["fddfeb1d4f7b4e4fb888e63b274b96bb", "ef28fc866a695eaf2ce557f9b1b6d1b3"],
}


@pytest.mark.parametrize(("rule", "dtype"), CASES)
def test_models_equal_those_of_release_0_1(tmp_path, rule, dtype):
    assert hash_models(tmp_path, rule, dtype) == EXPECTED_HASHES[rule]
