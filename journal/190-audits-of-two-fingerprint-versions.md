# 190. Audits of two fingerprint versions

## The problem

Version 2 fingerprints hash slices, and the audit still hashed whole files, so no new round verified. An upgraded ledger mixes
both: version 1 rounds, version 1 parents of version 2 rounds (after the upgrade, and after any later rollback), and a version 2
model 0 under a version 1 genesis, which no ledger rule can compare.

## One pass

0.1 hashed every payload three times: whole for the fingerprint, by range in the same thread, and by range in the worker that
computed on it, so that a file that changed in between was noticed. A worker now takes a slice and hashes the bytes on which it
computes, and those hashes combine to the fingerprint. It returns 32 bytes for the model's slice instead of its elements.

A worker still reads 131,072 elements at a time, with one running hash for each file. Whole slices would be simpler, but need
102 x 2 MB for each worker at 100 members x 600 MB, against 53 MB (calculated, not run).

A version 1 file gets a second, sequential pass, which yields both of its fingerprints from the same bytes. The first is compared
with the certificate and the second with the workers' result. So the arithmetic has one code path. Its only visible cost: the error
for a wrong version 1 model names the recomputed model by its version 2 fingerprint.

`audit verify --workers 3` of 13 x 60 MB, alternated four times. The machine's load was about 170 on 32 cores, so only CPU seconds
(user and system) mean anything:

| Code | Bundle | CPU seconds |
| --- | --- | --- |
| 0.1 | Version 1 | 2.33, 2.29, 2.18, 2.45 |
| This | The same | 2.56, 2.14, 2.29, 2.14 |
| This | Version 2, the same tensors | 2.01, 1.62, 1.68, 1.67 |

## The version of a parent

A bundle of one round does not show in which version its parent was certified.

| Option | Verdict |
| --- | --- |
| Add the parent's record and its proof to the bundle | A new file format for one bit |
| Put the upgrade's round into the state | A field in every state of every upgraded ledger |
| Under a version 1 genesis, accept the version that matches | Chosen |

The last has a trap. A version 2 fingerprint is also the version 1 fingerprint of a small file: the tag, the sizes and the slice
hashes. An exporter who put that file in the parent's place would pass check 9 and fail check 12, which accuses the aggregators.
That file's length is odd and a payload's is even, so the length is checked first, as part of check 9
(`test_hash_input_of_a_version_2_parent_is_no_version_1_parent`). Only parents get the fallback.

Model 0 is compared with a version 1 genesis whenever an audit reads it, also as the parent of round 1.
