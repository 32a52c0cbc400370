# 395. Fifth pass: a bound on the repair queue

[362](362-terms-of-repairers.md), [381](381-starved-repair-queue.md) and [390](390-fourth-pass-with-lying-members.md) each closed a way to starve repairs.
A model that had written none of that code stated the invariant, and found two more, both serious. Nothing was timed.

**Invariant.** An elected repairer repairs each repairable blob within a time that is linear in the length of its queue, whatever fails the other blobs.

## Why it did not hold

- **A failure without a penalty.** A move was deferred only if a penalty predicted its failure. A lost node is a source of last resort, and its owner gets
  none. So a member that declared its nodes lost, and stalled their reads, kept its unreadable blobs at the head of the queue.
- **An attempt that always failed.** A penalized member got no upload while another had an untried node. A correct member with one full node stays penalized,
  and a liar's penalty ends between two attempts at a blob. The liar's nodes then took all 8 uploads, each time.

| Option | Verdict |
| --- | --- |
| Penalize the owners of lost nodes too | One more case. From reading, a holder that disconnects just before the failure also gets no penalty. |
| Remove the penalties | Each failing blob's first attempt would precede the repairable ones, which 381 rejected |
| **Defer a blob after any failure, and ignore penalties once every upload of an attempt has failed** | Chosen. Progress no longer depends on who is blamed. |

## Why it holds

1. An attempt ends, because each transfer has a timeout.
2. A blob leaves the undeferred part of the queue at its first failure, and returns only when one of its shards is repaired. So that part empties.
3. Each pass then starts a deferred blob, the least recently failed first. So each other blob precedes a given one at most once more.
4. In an attempt, the member with the fewest failures gets the next upload. So a member's many nodes cannot displace another member.

It assumes that new work arrives slower than it is done, that the repairer is not restarted, and that a working recipient is among an attempt's 8 uploads.
The election has its own bound (362), and is replaced in these tests. The cost is that a blob that fails by chance waits for all that have not failed,
even with less redundancy.

## The randomized test

Each seed puts up to three of six kinds of unrepairable blob before four kinds of repairable one, and draws the liar's behavior for each call.

| Code | Failing seeds of 24 |
| --- | --- |
| Before 381 (d584ece) | 19 |
| Before 390 (d192827) | 15 |
| Before this entry (8949d8b) | 3 |
| Now | 0, and none of 300 further ones |

Each of the two faults also has a test that failed on 8949d8b.

## Second reading of 8949d8b

The fix does what it claims, and `test_collector.py` is as strict as before. The scheduling harness was not. It elected the repairer only for blobs on
the node `LOST`, so a blob whose first shard had moved no longer competed with its stalled second one. It now elects it for any blob with a shard to move.

## General pass

Reading found no loss, leak or false evidence in:

- the storage node's access rules, uploads, reads, collector and scrubber;
- the validator's node checks and vote log;
- the aggregator's round driver, input reads, distribution, key rotation and forwarding;
- the ledger's rules for rounds, decisions, evidence, keys, revocations, audits, relocations and governance.

The rest was not read, including the shard files, the validator's driver and database, the aggregator's workers, and the ledger's proofs and config rules.

Minor: a blob that another holder has repaired keeps its failure time until the queue is empty, so its next repair may start deferred.
