# Building a year of history to measure against

## Problem

A year is 2.1 million certificates on each validator and 185,000 shard files on each node. Nothing had run above
20,000 certificates. Running real rounds is no option: 1,000 small ones take minutes.

## The builder

`benchmarks/synthetic_history.py` writes the history straight into a stopped cluster.

| Option | Result |
| --- | --- |
| One process: `build_block`, and `commit` every 20 blocks | Under 200,000 certificates in 3 minutes on a machine at load 100. A third of the time was `COMMIT`. Abandoned. |
| Workers execute ranges of rounds; one process links the headers and inserts without a journal | 2.1 million in 280 s, on 6 cores at load 60 to 100. Chosen. |

The state before any round can be computed without the chain, because every synthetic update is excluded and the
parent never changes. Only `parent`, `view` and `history_root` are sequential. The shortcut is checked by the product:
an empty validator executes every block and compares every header.

What is synthetic, and which way it biases the figures:

- Old records have placeholder signatures. Catch-up checks the finalization, not those, so its cost is real.
- With 4 members, 2.1 million certificates are 525,000 rounds, ten times a real year's, but with 6 receipts each instead
  of 14. Catch-up is therefore measured at 40 members, between two validators, which is what fits on the disk.
- Shard files are sparse. Their count and directory entries are real. The scrub finds them damaged, one every 2 s, which
  only adds load.
- One node holds the files and follows the ledger from genesis. The other nodes hold no old shard, and are moved to the head.
- Relocations have real signatures but move no bytes. `benchmarks/repair.py` measures the bytes.
- Rounds use a 12 KB adapter, so no transfer hides a cost of history. They alternate with those of an empty cluster on
  the same machine, after a random pause, so that they do not lock onto the once-a-second relocations.

## Defects found

| Defect | How it showed | Fix |
| --- | --- | --- |
| `ledger log` held every record in memory, three times over, under one 300 s timeout | 117 MB for 60,000 records | Pages of 20,000: 101 MB for 600,000. JSON is spooled to a temporary file, so that a failure still prints one value. The default timeout applies per page. |
| `ledger log --validator X --from-index N` downloaded the chain from genesis | Reading the code: paging would have been quadratic | It starts at the block that a proof of record N names |
| After a restart, `storage status` called a healthy node unreachable, and its blobs degraded | The inventory of 185,000 files takes about 6 CPU s; the report waited 5 s for it and then failed | The report waits as long, then answers with what is known. A file deleted between two inventories was always found this late. |

## Suspected, and not changed

**SQLite settings in catch-up.** 42% of catch-up is `append`: the fingerprint table has random keys, so each certificate
dirties its own page, which is written twice. Microseconds per certificate with 1.5 million keys, batches of 650, four
interleaved runs at load 90:

| Settings | Wall | CPU |
| --- | --- | --- |
| Default | 470, 465, 326, 153 | 53-65 |
| 8 MB cache | 235, 557, 273, 207 | 50-62 |
| Checkpoint every 16,000 pages | 444, 520, 223, 160 | 59-77 |
| Both | 649, 308, 153, 149 | 59-71 |
| Both, and `synchronous = NORMAL` | 237, 235, 121, 119 | 54-61 |

No setting saves CPU time, and only the last is clearly faster. It would make durability depend on a mode, for a goal
that the default meets.

**A leak under relocations.** A validator had 58 MB after 20,000 relocations and 71 MB after 60,000, which looked
linear. It was not: with no storage node fetching 4 MiB batches, it stayed at 56 MB from 60,000 to 160,000.

**`storage status` scans every blob.** Per-node counters would make the healthy case constant, but the count of degraded
blobs is a union over the missing nodes, which needs the scan exactly when an operator asks. It reads 2,000 blobs per
request, and the status page already limits itself to a tenth of the time.

The figures are in [79](79-cost-of-history.md).
