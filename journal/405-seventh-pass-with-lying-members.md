# 405. Seventh pass of the review with lying members

A model that had written none of the code read the repairer as a whole, for a queue of 185,000 blobs. It found one serious fault, and no leak or false
evidence.

## A long scan left one job for each pass

Each pass starts at the head of the queue, and its 30 s included the scan. Once the deferred blobs at the head took 30 s to scan, a pass started one later
blob and ended. So the time was quadratic, against the invariant of [395](395-bound-on-the-repair-queue.md), whose tests scan in no time. One member can
defer every blob that only it can take. The scan decodes each blob, orders its repairers and ranks all nodes. I guessed 0.5 ms for that, but one run with 37 nodes
took 0.09 ms, or 16 s for 185,000 blobs. So the fault needs more nodes or an event loop that is half busy, and no cluster has shown it. The deferred blobs
themselves got 30 s for each scan of the whole queue.

| Option | Verdict |
| --- | --- |
| Start the 30 s at the first job | One job at the head of the queue restores the fault |
| Start at least one job for each skipped page | 720 failing jobs could delay an urgent blob for hours |
| Use the scan's CPU time | It omits the pacer and the other work of the event loop |
| Keep the queue's order in memory between passes | A redesign, and each blob's election changes with time |
| **Start jobs for at least as long as the pages without a job took** | Chosen |

A page counts for at most 1 s, because of pauses of the process ([30](30-repair-backoffs.md)). The cost is that an urgent blob can wait for one more such scan, also
after a new config. Two tests in virtual time, in which each blob represents a page, failed on 77d3bea.

Two more costs grew with the queue, and were changed from reading, without a test of their own. Each retry searched the list of all failed blobs, which is
now a heap. And deferred blobs that were no longer due were skipped without yielding to the event loop.

## Second reading of c1aace0 and 77d3bea

The limit of 300 s plus 40 s for each failing blob follows from the design. The 12 blobs fail first, retries have one slot, and each takes two timeouts of
20 s. That predicts about 520 s, and it takes 527 s of the 780 s. Both cases fail without the slot, and that with 12 blobs fails if retries are in the
queue's order. So the test is strict about the order, with a margin of about six attempts. The restored assertion is equivalent to the earlier one.

## Minor, from reading

- While new work never ends, a retry waits for one attempt at each blob that failed earlier, even with no redundancy left.
- Where every upload takes over 2 s, members are ranked by their last upload, so one with few nodes gets as many repaired shards as one with many.
- `repairer.py` has three jobs: it tracks node states, runs one repair, and orders a pass.
- `Relocator` orders recipients by four overlapping records of failures. `Upload` has its own version of two of them.
- The ledger, `Keyring` and `KeySharer` each combine `list_entitled_readers` with `list_round_recipients`.
- `TurnQueue` calls a time a rank, and `ask_peers` uses an everyday verb.

Every function, class and constant that was added since ec69a91 has a use in the source.
