# 580. Checks that do not follow the product

## Problem

Before release 0.2, three history checks failed, and each time the check changed ([425](425-checks-before-release-0-2.md)). Each replacement described what the
product did, so it could no longer find that wrong.

| Check | What it had taken from the product | What it then accepted |
| --- | --- | --- |
| `losses` ([419](419-a-wiped-node-with-large-shards.md), [423](423-second-reading-of-the-damaged-nodes-outage.md)) | The repair's share of a link, and measured efficiencies of 0.64 and 0.25 | The permanent removal of a correct, running node |
| `repair` | A scrub fails on a lost node | That failure |
| `errors` ([424](424-a-correct-update-that-was-refused.md)) | The client's distances, its count of compared models, and the text of its message | `replay` for a correct update |
| `conflicts`, `freshness` | Evidence needs the current submit key | A conflict without evidence |

All four are removed, which supersedes those entries' changes to the checker. A model that wrote none of the product's fixes made this change.

## Nodes

`losses` again demands an outage of `lost_after_seconds` before the validators' votes. The old check had no time for a declaration, so an outage at 500 s
excused one at 10 s. I considered three sources for that time:

| Source | Judgment |
| --- | --- |
| A time in the record | It is the claim of the validators that are being checked |
| A thread that polls each node's state | It adds load, and misses a state that lasts less than a poll |
| The answers in the history | Chosen. `freshness` already knows which records each answer shows and denies, which bounds every commit from both sides |

The outage must precede the declaration, and must not have ended before the node's last reinstatement, or a whole timeout earlier. A declaration without votes
needs damage since the last complete repair. The checker finds declarations by replaying the blocks, so it does not depend on which record a node uses.

The run used to scrub as the owner before it looked at the store. Now each deleted shard must first be on an active holder's disk, and each running honest node
must be active, within 240 s each. It lists files for that, since a request for the shard would tell the node what it must find by itself. Modified files still
get a scrub, which must succeed. Runs without liars now have the short `lost_after_seconds` too, and no longer rely on `storage status` alone.

The search for further rules found two gaps. `models` accepted every exclusion as `unreadable`, and now needs faults that can affect more than `parity_shards`
holders. And the change that drains a node reinstated it with the admin key even if the validators had declared it, which would have hidden a node that never
returns.

## Parents

The load records the true parent of each update, and `lineage` compares that with the ledger. Independent noise had hidden how often distances refuse a correct
update, so half of each update's variance is now a direction that all share. After a rollback, members also train from an abandoned model, and submit those bytes
three times: with that parent, with none, and with the current one.

A submission that names its parent names no round. I first wanted the client to take both, but the load would then not make the call that users make. So the
checker derives the rounds that such a call can have reached, from the same client's next read of the latest model.

`ancestry` compares each read's rollback and revoked inputs with every ledger state that the call can have seen. `unknown` is accepted, unless all final reads
say it, and is required during an outage of the quorum.

Against the client of 0.2, seed 58011 (7 members, 1 lying, two tasks, 40 s of faults) gave 86 and 43 violations of `lineage`, among them saved updates from
abandoned models. `test_checker.py` and `test_losses.py` have a refused history for each new condition.

## Runs with the product's fixes

| Seed | Members, lying | MB | Result |
| --- | --- | --- | --- |
| 58012 | 7, 1; erasure, audit watch | 6 | Passed |
| 58014 | 7, 1; 2 nodes each, and a weight of 70 for wipes | 20 | No verdict: ended for space during the final reads. Both phases recovered, and three damaged nodes had declared themselves lost and returned |
| 58016 | 4, 1; erasure | 0.03 | Passed |

My first version skipped `losses` in a history without the injector, which the old check had not done. A second reader restored that for the validators' votes.

## What remains loose

- A partition counts as an outage of every node, and a restart as 5 s, as before 419.
- Nothing checks that a read reports a dispute, because a run within the tolerances has no wrong model.
- The load sends no near copy of a disclosed input, so only the ledger's part of that guard is exercised.
- A node's wait doubles with each declaration, and the checker's 240 s do not. A fourth declaration of one node at a timeout of 39 s would fail a correct product.
