# 365. History runs under continuous load

## Problem

[316](316-independent-check.md) had verdicts for 60 MB updates only with bursts, which are a lighter load. Its run with 40 members failed `repair` for an
unknown reason, and seed 9101 had no verdict.

## Runs

All have `--deadline-seconds 4 --phase-seconds 180 --second-task`, and 180 s of faults, or 240 s with 13 members. The load is continuous unless stated.
The machine was shared. Space is the peak on the disk plus the peak in memory.

| Commit | Seed | Members, lying | MB | Options | Cores | Seconds | GB | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| ec69a91 | 36501 | 7, 1 | 60 | | 16 | 406 | 28 + 76 | No verdict: ended at my memory limit, 110 s into the last wait for repair. Its logs were lost |
| ec69a91 | 36502 | 7, 1 | 60 | | 8 | 1,023 | 39 + 60 | Passed |
| abdfa35 | 36503 | 7, 1 | 60 | Members aggregate | 8 | 1,045 | 42 + 65 | Passed |
| ec69a91 | 31514 | 40, 4 | 0.03 | Bursts, audit watch | 8 | 625 | 0 + 2 | No verdict: I measured the listing on it, and ended it in its first change to free the memory |
| ec69a91 | 31514 | 40, 4 | 0.03 | Audit watch | 16 | 87 | 0 + 1 | No verdict: ended at my memory limit, before the faults |
| abdfa35 | 31514 | 40, 4 | 0.03 | Audit watch | 16 | 1,048 | 0 + 4 | No verdict: ended for time in the third of nine changes. The first two took 318 and 273 s. I also rebased its checkout by mistake, so one member's load and a few servers restarted with another key format |
| d192827 | 9101 | 13, 2 | 8 | Members aggregate | 12 | 691 | 12 + 24 | Passed |
| 2280c90 | 41001 | 40, 4 | 0.03 | Bursts every 30 s, audit watch | 26 | 789 | Not measured | Passed. It erased nothing |
| 33abd56 | 41002 | 7, 1 | 60 | | 8 | 671 | Not measured | **Failed** `losses` and `repair` ([419](419-a-wiped-node-with-large-shards.md)) |

The runs on ec69a91 also had `--storage-directory`. In 36501, a quarter of the storage nodes and all other directories were on the disk. In 36502, 36503 and 9101,
half of the storage nodes were on the disk. Everything else, including the validators' data and all of 31514, was in a file system in memory, where `fsync` costs nothing.

## Where the space goes

With 7 members and one that lies, the code is 2+4, so a round of each task stores 2.2 GB together. The load continues while the checker waits for repair.

| Part | Size | Needed? |
| --- | --- | --- |
| Shards | 76 and 83 GB with the trash, in the passing runs | Yes: each one is read back or scanned |
| The nodes' trash | 9 of 80 GB in 36501 | It is kept for a day on purpose |
| The checker's payloads | About 22 GB, after the load has stopped | The check of the arithmetic reads them. Checking each round while reading would avoid them |

I found no bytes that the product keeps by mistake. `run --storage-directory` spreads the storage nodes over file systems. On 16 cores the store grew by 0.37 GB
a second outside the faults, and on 8 by about 0.17 GB, so the runs use 8. Each member still submits as soon as it has the model.

The scan for plaintext took about 3 minutes a task in one thread. It now uses 8 processes, and took 52 and 29 s.

## The failed check with 40 members

I first suspected the pacing of an auditor's reads, because `count_degraded_blobs` probes every shard. But the listing before the probes took longer. The checker asked the
ledger for each blob, and a query goes to all 40 validators, so it sent 1,600 requests for each round of each task, from one thread, at every poll.

| On the running cluster of 31514, 8 cores, load near 150 | Blobs | Seconds |
| --- | --- | --- |
| Listing by queries, then the probes | 729 | 25, then 6 |
| Listing by queries, twice | 943 | 31 and 10, with 2.1 and 1.8 s of CPU time |
| Listing by a replay of the blocks, twice | 943 | 3.8 and 3.1, with 0.2 s of CPU time |

I then ran both whole functions at the same time against the last run of 31514, when it had 4,118 blobs. The old one listed for 149 s, and then failed with the same
`timeout after 240 s while reading the ledger`, after it had probed 2,579 blobs. The new one finished in 108 s. So the checker's own cost explains the failure.
The failed run's history is gone, so I cannot exclude that its repair was also incomplete.

The probes still grow with the blobs, and would exceed the timeout near 9,000 blobs on such a cluster. A complete continuous run on 16 cores would have more:
it stores about 350 a minute, and needs an estimated 50 minutes. Bursts every 30 s store at most 160 a minute. So 40 members have a passing run only with bursts.

The cores are busy even with bursts: the storage nodes took 4 of the 8. The scenario's `lost_after_seconds` of 39 makes each of 160 nodes probe every 2 s
instead of every 60 s, and about 40% of a short profile was in their parity checks.

`list_stored_blobs` now executes the committed blocks, and compares the resulting state with the certified head. The timeout and the probes are unchanged.
Both listings returned the same blobs. Four entries differed, because shards moved between the two; a later replay had the same four. `test_checker.py` compares
the two on a small cluster. My first version lacked the genesis rows, which `test_promises_hold_with_a_lying_member` found.
