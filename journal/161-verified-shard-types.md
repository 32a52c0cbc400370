# Types for verified hash tables and shards

## Problem

A design review found that only docstrings ("must have passed `verify_table`") and booleans (`verify_chunks`, `check_consistency`,
`verify`, `verify_sources`) separated checked bytes from a peer's. A skipped check would have passed mypy, and would have blamed a
sender for a holder's wrong bytes. The conversion found no skipped check.

## Decision

`verify_table` alone constructs a `VerifiedTable`, and `verify_shard`, which needs one, a `VerifiedShard`. Unverified data stays a
plain buffer. `decode_stripes`, `rebuild_stripes` and the storage node's cache take only verified shards. The paths that skip the
hashes on purpose are functions of their own: `read_unverified_stripes`, `decode_unverified_stripes` and `try_rebuild_stripes`.
The last returns a boolean, so a repair can no longer get `InvalidBlobError` from unverified sources.

Both callers computed `check_consistency` as "not a model", so `decode_stripes` now reads that from the header.

`tests/unit/shards/test_verified_types.py` runs mypy on four calls that skip a check and on their correct forms, and searches the
source for a second constructor call.

| Rejected, without building it | Reason |
| --- | --- |
| `NewType` over `bytes` and `memoryview` | It would not tie a shard to its blob, index and stripes. With the dataclass, `decode_stripes` has three parameters instead of eight. |
| An `UnverifiedShard` wrapper too | mypy already rejects a buffer. |
| A verified type for a file's image | `ShardFiles.write` hashes every image itself, on the thread that writes it, and returns the `VerifiedShard`. A rebuilt image would need a second constructor. |

## Cost and limits

The source grew by 119 lines, with the split of `fetch_model`, because each boolean became two functions.
No path hashes or copies more than before; times were not measured. A `VerifiedShard` shares its buffer, so no type prevents
a later write to it. `read_plaintext` still leaves the fingerprint check to its caller.
