# Rounds after an idle period

## Problem

The deadline counted from a round's opening, and a round opens as soon as the previous model is certified. After a weekend the
deadline had long passed, so the round closed `grace_seconds` after the fastest `min_updates` members. With a deadline of 20 s and
four members that need 1, 2, 3 and 8 s, the fourth was refused after 22 s of idle time. At 40 members that can drop 13.

A validator sees only certificates. It cannot tell 15 s of idle time and 3 s of training from 18 s of training.

## Options

| Option | Why not |
| --- | --- |
| Count from the first update | One member's update on Friday starts the clock, and restores the fault. |
| Count from update f + 1 | One liar and one script that outlives the others do the same at four members. With 9 minutes of training, a deadline of 10 and one member down, every round takes 19 minutes. |
| Members announce that they start | A script of release 0.1 does not, and a read of the model is no such sign: every run ends with one. |
| Restart the clock if the required updates arrive after the deadline | Built first. It fails if the idle time is shorter than the deadline. |
| Also move the deadline by the time beyond the median of 5 rounds | Built second. If most recent rounds were idle, the median includes idle time. |
| The same, with the minimum | **Chosen.** |

The scenario above on a local cluster, one run each. The table has the number of members in the model:

| Idle time of consecutive rounds | Restart only | With the median |
| --- | --- | --- |
| 0, 22, 15 s | 4, 4, **3** | |
| 15, 0, 22, 15 s | | 4, 4, 4, **3** |

With the minimum, the second sequence gives 4, 4, 4, 4.

## Why a member cannot abuse it

The only event is the arrival of the required updates. By default they are 2f + 1, so early updates of faulty members start nothing.
The deadline moves once, at that event, and by at most `deadline_seconds` from it, so later updates cannot hold the round open.
A member that is needed to reach the requirement could always delay the round. Faulty members that submit late for five rounds raise
the usual duration only to that of the correct members.

## Costs

- While a member is missing, a round is longer by its variation over the fastest of the last five. After training becomes slower, five
  rounds are longer by the difference.
- The durations are in memory. A validator's first round has none, and counts all time as idle. One that catches up records a duration
  near zero, and votes late for five rounds. That matters only if the quorum needs it.
- Five idle rounds in a row make their idle time the usual one, unless it exceeds the deadline.

## The weight share

`min_weight_share` is part of the same requirement, for the close and for the model. Checking only the close would let a revocation
or an exclusion give a model below the share. One function, `Config.has_required_updates`, serves the validators' votes, the
aggregators, the ledger, audits, and the rule that ends a round which a suspension leaves unable to finish. A share that needs one member
gives it a veto; that is the purpose of the setting with weights of 700, 100, 100 and 100, so the founding names the member and does not refuse.

A default `grace_seconds` follows the deadline in the ledger's rule and not in the proposing command, because another proposal may
change the deadline before this one is executed.
