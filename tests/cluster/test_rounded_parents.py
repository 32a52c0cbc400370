"""An adapter that was only loaded and saved in 16 bits is untrained."""

import numpy as np
import pytest

from fedvault import InvalidInputError
from fedvault.adapters.payload import get_dtype
from fedvault.adapters.reader import build_payload
from fedvault.client.submitting.parents import check_rounded_parent
from fedvault.integrations.updates import check_changed
from tests.cluster.harness import PRIVACIES, TIMEOUT

MEMBER = "member-00"


@pytest.mark.parametrize("privacy", PRIVACIES)
def test_parent_that_was_rounded_to_16_bits_is_refused_in_a_float32_task(cluster):
    parent, client = cluster.run_round(), cluster.get_client(MEMBER)

    def round_values(tensors, dtype):
        return {name: values.astype(get_dtype(dtype)).astype("float32") for name, values in tensors.items()}

    for dtype in ("float16", "bfloat16"):
        for origin in ({"round_number": 2}, {"parent": parent}, {"parent": parent.tensors}):
            with pytest.raises(InvalidInputError, match=f"equals its parent in {dtype}"):
                client.submit_update(round_values(parent.tensors, dtype), **origin, timeout=TIMEOUT)
    trained = round_values(cluster.create_update(MEMBER, 2, parent), "bfloat16")
    client.submit_update(trained, parent=parent.tensors, timeout=TIMEOUT)
    assert cluster.read_adapter_fingerprint(2, MEMBER, client) == cluster.compute_adapter_fingerprint(
        trained, MEMBER
    )


def test_rounding_raises_no_floating_point_error(cluster):
    parent, client = cluster.run_round(), cluster.get_client(MEMBER)
    small = {name: np.full_like(values, 1e-9) for name, values in parent.tensors.items()}
    ones = {name: np.ones_like(values) for name, values in parent.tensors.items()}
    with np.errstate(all="raise"):
        check_changed(ones, small)
        payloads = (build_payload(tensors, parent.spec) for tensors in (ones, small))
        check_rounded_parent(parent.spec, *payloads, ["float16", "bfloat16"])
        client.submit_update(small, parent=parent, timeout=TIMEOUT)
