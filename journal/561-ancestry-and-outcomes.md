# 561. What a reader of a model is told

## Problem

A tagged model with a revoked input looked clean in `model get`, its card, `model list` and `doctor`. A curve's best point could be an abandoned model. One
validator that repeated an old head hid a rollback from `wait_for_model`. A member that was clipped in every round was never told.

## Which revocations count

The ancestors follow from the rollbacks in the state. The revocations are a hash chain, but an entry does not say whether a model used the update. It may have been
revoked before the close or excluded, or certified again after a round without a model, and used there.

| Option | Verdict |
| --- | --- |
| Count every revocation in an ancestor's round | A revocation before the close would mark all later models for ever |
| Fetch each such round's manifest | A request for each revocation, and it misses the later round |
| Keep the revoked inputs in the state | Every head would grow with them |
| **One query for 1,000 entries of the chain, cached in the session** | Chosen. A ledger without a new revocation needs no request |

An answer is final unless the update was revoked after the close of a round that has not ended, so the cache asks again only from that close on.

A task whose model 0 copies another task's model inherits its ancestry. Otherwise, starting a new task would clear a poisoned release. Listing a year of models
from every validator would be over 100 MB (calculated), so a validator builds an index by fingerprint in memory, at the first such query. A table row would have
needed a migration of the rows of versions 1 and 2. The same query tells a late submission which model its parent is, in place of a search of the last 8 rounds.
A copy of a model of release 0.1 has another fingerprint, and is not found.

CPU time with 52,560 rounds in SQLite, and one member's updates all revoked. One run on a busy machine, without the network:

| Step | Seconds |
| --- | --- |
| Validator: the index, once for each process; a later lookup | 0.90; 0.0002 |
| Validator: one page of 1,000 input rounds, of 53 | 0.055 |
| Client: verifying the chain of 6.0 MB, and deriving its inputs | 0.13 and 0.38 |
| Client: one model's ancestry | 0.05 |
| Client: the statuses of all 52,560 models | 0.48 |

Lists carry a count, which bisection gives. One ancestry for each model would have taken 44 minutes (calculated).

## The quorum

| Read barrier | Verdict |
| --- | --- |
| After the download | Adds a round trip to close-to-model |
| When the download starts | Every member asks every validator while the model is being certified |
| **When the call starts** | Chosen. If the round ends later, the model was certified during the call, and the head is at least that new |

The read waits 5 s for the barrier after its download. Without it, a flag beside `rolled_back_index = None` would read as clean in every existing script. So the
value is `"unknown"`, which is neither `None` nor empty.

## Outcomes

A cursor in the home of what has been reported was my first design. Any other process's `model get` would have consumed the trainer's warning. The outcomes are
instead those since the home's last saved round, so every process sees them until the member submits again, and logs each once. In an ordinary round, the model's
own manifest has the answer.
