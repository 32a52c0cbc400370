# Lying members in the history checker

## The problem

The checker's parties only failed ([99](99-final-check-after-the-speed-work.md)). The tests with lying servers take one role and one
round at a time. So nothing covered a member that lies with all its servers and keys while keys rotate, shards move and other
members crash. A model that wrote none of the product's code made this extension.

## The design

- A lying server draws up to 3 of the existing behaviors at each start. It also lies during recovery and the final reads,
  because the promises do not wait for it to stop.
- Its member's keys send false requests from another thread. The honest members run seven kinds of change, without its approval.
- What it holds counts against the damage budget: with 13 members and 2 lying, a phase may damage 2 vote logs and 2 nodes.
- Group keys rotate every 5 rounds, and `lost_after_seconds` is 39 by default, so that a false report can take effect within a run.

| Option | Why not |
| --- | --- |
| Judge the repair by `storage status`, as the other runs do | One validator counts, from the nodes' own reports. The run reads the holders from f + 1 validators, and a chunk from each honest one. |
| Fail on every loss declaration against an honest node | Overlapping faults can keep a node down for long enough. The check adds up that node's consecutive outages. |
| Test a former reader's keys at the end of the run | It has been readmitted by then, and may rightly have older generations. The test precedes each readmission. |
| Invalid encodings from the lying member's load | Their shards can never be repaired, so `repair` would need exceptions. `test_faulty_members.py` covers them. |

## Each new check can fail

`test_each_corruption_fails_its_check` has a case for each. I also planted bugs in the product, with 4 members:

| Planted bug | Result |
| --- | --- |
| No rotation when a reader leaves | `former_readers`: 5 violations in 35 s |
| A validator believes every report | `losses`: 5 violations in the same run |
| An aggregator confirms a generation after unwrapping only its own copy | Passed 70 s: see the first mistake |
| The same, and nobody replaces an invalid copy, with the new race | `durability`: the auditor could not read model 20 |

`changes` has failed only on a corrupted history.

## Mistakes

- The lying aggregator first proposed generations at random times, when a rotation was rarely due. It now waits for one with open
  connections. In seed 15705 it committed 9 and withheld 7.
- Seed 15705 first failed `former_readers` 5 times. A lying aggregator had registered another reader's decryption key with the last
  rotation of its budget, and lacked every generation from then on. Only its accomplice opened later rounds, and only after that, so I
  concluded that the key was the accomplice's. That is a current reader's disclosure, which no rule can prevent. The check is
  unchanged; a lying member now copies only honest readers' keys.
- Seed 15708 failed `errors` once: an honest update from the restored model was refused as `replay`. Another thread had read an abandoned
  model in between, and the update happened to be nearer to one. The governance page documents exactly this refusal, so the check now
  accepts it after such a read, and only then; the same history passes. It is still a false refusal, which naming the parent avoids.
  A margin in the comparison would instead admit updates from abandoned models, so I left the product as it is.

## Runs

No promise was broken; [158](158-second-reading-of-the-group-keys.md) has the faults that reading found.
The first three runs had no rollbacks and no bundles yet.

| Seed | Members, lying | `--seconds`, `--phase-seconds` | Mean gap, longest fault and deadline, s | Faults | Lies | Changes | Updates |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 15702 | 13, 2 | 240, 80 | 3, 12, 4 | 61 | 539 | 43 | 1,073 |
| 15703 | 7, 1 | 240, 40 | 1.2, 5, 2 | 132 | 278 | 59 | 1,056 |
| 15704 | 13, 4 | 180, 90 | 3, 12, 4 | 29 | 654 | 24 | 624 |
| 15705, second run | 13, 2 | 270, 90 | 3, 12, 4 | 65 | 481 | 42 | 1,423 |
| 15706 | 7, 1 | 300, 30 | 1, 4, 1.5 | 185 | 349 | 77 | 1,716 |
| 15707 | 10, 2 | 270, 45 | 1.5, 6, 2 | 122 | 432 | 58 | 1,970 |
| 15708 | 13, 2 | 240, 120 | 3, 12, 4 | 47 | 380 | 42 | 1,116 |

Not covered: more than 13 members, large updates, a lying auditor, the upgrade, and a validator quorum's loss declaration, which
no run without a planted bug reached.
