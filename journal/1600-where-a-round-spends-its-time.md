# Where a round spends its time

Product code of 61fff11, at full size: 40 members with 60 MB updates, 40 validators and 160 storage nodes. Each member had its own shared
virtual machine with 4 cores, or 8 for the five default aggregators, and the auditor had another. Six regions were 20 to 90 ms apart. Links had
1 Gbit/s, 0.01% loss, 1,500-byte packets and CUBIC, and went through tunnels that use the machines' cores. All runs had the same machines.
Traffic was realistic, and every model was checked. `benchmarks.distributed.rounds` recorded them, and `benchmarks.distributed.activity` printed the phases.

Times are seconds after the round's first submission. A triple is the time at which 50%, 90% and the last of the machines or trainers had finished.
The phases and shares are those of one round of each column: the median one, or for arrivals the faster of the middle two.

| | Burst, default | Arrivals over 30 s, default | Burst, all aggregate | 200 trainers, all aggregate | The same, first round |
| --- | --- | --- | --- | --- | --- |
| Duration | **25.4** (24.8 to 29.3; 3 rounds) | **46.6** (45.2 to 47.9; 4 rounds), of which **20.9** after the last submission | **17.0** (15.8 to 17.3; 3 rounds) | **65.9** (1 round) | **226.8** (1 round) |
| Limit of the links | 12.0 | 1.4 after the last submission | 2.6 | 13.0 | 13.0 |
| Duration / limit | 2.1 | 15 | 6.5 | 5.1 | 17 |
| Plain TCP on these machines | 26.6 to 55.8, without the model | 5.2 | Not run | Not run | Not run |
| Saved | 3.9, 4.6, 5.0 | 18.6, 27.5, 35.5 | 8.6, 10.6, 12.3 | 37.7, 44.5, 48.3 | 177.5, 177.7, 177.9 |
| Aggregators have read | 22.0, 22.0, 22.0 | 42.0, 42.2, 42.2 | 12.0, 12.4, 12.7 | 48.2, 49.1, 52.0 | 208.6, 210.4, 218.4 |
| Attested | 22.4, 22.4, 22.4 | 42.8, 42.9, 42.9 | 13.2, 13.2, 13.2 | 52.5, 52.5, 52.5 | 211.4, 211.5, 211.5 |
| Model stored and certified | 24.5, 24.5, 24.5 | 46.0, 46.0, 46.0 | 15.6, 15.7, 16.0 | 57.5, 57.8, 58.0 | 217.8, 218.5, 218.9 |
| Members hold the model | 25.0, 25.1, 25.4 | 45.9, 46.0, 46.6 | 15.6, 15.8, 17.0 | 62.9, 64.8, 65.9 | 223.1, 224.9, 226.8 |
| Long tail of the round | 0.3 | 0.6 | 1.2 | 1.1 | 1.9 |
| One submission: median; slowest 1% of all rounds | 4.0; 5.5 | 2.3; 14.2 | 8.6; 12.3 | 37.7; 47.9 | 177.5; 177.8 |
| One audit read: median; slowest | 5.0; 9.7 | 6.6; 12.1 | 2.4; 3.5 | 8.8; 16.6 | None |
| Aggregators' machines: transferring, computing, on disk, waiting | 98, 1, 0, 1% | 92, 1, 0, 7% | 87, 5, 0, 8% | 92, 2, 0, 6% | 36, 26, 0, 38% |
| Their mean Mbit/s; cores; disk use | 727; 0.8; 1% | 512; 0.9; 1% | 361; 0.9; 5% | 420; 1.3; 4% | 157; 0.7; 1% |
| Other machines: the same shares | 68, 3, 0, 29% | 49, 3, 0, 48% | | | |
| Waiting, mostly for | The aggregators, 26 points | The aggregators, 26; their own arrival, 18 | The round's end, 5 | The round's end, 3 | The ledger's commit, 36 |
| Why the last were last | More work: five links carry all reads | More work: the five slowest submissions, 9.7 to 14.7 s, were the aggregators' members; the others took at most 3.1 | Slower machines: the last four to save used 74 to 84% of their CPUs, against a median of 57% | Slower machines, as before | Waiting for others: nothing was saved for 177 s |

With the servers of two members paused 5 s into a burst of 200 trainers, the round took 74.5 s, with a tail of 5.3.

## Method

