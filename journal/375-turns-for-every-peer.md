# 375. Turns for every peer

A second reading of [355](355-sharing-the-event-loop.md), by a model that had written none of it.

## Faults of the turns

I found no lost wake-up, no TLS bytes left buffered and no fault of the low watermark. Two faults had failing tests:

- **A cheap backlog took every turn.** A waiter that had regained its share still needed the least usage, and all usages decay alike. Now each
  waiting party within its share gets a turn in each iteration, beside the least of the others. A wait ends after 4 s x ln(usage / share) at most.
- **A body that waited for its turn was refused as slow.** The check now skips a waiting connection. A liar can so keep its own upload buffers,
  which are limited for each member.

Usage is now stored as a rank that time does not reorder, so a grant computes no exponential for each of 1,000 trainers.

## The same kind elsewhere

Only a validator's handlers were charged. A storage node that had lost its disk answered all 500 queued `GetNodeReport` of one member before
another's request. A server could keep a client parsing 1 MiB of empty frames in each iteration.

| Option | Verdict |
| --- | --- |
| Each service calls `run_in_turns` | A new handler could omit it |
| **`Server` wraps `handler` and `allocate_body`** | Chosen. A handler with a body starts at once, because only it frees the buffer |
| A client closes after a frame of an unknown call | Cancelled calls cause those too, and it misses one-byte fragments and TLS records |
| **`Connection` reads in turns at both ends** | Chosen. A client refunds 10 ns for each requested body byte, so downloads do not wait |

Turns add a priority inversion: a liar's handler can hold a lock that others need while it waits behind its own backlog. I considered serving
resumed steps first, but long polls are resumed steps too. So the audit queue, the load of a model's shard and a rebuild for a peer run in their own
tasks, through `run_outside_turns`. Only the first has a test.

## Results

Ten members ran as processes, and three of them kept 3,500 calls open to each target. The table has the seconds for three rounds of the other seven
with a 12 KB model. Each cell is one run on a loaded machine. I had expected a halt, but at this scale rounds only slowed.

| Flood of 7 or 8 storage nodes | Before | After |
| --- | --- | --- |
| None | 1.1 to 1.8 | 1.1 to 1.7 |
| `GetStatus` | 4.2 to 4.6 | 3.0 to 3.4 |
| `GetNodeReport` | 8.5 to 9.1 | 3.3 to 3.8 |
| `ChallengeParity` with 512 groups | 12.8 to 13.5 | 3.2 to 4.2 |

With turns alone the last row took 4.1 to 9.3 s, because the terms were computed in a thread, which holds the GIL and is not charged. They are now
computed in the handler. Long polls for a future model hardly slowed the aggregators, before or after: 1.8 s at most. In a first run the three
also submitted, and one's upload failed on its own flood's memory limit.

While the three flooded it with `GetNodeReport`, a wiped node restored 102 shards in 17.5 s before, and 84 in 2.5 s after.

Three alternating runs of `bench --members 4` with 60 MB showed no difference beyond the noise. I ran no flood with 13 of 40,
and no round with 600 MB or 1,000 trainers.

## The items that [356](356-review-of-consensus-and-submission.md) left

- A job that started as a restoration now only restores, and a later job moves.
- The bootstrap leaves a source after 30 s.
- The false `unauthorized` remains, and the manual names it. A quorum of refusals would only narrow the race, and would turn a true refusal into a
  timeout while validators are down. A client that still has its old key already falls back to it.

Reading `tls`, `proxy`, `resolver`, `sockets` and `node_check` found no fault. I guessed that a failed decryption or signature check leaves an entry
in OpenSSL's shared error queue, which would close a healthy connection. Five such failures left none.

## What remains

These come from reading.

- Threads, sending, and the predicates of waiting requests are not charged. An organization has at most 8 disk reads for each role.
- A client shares its time by address, so a member with 64 nodes has 64 shares.
- Two repairers that upload one shard share its write, so one of them can wait for the other's backlog.
- A liar whose key a stale validator knows can send it one block every 2 s, which keeps the bootstrap from starting.
