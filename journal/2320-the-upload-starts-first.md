# The upload starts first

Revises [2071](2071-the-steps-of-a-submission.md).

## Problem

On stock hosts, 1.1 s of a submission preceded its first byte ([2002](2002-where-a-masked-round-spends-its-time.md)). Two thirds of that
work were the two projections, which the authorization signed. A node checks only the sender, the round and the hash table, and its receipt binds
only the blob.

## Changes

`python -m benchmarks.submission`, 60 MB, with 4 members and their servers on 3 cores of a loaded machine:

| Change | Seconds to the first byte | Client's CPU seconds |
| --- | --- | --- |
| Before | 0.59 | 1.42 |
| The authorization has a zero projection, and a slice is masked, encrypted and coded in one pass | 0.38 | 1.46 |
| That pass on one thread, the sketch by BLAS, and projections of 2^21 values | 0.24 | 1.19 |
| The projection on 2 threads instead of 3, in three alternating runs | Equal | 1.11, 0.98, 1.07 against 1.15, 1.10, 1.31 |

One pass needs keys that precede the words. So the salt covers the adapter's fingerprint, the norm and the clip factor, which with the context
determine the words, and the content key derives from the salt. The projection decrypts the data shards, so no masked payload is kept.

**The reservation** starts once every shard is sent, 10 are acknowledged, and the dry run, the home's syncs and the approvals have ended. An earlier
one would bind a home that is lost during a long upload. The record of the request still follows the last receipt: an earlier one would forbid the
adapter's repetition after a failed upload. **Seeds** leave only after a read barrier, which runs beside the projection. Without it, one lying
validator's old head sent them to a removed inspector. **The outbox file's blocks** are freed after the call, which saved about 50 ms.

## On 40 stock hosts

Spread arrivals, with 120 and 160 submissions on the same machines. The second column also has other changes to placement, transfers and blocks.

| Median (90%), seconds | Before | f0c11d16 |
| --- | --- | --- |
| Copying and hashing | 0.07 | 0.07 |
| Until the first byte | 1.18 (2.06) | 0.40 (0.54) |
| Shards | 2.34 (4.14) | 1.83 (2.71) |
| Reservation | 0.09 | 0.003 |
| Commit | 0.48 (1.13) | 0.44 (1.07) |
| Confirmation | 0.12 | 0.10 |
| **Saved** | **4.58 (7.21)** | **2.98 (4.05)** |

No submission waited for its approvals. The goal of 2.5 s is missed: 13 shards need 1.56 s at 400 Mbit/s, and the spacing of blocks
([2170](2170-fewer-blocks-for-spread-arrivals.md)) makes the median commit three times as long as the fastest tenth.

With 4 members on one machine's stock profile, a cold `submit` took 2.6, 2.8 and 3.1 s, against 3.5 and 4.0. There the cores are the limit, and the
next model then took about 0.6 s longer. **On loopback, a submission became slower:** 1.25 to 1.49 s against 1.12 to 1.20, apart from one outlier of
2.9, because no upload hides the projection and the inspection, which used to overlap it.

## Round trips and syncs in sequence

| | Round trips | Syncs |
| --- | --- | --- |
| Masked, if the upload outlasts the approvals | **4:** last shard, commit (2), confirmation | **8:** node 2, request 1, commit 5 |
| Masked and tiny | 6: the approval and the reservation follow the barrier | About 12 |
| Plaintext | 5: its reservation names the holders | |

`tests/cluster/test_submission_overlap.py` checks the client's calls and syncs before the first shard and after the last receipt. The commit's
figures are those of the trace of 0.3, and were not counted again.

## What failed, or was not built

- **Threads for the coding.** Its calls take 5 to 20 us: 3 threads took 0.068 s as one does, with twice the CPU time. Even the checks on a second thread
  gain nothing: 0.158 s, against 0.099 and 0.063 apart. They still pay for slices of 2 MiB, or without prepared pair masks.
- **Bytes before the hash table** would hide at most 0.3 s more. Nodes could not verify them, so neither resumption nor the aggregators' early reads could use them.
- **The near-copy check beside the upload** would gain about 0.1 s, but each refused adapter could take one of a node's four uncertified shards.
