# 400. Sixth pass of the review with lying members

A model that had written none of the code checked the assumptions of [395](395-bound-on-the-repair-queue.md). Two of them fail, and both faults are
serious. It found no leak and no false evidence. Nothing was timed. The tests use virtual time, and each failed on f1514d0.

## New work can precede every retry

A blob that failed once by chance waited until no other blob was due, even with no redundancy left. The earlier order retried it within 30 s, so one more
loss in that time now cost data. One member controls how long that is: it declares each node lost that has taken its shards. The ledger limits that to 4
departures for each slot of a blob, or 32 if no other member can take the shard, but every round adds blobs. The test requeues without that limit.

| Option | Verdict |
| --- | --- |
| Defer a blob only at its second failure | Two failures by chance have the same result |
| Never defer a blob with the least redundancy | A member's unreadable blobs are such, which 381 fixed |
| Start one retry in each pass | A failing attempt can last 160 s and a pass 30 s, so retries would take 5 of the 6 slots |
| **Keep one slot for the least recently failed of the blobs that the pass has scanned** | Chosen |

Blobs that always fail now take a sixth of the slots. A retry still waits once for each blob that failed earlier. I first forgot that, and gave the new
test with 12 such blobs a limit of 300 s. Its trace showed 12 attempts of 40 s and then the repair, so the limit now includes them.

## The same 8 recipients in every attempt

A blob's ranking of nodes is fixed, and a node's failure is remembered for 30 s. If attempts are longer or further apart, each uses the same nodes. From
reading, a liar's 4 stalled uploads and 4 full nodes of a correct member are enough to hide that member's free node forever. In the test, only the last of a
member's 32 nodes works, and it got no upload in 3,600 s.

More uploads for each attempt would hold a slot for longer, and a permanent memory by node would change the placement of all blobs. So a repairer counts
each node's failures for each blob, and tries those with the fewest first.

## Second reading of f1514d0

The harness's election is as strict as before 8949d8b: every blob of the older tests is elected while it has a shard to move. The mocks in `Store` behave
as before, but the test of restorations had lost its assertion that each request is a `RebuildShard`. It has it again.

## Minor, from reading

- The real election is bounded by its terms (362), and no test combines it with the queue.
- A restart forgets all failures, so a repairer that restarts before it has tried every failing blob once makes no progress.
- A member that requeues its shards also delays later blobs with as much redundancy, up to the ledger's limit of departures.
- The counts of a blob that another holder repairs stay in memory until a restart.
- The driver matches refusals by digest. A sender over its quota can give another sender of the same record, in the same batch, a retryable error.

Reading found nothing else in the shard files, the validator's driver and database, the aggregator's workers, and the ledger's proofs and config rules.
