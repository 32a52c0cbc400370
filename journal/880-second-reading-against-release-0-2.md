# 880. A second reading of the changed tests against release 0.2

Revises [592](592-second-reading-of-the-changed-tests.md) and [691](691-whole-suite-and-second-reading.md).

A model that wrote none of the changes read every hunk that replaces or deletes a line of `tests/` or `docs/limits.md` between bc2ea0d and 00afda1, and
from there to 14639f8. A test that was added and changed again within 00afda1 has no earlier form to compare. Of the new tests, it read those in `tests/cluster`, and searched the others for timers.

## Restored

| Test | Was weaker | Now |
| --- | --- | --- |
| A member's memory for connections | 0.50 GB, with 512 connections | 0.31 GB, with 256. A server evicts data connections first, which fails no call |
| The plaintext of unfinished reads | 400 MB, and the checker took its bound from the product | 128 MB, also as the checker's own constant. The planted bug has 8 trainers again |
| Standbys' reads in a healthy burst, a test that 0.2 lacked | 5/3, which every machine reading everything once satisfies | Under 1.05 with five aggregators, as before [696](696-standbys-read-again.md), and under 1.5 with all members. The simulator gives 1.04 and 1.43 |
| `losses` | Its cases of a declaration before, or too soon after, the final kill were deleted. Both earlier readings missed that | In `test_losses.py` |
| A submission that gets `erased` | Accepted by `errors`, and no corruption showed that `freshness` checks it | `refuse_kept_update_as_erased` |

**Cost.** An aggregator has fewer updates in progress, so stock hosts may not fill their links. That was not measured, and neither was the gain of 400 MB.

**One harness changed with this, and has had no second reader.** `PacedRound` says that it serves reads by priority, but served them in the poll's order, running ones first.
With 128 MB, the test of a machine with a twentieth of the rate took 18.1 s, against a limit of 17. It now sorts by priority, as the scheduler does, and takes 16.3 s
with both limits. No assertion changed. The round simulator's case of that fault, which has the real scheduler, passes unchanged.

## Still weaker than in 0.2

| Test | 0.2 | Now | Why it stays |
| --- | --- | --- | --- |
| Repair under endless round traffic | 25 to 30% of its unpaced speed, and 8% of the rate within a round | A constant 10% of the rate | No constant meets both. 25% lengthens an aggregator's reads by 31% ([651](651-one-bucket-for-background-work.md)), so it needs the deleted credit |
| Three aggregators falsely exclude an update as `unreadable` | A dispute | `incomplete`, and an alert in every home. `Model.disputes` stays empty | The same observation disputed correct rounds ([824](824-exclusions-that-nobody-can-verify.md)) |
| A node keeps only its hash tables | Declared lost for an update's shard | Only for a model's shard. Updates raise an alert | Members could forge that evidence |
| An optimizer's copy of the weights in a closure or a further object | A threshold could catch it | Not found | The threshold refused correct training. Two cases of a resume went with it |
| A Flower client without a PEFT model that ignores its parameters | Refused by a probe | Refused by default, and unchecked with `allow_unchecked_model` | The probe was a heuristic |
| An update from an abandoned model that falsely names the current parent, and never named another | Refused by distances | Accepted | An exact check of the named parent replaced that heuristic |
| The round simulator's progress bound | 150 s and three downloads | 300 s more after a permanent loss in an outage of the store | The timeout for exclusions no longer shortens |
| The history checker, for `replay` | An earlier input, or distances | Also any revoked update. That the revocation preceded the refusal is checked only if the call had one possible round | A small gap, not closed without long runs |
| The slices in an aggregator's memory; a node's cache | 2.5 GB; 128 MiB | 16 GB; 1 GiB, each within a fraction of the host's memory | Documented sizes, not costs of a fault. 691 does not list them |
| The planted bug `no_restart_rule` | Found by the generated seeds | Only by its own scenario, with the same pattern | The generated seeds no longer reach it ([706](706-certificates-without-blocks.md)), so they cover less |

`docs/limits.md` also admits delays that 0.2 did not state. The largest is 200 s for each MB from a fifth failing holder. No test reads that list.

The expected failure in which an aggregator's member replays a round was deleted without a fix or a replacement. The runbook now has that member verify the auditor's bundle.

## As strict, or stricter

| Test | Verdict |
| --- | --- |
| A node that discards its shards | The same limits and assertions, and only challenges can satisfy them. The correct node's case is an addition |
| `test_decided_round_ends_while_one_machine_has_the_lost_input` | `SMALL` with only the first aggregator running is back, beside two more cases |
| The other two standby tests | They gave up a saving that 0.2 did not have. The order of reads and each measurement's four copies are exact |
| `check_audits` | Stricter: it accepts no dispute |
| `conflicts`, `repair`, `models`, `quorum`, `losses` | Stricter: exemptions are gone, and `unreadable` needs faulty holders |
| The consensus simulator | A replica that stops for a conflict is a fork, unless the test has destroyed blocks |
| The other deleted expected failures | Each has a passing test |
| A killed client; `submit_until_reserved` | The binding moved after the upload, and is asserted exactly. Outages have their own test |
| Dates, plans, schedules, task mistakes, the reserve, proxies, fixtures | Each refuses more, or follows a changed behavior with an exact assertion |
| The other rows of 592 and 691 | Their diffs agree with them. I did not repeat their runs |

## Timing

No new test that I read asserts a duration or waits for a state that ends by itself. The correct node that cannot write stays lost, because its check of writes uses the broken directory.
Two have timeouts below the harness's: a read of 30 s in `test_stale_receipts.py`, and a wait of 60 s for a block in `test_later_epochs.py`.
The expected failure of the isolated founders fails the suite if they take over 120 s to become ready.

## A home that releases its reservation

Since bf5b759, a home deletes its record of an update that over `parity_shards` holders have lost. By reading the code, that permits no second request within the tolerances: each request
follows a quorum's stored reservation, and two quorums of one set share a correct validator. But the validators are then the only guard. If the update is lost, and in the same round
over f of them lose their disks or their set changes enough, a correct member can sign two requests. I did not reproduce that.
