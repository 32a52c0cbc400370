"""The limit of BLAS threads in a user's process."""

import numpy as np  # noqa: F401 (loads the library)
from threadpoolctl import threadpool_info, threadpool_limits

from fedvault.runtime.blas import limit_blas_threads


def list_thread_counts():
    return {item["num_threads"] for item in threadpool_info() if item["user_api"] == "blas"}


def test_limit_lasts_until_the_last_overlapping_block_ends():
    first, second = limit_blas_threads(), limit_blas_threads()
    with threadpool_limits(2, "blas"):
        first.__enter__()
        with second:
            first.__exit__(None, None, None)
            assert list_thread_counts() == {1}
        assert list_thread_counts() == {2}
