# Every promise checked again after the speed work

Since journal 95, the code has gained mirrors, the upload's send queue and host avoidance, new repair pacing, postponed
relocations, the burst block with its early close vote, the collection of voided moves and faster standby promotion. So the
check was repeated, independently of those changes, on a frozen copy of fdfe492. Each run was made once, with a seed that no
earlier run had used. **No check failed**, so nothing was fixed or repeated. No check or limit was changed.

## Problem: the old runs would have missed the new code

| Code | Why the runs of journal 95 do not reach it | Added | Evidence that it ran |
| --- | --- | --- | --- |
| Mirrors, send queue, upload announcements | They need 10.5 MB, shards of 1 MiB and 4 MiB; the first two also need other hosts. The updates had 33 KB. | Run D, with 12 MB: two read windows | Mirrors sent at least 16.8 GB. The queue and the announcements have no counter; their conditions held. |
| The early close vote | Members submit after independent delays | `load --burst-interval`, and run E | 37 complete closes shared a block with updates in E, and none in C or D |
| Relocations among rounds, on separate machines | That run lost no node | A loss of 8 nodes, and then of all power | 2,438, 886 and 3,097 moves in C, D and E |
| Voided moves | Nothing reinstated a node | 3 nodes declared lost and reinstated 2 to 4 s later | See "Collection" |
| Standby promotion by silence, on separate machines | That run paused no aggregator | Two active aggregators' machines paused for 12 s each | Rounds continued |

The size is 12 MB and not 60 MB because the check holds every payload on one machine: 24 GB for these 9 minutes.

## History runs

```sh
# A
python -m tests.history run DIR --members 40 --seconds 1440 --phase-seconds 360 --deadline-seconds 8 --seed 9501
# B
FEDVAULT_ALL_AGGREGATORS_ACTIVE=1 FEDVAULT_VOTES_THROUGH_LEADER=1 \
    python -m tests.history run DIR --members 7 --seconds 150 --phase-seconds 50 --mean-gap-seconds 1 --seed 9505
```

| Run | Machines | Update | Deadline | Seed | Time with faults | Updates | Models | Revocations | Evidence |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A | 1 | 33 KB | 8 s | 9501 | 24 min | 7,297 | 188 | 260 | 157 |
| B | 1 | 33 KB | 4 s | 9505 | 2.5 min | 284 | 33 | 64 | 46 |
| C | 40 | 33 KB | 4 s | 9502 | 9 min | 4,826 | 128 | 162 | 126 |
| D | 40 | 12 MB | 10 s | 9503 | 9 min | 1,936 | 52 | 77 | 39 |
| E, a burst every 3 s | 40 | 33 KB | 4 s | 9504 | 9 min | 5,426 | 142 | 185 | 135 |

No run excluded an update as `unreadable`. A and B had 28 cores, under `nice`. A had 324 faults, among them losses of 8, 8
and 4 nodes, and its longest wait for repair after a phase was 14.4 s. B had 66 faults.

## Separate machines (C, D and E)

The method is that of journal 72, with two differences. The three consortia ran at the same time on the same 40 machines
of 4 cores, so every fault hit all three. The six regions were 20 to 80 ms apart. The table has the longest time between
two rounds' first `saved`; the medians were 4.5, 11.0 and 3.1 s.

| Fault, in order | C | D | E |
| --- | --- | --- | --- |
| Power loss of one member, 23 times | 5.6 s | 11.6 s | 6.2 s |
| A member with an active aggregator paused for 12 s, twice | 5.3 | 12.8 | 6.1 |
| 3 nodes declared lost and reinstated; then 8 of one region erased and declared lost | 4.7 | 11.7 | 6.1 |
| Power loss of all, as soon as those declarations had returned | 18.6 | 29.0 | 18.0 |
| A region cut off for 35 s | 5.6 | 12.4 | 6.1 |
| Power loss of a region for 20 s | 5.2 | 10.7 | 6.1 |
| A region's outgoing packets dropped for 20 s | 7.7 | 14.8 | 6.0 |
| A split of 21 against 19 for 30 s | 34.7 | 35.8 | 33.0 |
| Power loss of all | 16.7 | 25.9 | 15.3 |
| A region's incoming packets dropped for 20 s | 6.3 | 12.8 | 6.8 |
| Power loss of all | 16.4 | 28.6 | 15.1 |

After a power loss of all, the command that restarted the three consortia ended 14.5 to 15.7 s after the loss began. Nothing
was saved during the split, and the first `saved` came 0.9 to 1.4 s after it. A region that is cut off now costs C at most
5.6 s. Journal 95 had 11.5 s, but its machines had one core.

`await-recovery` followed the faults, and found no degraded blob. Every server was ready at four inspections, and none
logged an exception. The final read ran with all 28 storage nodes of another region stopped, and returned every blob. The
check allowed a clock skew of 0.1 s. Apart from the paused clients, no call outlasted its timeout by more than 0.4 s.

**Collection.** No check counts files, so that was done separately. Just under 10 minutes after the reinstatements, the nodes
of C and E had 195 more shard files than assigned shards. A minute and a half later, no member had an excess in any consortium. That
fits the first check of a repaired shard after 10 minutes, through three power losses; the files' origin was not traced.

## Simulator

Each range was divided among 6 machines of 8 cores. "Postponed" applies the patch of `test_postponement.py`, which treats
every background record like a relocation. The last column is simulated time from the end of the faults to the next commit.

```sh
python -m tests.simulation 3000000:3102000 --validators 4    # and 7
python -m tests.simulation 3000000:3001020 --validators 40
```

| Validators | Seeds | Failed | Blocks | Epoch changes | Restarts | Longest recovery |
| --- | --- | --- | --- | --- | --- | --- |
| 4 | 102,000 | 0 | 1,505,226 | 30,004 | 206,853 | 8.05 s |
| 7 | 102,000 | 0 | 1,635,443 | 34,281 | 326,329 | 4.70 s |
| 40 | 1,020 | 0 | 29,715 | 278 | 15,575 | 3.70 s |
| 4, postponed, from 3,200,000 | 18,000 | 0 | 265,735 | 4,317 | 36,025 | 4.90 s |
| 7, postponed, from 3,200,000 | 9,000 | 0 | 142,587 | 1,994 | 28,590 | 2.85 s |

The simulator does reach the early close vote. At 0fa24d6, a burst set its cutoff in 32 of 100 seeds with 4 validators, and in
11 of 40 with 7.

## Not covered

- **60 MB under random faults.** Mirrors and the send queue ran with 12 MB only.
- **Damaged disks with large updates.** Only A and B roll back or corrupt a disk, and their blobs have one stripe.
- **Lying parties, a lying mirror among them, and governance** have scripted tests and the simulator, but no long run.
- **Durations.** No check fails on a slow round, so "on time" in promise 7 still rests on the benchmarks. The time to full
  redundancy was not recorded on separate machines: the repair had ended before `await-recovery` began.
- **The order of `fsync` and rename**, as in journal 72. Three consortia on one disk also sync it more often than one.
- The rest of journal 94's list, such as an upgrade between releases and the systemd units.
