# 425. The checks before release 0.2

## History runs

All ran on one shared machine with `--deadline-seconds 4 --phase-seconds 180 --seconds 180 --second-task`. Those with 7 members had 1 lying, 60 MB updates,
continuous load and 8 cores. Those with 40 had 4 lying, 0.03 MB updates in bursts every 30 s, an audit watch and 20 to 22 cores. Half of the storage nodes of the
former, and their validators, were in memory.

| Commit | Seed | Members | Options | Power losses: some, all members | Seconds | Result |
| --- | --- | --- | --- | --- | --- | --- |
| 33abd56 | 41002 | 7 | To diagnose its earlier failure | | 919 | **Failed** `losses` and `repair` ([419](419-a-wiped-node-with-large-shards.md)) |
| ca3e92c | 41002 | 7 | | | 1,130 | Passed the first, looser replacement of `losses` |
| 91e6d99 | 43001 | 7 | | 3, 4 | 935 | Passed |
| 91e6d99 | 43002 | 7 | Members aggregate | 8, 2 | 932 | Passed |
| 91e6d99 | 43003 | 40 | | 4, 3 | 998 | **Failed** `errors` ([424](424-a-correct-update-that-was-refused.md)) |
| 40d514d | 43004 | 40 | Erasure | 4, 2 | 892 | Passed |
| 6120f1e | 41002 | 7 | | | 1,041 | Passed. The wiped node was declared lost after it had restored 167 of 970 MB |
| 2b11a9d | 43005 | 7 | Members aggregate | 13, 3 | 1,475 | Passed |
| 2b11a9d | 43006 | 40 | Erasure | 6, 2 | 1,156 | Passed |

The last three have the same source. The only later change to it is 2eefddd, which adds a `RISK` line to some drafts of a proposal, and the runs were not repeated
after it. None ran on separate machines, and none had both 40 members and 60 MB, which one machine cannot store.

## Two cores

| Commit | Command | Result |
| --- | --- | --- |
| 33abd56 | `make test` | Passed in 50 minutes |
| 91e6d99 | `make test` | **2 failed** of 4,146. One was an import of a test module by another |
| 2b11a9d | `make demo` | Passed in 12 minutes |

The other failure was `test_governance_changes.py`. A member sent a deliberate conflict just after it had replaced its submit key, which yields no evidence, as the
manual says. The test permitted that in `conflicts`, but `freshness` also expected the evidence. It now expects the certified update if there is none. A model that
had not written the change found that `conflicts` reports every history that this admits, and that the failed history passes `freshness`.

The same reader found that my fix for two proposals in one round (424) let the risk of an earlier code hide that of the new one. 2eefddd corrects that.

## What the three failures have in common

Each time, the product did what the manual or a journal entry said, and the checker had a simpler rule, which only a rare draw contradicted. Two of my three
replacements were looser than necessary, and a second reader tightened both.
