# 412. Eighth pass: the replies of one validator

A model that had written none of the code read each reply that a client, the auditor or the monitor takes from one server, for the kind of fault of
[411](411-unproved-remark-in-a-validators-log.md). It found one that breaks a promise, and no loss, leak, false evidence or halt.

## One validator could hide a revoked update of version 1

Before it signs, a client asks one validator whether the update's fingerprint is known, and believed "no". For the current fingerprint the ledger still
refuses a replay. But the ledger cannot connect an adapter with its version 1 fingerprint ([191](191-fingerprints-of-files.md)), so there the client's
check was the only one. On the 0.1 fixture with one lying validator, an update that was revoked in round 2 became an input of model 5. It needs an upgraded
consortium, and a member that submits an old adapter again. My first test had a rollback, after which the search for near copies refused the update.

| Option | Verdict |
| --- | --- |
| Ask f + 1 validators for both fingerprints | Every submission would send one more request to each validator, where the ledger checks anyway |
| **Ask them for the version 1 fingerprint** | Chosen. Only an upgraded consortium has that cost, which I did not measure. |

## Minor, and not changed

- `Round.deadline_at` is the claim of the first validator that names one, and may be any float. Only `round show` uses it, and the trainers use the median of
  `get_time_left`. The manual now says so.
- A validator that hides the current fingerprint lets a member sign a replay. The ledger refuses it, but the home then signs no other update for that round.
- f + 1 validators agree on a refusal's code, but its message is that of the last one.
- `storage status` prints "Invalid encoding" with a member's name on one node's claim. The manual calls that command's output unproved, but also calls an
  invalid encoding the sender's fault. No record or alert uses it. The counts of `storage scrub` are also the node's own.

## Second reading of the two changed tests

Both are as strict as before.

| Test | Fails with each of these changes |
| --- | --- |
| The client's turns, both cases | Its reads take no turns, are not charged, have no party, or read a whole chunk in a turn |
| `check_agreement`, on a real log with an executed proposal, with and without `validator` | Another digest, two swapped records, a missing detail, an added mark, extra records |
| The same, without `validator` | A missing mark |

The earlier test of the turns also failed on the unchanged source under Python 3.11. The new clock does not show at which real cost a client exceeds its
share. The checker's own test has no proposal, so it does not cover the mark.

## Second reading of 6a7e7a5 and 5181b25

I found no fault in the repairer's pass. Its bound assumes that a skipped page takes about 1 s at most: with 1.5 s both of its tests finish their repairs
within an hour of virtual time, and with 3 s one does not. From reading, only the node's own jobs delay a page in the pacer, so that should not last.

The checker's listing executes verified blocks and compares the resulting state, and it now includes finished tasks. It shares the executor with the
validators, as the queries did. Its comparison with the queries covers one task, without an erasure.
