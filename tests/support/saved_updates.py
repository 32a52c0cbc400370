"""The check that a certified update has the values that its sender submitted."""

import numpy as np

from tests.cluster.harness import TIMEOUT
from tests.support.faulty_rounds import flatten_tensors


def assert_update_is_saved(cluster, round_number, member, tensors, reader=None, timeout=TIMEOUT):
    """A masked statement's `adapter_fingerprint` is only the sender's claim, so the sender also unmasks."""
    expected = cluster.compute_adapter_fingerprint(tensors, member)
    assert cluster.read_adapter_fingerprint(round_number, member, reader, timeout) == expected
    if cluster.genesis.config.is_masked:
        opened = cluster.get_client(member).open_update(round_number, timeout=timeout)
        np.testing.assert_allclose(
            flatten_tensors(opened.tensors), flatten_tensors(tensors), atol=1e-7, rtol=0
        )
