# 1309. Checks after the fixes of entries 1200 to 1481

## History runs

All have `--deadline-seconds 4 --phase-seconds 180 --seconds 180 --second-task --audit-watch`. Each ran once, on a machine that other tests were loading, and source changes followed each.

| Commit | Seed | Members, lying | Options | Cores | Result |
| --- | --- | --- | --- | --- | --- |
| 1eabf21 | 70202 | 7, 1 | Lifecycle | 8 | **Failed** `freshness` and `ancestry`: [1300](1300-one-validators-refusal-of-its-log.md) |
| e5f6e82 | 70202 | 7, 1 | Lifecycle | 8 | Passed in 608 s |
| 21d4af7 | 80301 | 7, 1 | Members aggregate, erasure, power loss | 11 | Passed in 371 s |
| 9414db8 | 43003 | 40, 4 | 30 kB in bursts every 30 s, power loss | 13 | Passed in 1,856 s. Its first run had about 20 cores, and 1,162 of its submit calls now timed out |

Seeds 41002 and 31514 were not repeated.

## What the fixes cost

[Performance](2004-bursts-on-one-machine.md#release-03-against-release-02) compares 687ccb0 with bc2ea0d. That host was slower than the one of [1027](1027-checks-after-the-second-fixes.md), also for 0.2,
so the two tables do not show what these entries added. I timed no fix alone. The validators' CPU time in a burst is 75 to 80 s, against 21 to 23.

An earlier comparison with 222f41e lost that commit's summary, because I had cut the output. Its whole runs took 104, 87 and 87 s against 105, 76 and 76, and 1,730, 1,420 and 1,446 CPU seconds
against 1,382, 1,068 and 1,002. In the runs of the table, they took 121, 117 and 111 s against 110, 94 and 106, and 2,047, 1,982 and 1,945 CPU seconds against 1,622, 1,352 and 1,494.

## The fixture of 0.3

A rebuilt shard file lacks the fingerprint that its upload had ([1220](1220-shard-files-name-their-fingerprint.md)), so the test of the fixtures clears those 64 bytes of the stored file before it compares.
They are zero in the files of 0.1 and 0.2.
