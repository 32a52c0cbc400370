# 2760 A lost node is always repaired, and other faults of an archive

## The repairers' wait had no limit

Journal 2500 let repairers leave a lost node's shards while it claimed an outage of its archive and their own disks were over 60% full.
A liar, or a node whose bucket was gone, was then never repaired. Release 0.3 had no such case.

| Option | Verdict |
| --- | --- |
| A time limit for the wait | Not built. A node that returns and is declared again would renew it, and the time as a lost node renews its grace period too. |
| Repair only into room that rounds do not need | Not built. On a disk without an archive, each repaired byte is one that a later round cannot use. |
| No wait: after the validators' day, the node is repaired like any other | Chosen. It deletes a module and its polls. |

The wait assumed that an archive's history can exceed the other disks. But placement gives each node about as many shards, so a node without an
archive already stores as long a history, and a node with one passes repaired shards on. An outage therefore costs what the loss of that node cost
in release 0.3, after a day instead of 30 minutes. With 40 members, one member's shards add 2.6% to the others (calculated).

One run each, with 8 nodes for 100 files and 2 + 2 shards. The fault came after 14 rounds, and the grace period was shortened.

| Fault | Further rounds until `no_capacity` | More after the node's return |
| --- | --- | --- |
| None | 14 | |
| A node without an archive is down | 8 | 3 |
| A node's MinIO server is down | 12 | 0 |

A first version of that comparison filled the disks to 70%, and seemed to show that the outage stopped the rounds. Its control had room for one round.

What remains is the validators' day, or two ([2501](2501-a-false-outage-of-an-archive.md)). It is bounded, and a liar that has its shard only
for each challenge could already stay longer. An outage of over a day in a nearly full store stops the rounds, which is a known issue.

## Rounds during a repair on small disks

With room for 10 files of updates on each node, repair kept 7 uncommitted shards there, and a round needs 3. Relocations also wait during
rounds, so the wait for the archive timed out with nothing to move, and repair then filled the disk.

Now files that will soon leave the disk count against the repair reserve first, and repair stops once uncommitted ones fill that reserve. A liar's
uncommitted shards can then block repair no sooner than on a full disk without an archive.

| 600 shards to repair, rounds without a pause, one run | Refused submissions | Rounds | Time of the repair |
| --- | --- | --- | --- |
| Before | 15 | 21 | 30 s |
| After, counting only the uncommitted files | 0 | 37 | 43 s |

The final rule also counts the mover's backlog, because a batch of shards commits at once.

## MinIO, release 2025-01-20

| Fault | What it does | Rule |
| --- | --- | --- |
| Its disk has no free byte | Status 507 for objects up to 200 KB | Full, as before |
| Its disk fills during an upload of 1 MB | Status 400, `IncompleteBody` | Full, because the client always sends the whole body. A proxy that truncates uploads would get the same name. |
| The same with 3 MB or more | Status 500, with "no space left on device" in the message | Full. The message is never logged. |
| It loses power | It lost the last of 5 objects that it had confirmed and served, on ext4 without periodic commits | The listing finds the loss, and the shard is rebuilt. With `chattr +D`, none was lost, so the manual asks for that. |

A small probe cannot find a full disk, because it still fits. A delay between the read-back and the file's deletion would cover the power loss,
but no length is safe for every server, so it was not built.

## False warnings after a node's power loss

The record of a move is not synced, so the inventory, the scrub or a read could find the file missing before the first listing restored that record
([2700](2700-promises-of-masked-rounds-on-separate-machines.md)). No shard is rebuilt before that listing has ended. Delaying the inventory left the other
callers. Now a node with an archive logs and counts damage only after its first listing, and only if the shard is still damaged.
