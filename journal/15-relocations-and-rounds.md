# Keeping relocations out of a round's way

## Problem

With a sender that never yields, a round of 4 members took 171 ms against 134 ms at the design rate of 400 relocations a
second, and 630 ms against 148 ms when the ledger was saturated (entry 79).

`python -m benchmarks.history relocate` now measures this. It commits relocations at 400 a second and then as fast as it
can, and alternates rounds with those of an empty cluster.

## Each change by itself

Medians in ms, with the empty cluster's in the same seconds. The last four rows ran side by side; each saturated figure
has 10 to 19 rounds.

| Variant, each including those above it | 400 a second | Saturated | Relocations a second |
| --- | --- | --- | --- |
| Before, with its data in memory | 180 / 174 | 500 / 167 | 2,557 |
| **Validators postpone relocations during a round**, on a busy machine | | 291 / 140 | 1,940 |
| **Blocks are served without decoding** | 174 / 166 | 218 / 147 | 2,186 |
| **A commit rechecks one background record** | 178 / 165 | 240 / 145 | 2,305 |
| **Storage nodes follow bulk relocations every 0.1 s** | 172 / 158 | 168 / 156 | 2,382 |
| 16 KiB of relocations per block instead of 32; rejected | 174 / 158 | 156 / 146 | 1,896 |

**Postponing.** For 250 ms after an update, close, exclusion or model record, relocations leave the pool's working set.
They are not checked, forwarded or proposed, and do not start the view timer. Holding back only the proposal would have left
the checks, 8 ms for each record, on every validator's event loop. The 250 ms are below the view timeout, so a leader
resumes before the others time out. Only valid records of which a round has a bounded number count as activity, and
relocations get 2 s of every 5 regardless. Governance and restart records are never postponed: disabling a key must not wait.

**The validators were only half of the cause**, which I had not expected. A storage node pauses a second between fetches,
and must reach the round's end before it serves the model. At the full rate it first had 2,500 relocations to apply. The
short pause applies only after a batch with 128 or more, because each fetch costs 27 signature checks on each of 160 nodes.

**At the design rate** I could not reproduce 1.28 times with the old code here (1.04 at the median, 1.11 in the mean). The
changes make no measurable difference at this rate; their gain is at saturation. That figure came from the `year` scenario,
where one node also plans 185,000 repairs; see the last section.

A round still waits for the one or two blocks that are in flight when its first update arrives. Smaller blocks did not
shorten that measurably, and cost a fifth of the rate.

## Result

Two runs by themselves on machine A. Between them, `select_nodes` stopped building two `Counter` objects (a relocation's
check with cached signatures went from 11.4 to 6.5 µs), and the pause between rounds grew from 3 to 6 s. The host was slower
during the first.

| Run | 400 a second | Saturated | Relocations a second |
| --- | --- | --- | --- |
| `--relocations 150000 --relocation-seconds 45` | 191 / 182 ms, 29 rounds: 1.05 | 209 / 188 ms, 12 rounds: 1.11 | 2,413 |
| `--relocations 130000 --rounds 5` | 133 / 135 ms, 6 rounds: 0.98 | 173 / 148 ms, 7 rounds: 1.17 | 3,057 |

A saturating sender still delays a round by 20 to 25 ms, where it was 330 to 480 ms.

The simulator's workload has no relocations. `tests/simulation/test_postponement.py` therefore runs its scenarios with
every background record postponed like one.

## With a node that plans 185,000 repairs

The `relocate` scenario, changed for these runs to give one node 185,000 shard files as `year` does. Medians in ms at 400
relocations a second, with 32 to 38 rounds each:

| Run | Pages of 256 assignments | Pages of 32, side by side; not adopted |
| --- | --- | --- |
| By itself | 175 / 144: 1.22. Saturated: 164 / 123 | |
| On a slow host | 275 / 271: 1.01 | 267 / 242: 1.10 |
| On a slow host | 207 / 191: 1.08 | 223 / 205: 1.09 |

So most of entry 79's delay at the design rate remains, and it is that node's and not the validators'. In the first run it
used 25 CPU s in a minute. A profile has 43% of its time in `update_queue` and 25% in the inventory, which also runs after
a start. I guessed that a round waits behind a page of the planning scan, but smaller pages gained nothing that these runs could
show. The inventory's thread, which competes for the interpreter lock, is the next suspect, and was not tested. The delay is
up to 30 ms a round, while a node scans its assignments.
