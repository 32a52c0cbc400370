# 191. The fingerprint of a file, and models equal to 0.1's

## What `fedvault fingerprint` accepts

`b3sum` no longer gives a fingerprint. The command that replaces it has no home, and so no spec.

| Input | Result | Why |
| --- | --- | --- |
| A canonical payload | Its fingerprint | The header states the shape |
| The directory of `model get` | That of its weights file | The file is the payload, and the directory is what the user has |
| The output of `save_pretrained` | An error | Its payload depends on the spec's dtype. Converting it by a guess would print a value that may match no certificate |
| A truncated or extended file | An error | Any length has a shape, so it would get a plausible, wrong value |

It has no option for version 1, for which `b3sum` still works.

## Found while specifying the shape

- `submit --skip-checks` of a float64 adapter that does not convert exactly raised `KeyError`, and an empty adapter could not be
  signed: a shape had 2 or 4 bytes for each of at least one element. Both now have a shape, and so reach the cluster's own checks.
- The client signed the spec's shape for any payload of the spec's length, so the command could disagree with the certificate of an
  unchecked update. Both now read the shape from the payload.
- `governance propose --set max_chunk_bytes` was accepted and changed nothing in a version 2 blob. The name is refused now. The
  field stays in `Code`, because version 1 blobs need it.

## The same bits as 0.1

Kernel vectors do not show that partitions, exchanged partial sums and the kept parent slices give 0.1's model.
`tests/compatibility/model_bits.py` ran on a cluster of release 0.1: 5 members with unequal weights, one long update, two rounds,
61 slices, and one dtype for each rule. The current cluster gave the same six hashes at the first attempt. A second test rolls the 0.1
fixture back, submits a version 1 round's updates again, and gets the bytes of the stored version 1 model.

An adapter that is submitted in both versions has two fingerprints, which the ledger cannot connect. A client refuses one that was
revoked earlier, but a later revocation of one copy does not reach the other, and `audit impact` follows only the one that it is given.
