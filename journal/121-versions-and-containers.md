# Lowest versions, equal digests and containers

## Lower bounds

The declared minimums did not resolve together, and most were simply the newest releases. I installed older ones and ran
the unit, compatibility and command tests. `.ci/run lowest` now derives its pins from `pyproject.toml`.

| Package | Bound | Evidence |
| --- | --- | --- |
| numpy, ml_dtypes | 1.26, 0.5 | They pass. One test sends a signal from a hook in `numpy.random`'s import and failed there, presumably because that older build never calls the hook. It is not in this job. |
| blake3, click, rich | 1.0, 8.2, 13.7 | They pass. Older ones were not tried. |
| msgspec | 0.21 | In 0.19 and 0.20, `structs.replace` does not call `__post_init__`. |
| prometheus-client | 0.23.1 | My guess of 0.20 passed every unit test, and the monitor did not import. The job therefore starts a monitor. |
| cryptography | 50, as before | 46 lacks HPKE and `encrypt_into`. 47 to 49 were not tried. |

The extra environments run beside the main suite on 16 or more cores, and after it otherwise.

## Equal digests

msgspec omits a default by identity, so a pickled genesis had another `consortium_id` (`tests/unit/formats/test_defaults.py`).
Encoding every field would change all stored digests. `Document.__post_init__` instead replaces a value that equals its
default with that default, which keeps the stored bytes.

## Containers

Pools were sized by CPU affinity and the host's memory. `host_resources.py` takes the lowest limit of the process's cgroup and
its ancestors, for both cgroup versions. An aggregator's slots take at most a quarter of that memory. The tests read
copies of the kernel's files; no real container was run.

Without the wheel's ISA-L, the system's `libisal.so.2` is used, and `doctor` warns if there is neither.
