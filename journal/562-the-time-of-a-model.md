# 562. The time of a model

Revises [272](272-dates-and-history.md).

## Problem

`--at` gave three wrong answers with exit status 0. A client whose clock was 10 minutes slow took a past time for the future, and got model 3 instead of 1. After one
round had closed under clocks 2 hours slow, the bisection of close times gave model 4 instead of 1 and 2. While the aggregators were down, it gave a model that did
not exist yet, because it took the close for the model's time.

## Wrong clocks

The client's clock is no longer read. A bisection cannot notice disorder, so each validator scans the task's close times, which takes 0.18 s of CPU time for 52,560
rounds (one run). My first rule refused only if a close after the time preceded one before it. That misses a time in the round before a slow close: all closes up to
the slow one are then earlier, and the answer is one model too new. So a close counts only if it is in order with every other one. A range widens to the nearest
such closes, and `--at` refuses between them. Clocks that a quorum has wrong without disturbing the order cannot be detected.

## Outages

| Option | Verdict |
| --- | --- |
| Rename the result to "the last round that closed" | An auditor asks which model the members had, and would still get another |
| Refuse whenever the ledger cannot decide | That is always: a model lies between two closes |
| The publisher's time in the model record | One aggregator could choose it |
| A quorum's signed times, as for a close | Another vote in every round, for a rare question |
| **Each validator notes when it first had a round's end** | Chosen: 16 bytes a round, without an fsync |

A validator cannot have a record before it exists, so its time is an upper bound, also after catching up or losing the file. If f + 1 validators had the record by a
time, a correct one had. Otherwise the client refuses and names both models. Late validators can thus cause a refusal, but no wrong answer. They give no lower bound,
so a time in an outage is refused, and not answered with the earlier model.

With no tolerance, asking for the present time just after `wait_for_model` was refused, because the member had the model from its own validator before f + 1 had
committed it. So a model's time, but not a rollback's, has a precision of 1 s, which is within the accepted skew of the clocks.

The cost is that the rounds of 0.2 have no such times, so `--at` refuses them. `--since` and `--until` still select those rounds by their closes.
