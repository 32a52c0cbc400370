# 197. Simulating the aggregators' round

## Problem

The partitioned round had run once, without faults. Its safety and progress depend on schedules that cluster tests rarely
produce: reports that differ for each receiver, and losses between two steps. The consensus simulator ran none of it, and
its 159 tests passed unchanged.

## Options

| Option | Result |
| --- | --- |
| Add aggregators to the consensus simulator | Rejected, not built. It would change the schedule of every existing seed, and the round sees only committed heads. |
| Run the asyncio drivers on a virtual clock | Rejected, not built. They hash and decode real bytes: 2.4 GB for one round of 40 x 60 MB. |
| A second simulator around the pure code, with symbolic payloads and the real ledger rules | Chosen. Its drivers imitate the real ones, so a bug in a real driver is invisible to it. |

The choice of probed aggregators was in a driver, and moved to `coordination/probes.py`. Faults start relative to a phase
of the round, because the interval between a signature and its commit is too short for uniformly drawn times.

## What it found

Of the first 300 seeds, 100 in each small setting, 74 failed.

| Seeds | Message | Cause | Fix |
| --- | --- | --- | --- |
| 31 | `no progress: round N stays closed`, or `decided` | Liars reported only to standbys, whose tallies were then complete, so they stopped. A named scenario also stalled with substitutes that had returned after their absence records. | Both were found and fixed at the same time with the coordinator's unit tests. The seeds were not diagnosed one by one; all passed afterwards. |
| 30 | `the ledger refuses the ModelRecord ... no attesting aggregator has signed the holders` | A machine took the first 3 signatures by name, but only an attester may publish. | It takes its own first. |
| 4 | `excludes the readable input` | In seed 95 of `five`, reads of an update failed for about a second. The last attempt waited 20 s for a stalling holder, and its end counted as 20 s of failures. | The interval ends at the start of the last failed attempt. |
| 9 | `reads the same slices 2 times` | Certification cleared the delay of a probe that a false report had scheduled. | It clears only the delays of unread inputs. |

The third fix has a cost: while a holder stalls, an input that is really lost needs one more 20 s attempt before its
exclusion. The interval could also begin at the start of the first failed attempt, but that attempt can be slow as well.

Afterwards, seeds 0 to 1,199 passed in each small setting, as did 0 to 3 of `five-60mb` and `machines-60mb`, and 0, 1 and 3
of `members-60mb`. No seed, before or after, exposed a candidate or certified a wrong model.

## Open

- In seed 2 of `members-60mb`, nearly all aggregators restart in a closed round, and 37 get absence records. Every
  committee then has all 40 machines. On their return they read as standbys of every partition, 10.6 GB in 3 s, and
  one simulated second took up to 139 s of CPU time. The run was stopped after its decision, without a model yet.
  With 1 MB updates, the same scenario ends its round in 21 s, and transfers 491 MB against 283 MB without its faults.
- `Scheduler.poll` visits every job. It had 42% of a profile of the first 2.8 simulated seconds of `members-60mb`.