- **The limit** is the bytes that the busiest link must receive, at 1 Gbit/s. It ignores round trips, and CPU and disk time, which overlap with transfers.
  A default aggregator needs 3/5 of 40 updates, 1,440 MB, and then a member needs the model. After a last submission come its 84 MB of shards, 36 MB for an aggregator, and the model.
  If all aggregate, a machine receives 84 MB of shards, 180 MB of reads and the model, or five times that with 200 trainers.
- **Plain TCP** is `benchmarks.distributed.link`, twice each with one and four connections for each pair: `burst`, and for arrivals the sum of the best
  `one-upload`, `last-read` and `exchange`. It shows that **these tunnels do not deliver the limit**: an exchange of 61 MB between all members took 3.1 s at best, not 0.5.
- **The shares** run from the first submission until 90% hold the model. Every 20 ms, a machine counts as transferring at 100 Mbit/s or more in either direction,
  otherwise as computing if fedvault's processes use half a core, otherwise as on disk if a disk is busy half of the time, and otherwise as waiting, under its
  trainer's stage. So computing during a transfer shows only in the mean cores. The sampling's own cost was not measured.

## What stands in the way

Nothing was tuned.

1. **The machines are busy, with more bytes than they need.** A default aggregator received 1.9 to 2.3 GB in a burst and 2.8 to 2.9 GB with spread arrivals,
   where 1.44 GB are needed. Standbys' reads ahead account for at most 2.4 GB, so some bytes are read twice. At the measured 727 Mbit/s, the needed bytes would take 15.8 s instead of 22.
2. **An aggregator's reads crowd out its own member's upload,** and the round cannot close without it. That is the tail of "Saved" with spread arrivals, 8 s.
3. **Storing the model takes 2 to 3.5 s** after its attestation with 40 trainers, during which every member waits.
4. **The ledger stalled for 150 s in the first burst of 200 trainers,** with no injected fault. The validators sent 21 GB in 469,000 messages, against 0.34 GB in the next round.
   All 200 updates were then saved and used. It happened in the only such run.

## After the fix of that stall

[1581](1581-a-block-that-outlasted-every-view.md) found its cause. These runs are of ffae94a, on another set of such machines, so only the stall's end can be attributed to the code.
The limits are as above. Plain TCP and the burst of 40 that all aggregate were not repeated.

| | Burst, default | Arrivals over 30 s, default | 200 trainers, all aggregate | The same, first round |
| --- | --- | --- | --- | --- |
| Duration | **27.6** (27.2 to 34.7; 3 rounds) | **42.8** (36.9 to 48.3; 4 rounds), of which **17.0** after the last submission | **78.1** | **62.0** |
| Duration / limit | 2.3 | 12 | 6.0 | 4.8 |
| Saved | 3.6, 4.6, 4.7 | 18.9, 28.6, 36.1 | 29.9, 37.5, 44.9 | 25.8, 32.4, 35.6 |
| Aggregators have read | 22.7, 23.0, 23.0 | 38.3, 38.3, 38.3 | 45.0, 50.7, 51.9 | 40.6, 45.6, 46.4 |
| Attested | 23.6, 23.6, 23.6 | 38.6, 38.9, 38.9 | 52.7, 52.8, 52.8 | 46.9, 46.9, 46.9 |
| Model stored and certified | 25.9, 25.9, 25.9 | 41.3, 41.4, 41.4 | 56.8, 57.3, 57.6 | 50.7, 51.0, 51.4 |
| Members hold the model | 26.1, 26.5, 27.6 | 41.4, 41.8, 42.8 | 63.7, 67.4, 78.1 | 59.3, 61.2, 62.0 |
| Long tail of the round | 1.1 | 1.0 | 10.7 | 0.9 |
| One submission: median; slowest 1% | 4.2; 7.1 | 2.5; 11.6 | 30.0; 44.3 | 25.8; 34.9 |
| Aggregators' machines: transferring, computing, on disk, waiting | 98, 1, 0, 1% | 89, 1, 0, 10% | 90, 3, 0, 7% | 92, 2, 0, 6% |
| Other machines | 65, 3, 0, 32% | 57, 2, 0, 41% | | |

The validators used 279 CPU seconds in the first round of 200, instead of 3,415, and 340 instead of 922 in the second. The four last trainers of that second round
shared one machine; why it was slow was not measured. Obstacles 1 to 3 remain.
