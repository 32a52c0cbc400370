# 581. A consortium's lifecycle in the history checker

## Problem

Release 0.2 passed its history runs, and still lost a finished task's history when its auditor was replaced. No run had finished a task, replaced an auditor,
moved a server or filled a disk. Every fault also ended after at most 12 s, while `lost_after_seconds` was 39 or 1,800.

## Choices

| Question | Options | Choice |
| --- | --- | --- |
| How the events are drawn | New kinds in the fault weights, or separate streams | Separate streams behind `--lifecycle`. A new weight would change the schedule of every recorded seed |
| How a change is made | The Python functions, as in `changes.py`, or commands | The runbook's commands, without `--accept-risks`, since the promise is that these suffice |
| A full disk | A patched `write`, a file size limit, or a real file system | The ext4 images of [420](420-power-loss-on-one-machine.md). A patch misses SQLite, and the limit gives another error. `fallocate` fills 64 GB in 0.2 s, and the sparse image does not grow. This needs root |

The random faults continue meanwhile. An event reserves its processes, so that the injector does not restart a server in the middle of a long outage.

## Wrong guesses

- The step that keeps a node down until its shards have moved passed in 0.3 s. The stopped node was still active on the ledger, and its disk had the files. Its own
  disk no longer counts, and the step takes 26 s at a timeout of 19 s.
- I shuffled the failures. The same step then took 5 s, just after an outage of the store that had included its node. The order is now fixed.

## Runs

Each had 30 kB updates in bursts, and 6 cores of a machine at a load of 35 to 90. The product's fixes were being made between them.

| Seed | Members, lying | Product | Result |
| --- | --- | --- | --- |
| 1 | 5, 0 | Before the fixes | Ended: the new auditor waited for the finished task's key |
| 5 | 4, 0 | Before the fix for full disks | Two nodes that restarted on a full disk were not ready after 240 s |
| 5 | 4, 0 | With both fixes | **Failed** `models`: a new change had made `audit export --task` end in a traceback |
| 58013 | 7, 1; members aggregate | The same | The same failure. The other checks passed, with 15 declarations by the validators |
| 5 | 4, 0 | With the export's fix | Passed in 299 s. This is `test_lifecycle.py` |
| 58015 | 10, 2; three tasks, power loss, erasure | 8de9850 | **Failed** `changes`: the checker called the erasure's draft with its former parameters, which also ended the cycle of `changes.py`. The other checks passed. Not repeated |

## Not covered

The events occur once, in the first phase. No member joins or leaves, which `test_governance_changes.py` does without random faults. Only one member moves, no
client's disk fills, and no disk becomes read-only.
