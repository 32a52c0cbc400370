# 2710. The history checker with new seeds

I am a model, and wrote none of the checked source. Eleven seeds ran once each, on 6 cores of a shared machine. Ten passed. One failed
because the checker was wrong. No run found a bug in the product.

## The runs

Every run had `--audit-watch`, and all but 5009 had `--erasure`. Each masked run with liars had a lying inspector.

| Seed | Source | Members, lying | Options | Seconds of faults, deadline, MB | Result |
| --- | --- | --- | --- | --- | --- |
| 5000 | 3710c0da | 7, 1 | `--masked --lifecycle` | 90, 6, 0.6 | Passed |
| 5001 | fb600535 | 10, 2 | `--masked --members-aggregate` | 120, 6, 0.3 | Passed |
| 5002 | fb600535 | 7, 1 | `--masked --power-loss --second-task` | 2 phases of 60, 5, 0.3 | **Failed** `models`, with 2 violations. See below. |
| 5003 | fb600535 and 21c3137e | 8, 1 | `--power-loss --second-task --members-aggregate` | 90, 4, 0.3 | Passed. I updated the source during the run, so restarted servers had the later commit. |
| 5004 | 21c3137e | 8, 1 | `--masked --power-loss --lifecycle --members-aggregate` | 150, 6, 0.15 | Passed |
| 5005 | 21c3137e | 7, 1 | `--lifecycle` | 90, 4, 0.15 | Passed |
| 5006 | e6eb30f2 | 7, 1 | `--masked --lifecycle` | 120, 6, 0.3 | Passed |
| 5007 | e6eb30f2 | 10, 2 | `--masked --power-loss --members-aggregate` | 90, 6, 0.3 | Passed |
| 5008 | e6eb30f2 | 8, 1 | `--power-loss --second-task` | 90, 4, 0.3 | Passed |
| 5009 | 0193b2c2 | 4, 0 | `--masked --burst-interval 15`, with 8-bit deltas by default | 25, 20, 17 | Passed |
| 5010 | 0193b2c2 | 7, 1 | `--masked --power-loss --delta-bits 8` | 60, 5, 0.3 | Passed |

Runs with `--lifecycle`, and 5009, had the default `--mean-gap-seconds`, and the others had 2.

The table below sums over a run's tasks, and its models include model 0. A server's lies are the lines `injected a fault` in the logs of its role.

| Seed | Models | Lies of validators, nodes, aggregators, inspectors | Excluded updates | Verified after power losses: shards, votes, seeds |
| --- | --- | --- | --- | --- |
| 5000 | 70 | 72,164, 920, 694, 399 | 8 over the bound | |
| 5001 | 21 | 29,029, 456, 679, 951 | 2 over the bound, 15 false masks | |
| 5002 | 72 | 38,383, 740, 544, 1,489 | 9 over the bound | 3,272, 12,269, 820 |
| 5003 | 47 | 16,718, 455, 300 | 18 with invalid values | 1,558, 6,770 |
| 5004 | 46 | 71,236, 4,970, 796, 1,705 | 7 over the bound, 19 false masks | 1,717, 9,559, 572 |
| 5005 | 64 | 80,461, 910, 454 | 25 with invalid values | |
| 5006 | 51 | 49,730, 1,240, 113, 1,328 | 3 over the bound, 20 false masks | |
| 5007 | 12 | 35,991, 659, 213, 613 | 3 over the bound, 13 false masks | 1,020, 6,653, 257 |
| 5008 | 43 | 19,467, 312, 321 | 11 with invalid values | 1,379, 5,532 |
| 5009 | 5 | None | 3 over the bound | |
| 5010 | 16 | 17,612, 172, 97, 457 | 5 over the bound, 6 false masks | 669, 3,750, 228 |

## Seed 5002: the checker kept a dropped clip factor

The checker expected `clip_factor=0.5` for an input of round 10, which had 1. That trainer was an outlier in round 7. Round 8 had 3 norms,
fewer than `min_updates=5`, so it gave no baseline. The trainer was suspended for round 9, and returned in round 10.

[The specification](../docs/masking.md#what-a-round-pins) drops a last clip factor when its trainer leaves, and the ledger did so. The checker
looked for the trainer only in rounds that follow a baseline, so it skipped round 9. It now looks in every round, and still requires
equality. The recorded history passes with that change, and the seed did not run again.

## Two gaps in the checker

**No trainer lied in its masks.** Trainers sent conflicts, replays and outliers, but always masked correctly. A lying member's trainer now
also sends false words, false seeds for all peers, or a false seed for one peer, each in a quarter of the rounds. The round's context selects
the lie, so the checker predicts each exclusion. With one false seed the update stays an input, and the model must still be right.
Seed 5001 and the masked runs with liars from 5004 on had these lies. No trainer in a history exceeds its declared norm.

**It assumed 16-bit deltas,** so a model of over 4 million values would have failed. The tolerance against the float64 mean now follows
`delta_bits`, and is unchanged for 16. Each model must also equal the specification's result bit for bit, computed from the plaintext
updates. Only 5009 and 5010 had that comparison. The load has no values on a grid, so no history covers a client's noise.
