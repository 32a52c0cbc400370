# The replay of masked rounds

## Problem

Three members of one committee can certify a wrong model, and only a replay detects that. So every round is replayed, and a
replay must need no seed beyond those of the model record.

## Design

| Choice | Options | Reason |
| --- | --- | --- |
| Order of a bundle's arithmetic | One task for each update, with a shared sum; or a few slices of all files | The latter needs no lock or shared memory, and its memory does not grow with the model. A replay reads whole blobs, so it uses the former. |
| Who may read a masked update | A node compares the blob's shape with the masked one; or it records the task's first masked round | A float32 spec with one tensor has the same shape in both kinds of round, so the shape would serve a plaintext update. |
| Result of a failed round | `confirmed`, or `incomplete` | Its seeds are never published, so only its decision can be checked. It is `incomplete`, and `disputed` if the decision is wrong. |
| A member's results | A rule on the state; or on the history | Only the history has a finished task's replayer. The rule only refuses, so a replay without history accepts any member's signature. |
| Proof without tensors | A new file; or a third kind of bundle | As a kind, it shares checks 1 to 8 and 13. A bundle does not pass as a proof, nor the reverse. |

A wrong model names the committee of its first wrong slice. A false exclusion names only the decision's signers: the
measurements are not on the ledger, and a statement declares only the sum of its slices' projections. To name that committee,
the first committee would have to keep the signed measurements. That is not built.

## Measurements

`benchmarks.audit_replay --privacy masked`, 40 members and 60 MB, 8 workers, three runs. The cluster shared the same 11 cores,
3 of them also ran two other clusters, and the machine's load average was over 100. So the seconds are upper bounds.

| Command | Seconds | CPU seconds | Largest process |
| --- | --- | --- | --- |
| `export` | 4.4 to 6.6 | 10.9 to 18.8 | 169 MB |
| `verify` | 3.1 to 3.8 | 15.6 to 18.0 | 79 MB |
| `replay` | 6.5 to 8.5 | 24.6 to 27.7 | 297 MB |

The limit of `verify` is 40 projections of [0.25 s](2001-masking-kernels.md) and 0.5 s of hashing, or 10.5 CPU seconds. In a profile
with 8 updates, the projection's matrix products took 78% of the time. A replay costs about an export plus a verification.
With 40 updates of 3,000 values, `verify` takes 0.09 CPU seconds after 0.6 s of startup. Nothing was tuned: the kernel is
near its own limit, and a round lasts 10 minutes.

## The history checker

Its oracle uses no mask. The load keeps each plaintext, and the checker derives bounds, exclusions, clip factors and the mean
from `docs/masking.md`. Its one false alarm came from counting a suspended trainer's norm in the baseline after a rollback.

| Run, with `--masked` | Faults for | Rounds | Result |
| --- | --- | --- | --- |
| 5 members that all aggregate, a lying member and inspector, erasure, seed 12 | 120 s | 43 | Passed |
| 4 members, two tasks, power loss, seed 11 | 120 s | 109 | Failed, as described below |
| The same, after the fix | 120 s | 119 | Passed |
| 7 members that all aggregate, a lying member and inspector, power loss, seed 13 | 30 s | 21 | Passed |

These runs precede the removal of the tensor scales. None had 40 members or `--lifecycle`.

**The failure.** After a round with a huge norm, two different adapters of one member both rounded to zeros. The salt hashed only
the words, so they had one masked fingerprint, and the client reported both as saved. The salt now also hashes the adapter's
fingerprint. A seed does not fix a run's timing, so the evidence for the fix is
`test_two_adapters_with_equal_words_have_different_masked_fingerprints`, which failed before it.
