# 2662. The history checker with 40 masked members

## The question

Do the promises hold for 40 masked members with liars in every role and power losses? Two runs on a share of a busy machine reached no verdict
([2641](2641-checks-of-release-0-4.md)), so this needs 32 cores that run nothing else.

## The runs

Both ran `python -m tests.history run DIRECTORY --members 40 --masked --lying-members 2 --power-loss --seed 4004 --seconds 60 --phase-seconds 60 --deadline-seconds 15`, in about 10 minutes.
Two members and one inspector lied. Neither run exercised audits or erasures.

| Commit | Result |
| --- | --- |
| 9fb478e9 | **`durability` and `authenticity` failed** for one update, of 980. The other 18 checks passed. |
| The same product as 9e2478fe, with the checker's fix below | All 20 checks passed: 21 models, 825 updates, and 7,229 shards, 35,279 votes and 1,058 seeds verified after power losses. |

The ledger has a masked adapter under [a tag](2625-keyed-adapter-fingerprints.md), which the checker computed from the home's secrets before each call. A lying member staged a new key 0.7 s into that
submission, and the first staged secret comes first in the file. So the statement had a tag that the checker had never seen. I inferred that from the times, because the run had deleted the homes. The checker now also
computes every submission's tags from the final homes, so a tag of any other adapter still fails.
