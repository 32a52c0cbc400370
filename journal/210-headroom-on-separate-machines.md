# 210. Headroom on separate machines

Neither 100 members with 600 MB updates nor 300 trainers had run with the partitioned round. The first met its target unchanged. The
second missed, and the coordinator's polls were the largest cause. The network, driver and checks are those of
[209](209-alternatives-and-figures-on-separate-machines.md): every model was compared with a float64 computation, and with the hash on
every member. Each figure is one round. A sampler read each machine's `/proc` once a second. Times are seconds.

## 100 members x 600 MB

Commit d10761d, `aggregators = "members"`, 100 machines with 4 cores. The layout is the built-in one with rank 60.
The targets are 60 s, and 4 GB for an aggregator.

| Burst | Round | Saved, median / last | Decision | Decision to the last member's model |
| --- | --- | --- | --- | --- |
| Cold, equal norms | 51.79 | 11.81 / 19.50 | 41.7 | 10.1 |
| 24 clipped, 1 revoked, audit reads | 47.98 | 12.87 / 21.92 | 38.9 | 9.1 |

| Peak RSS in MB | Least | Median | Most |
| --- | --- | --- | --- |
| Aggregator, whose workers are threads | 2161 | 2910 | 3379 |
| A machine's largest storage node | 290 | 390 | 694 |
| Validator | 64 | 79 | 84 |
| The benchmark's member, with its model and update | 2762 | 2768 | 3624 |

The busiest link received 4.39 GB, which is 35 s at 1 Gbit/s, and the median link 3.67 GB. Before the first round, one sampled client
took about 30 s to read model 0: all 100 read it at once from its 14 holders.

## 300 trainers x 60 MB

40 machines with 4 cores run the servers and aggregate. 170 further trainers have a machine with 1 core, and 90 share machines with
2 cores and 2 Gbit/s in pairs, because the tunnels can delay packets by seconds with over 256 machines. The targets are 31.5 s for a
burst, and 6.6 s from close to model with arrivals over 30 s. **Both are missed.**

| Code | Cold burst | Burst | Its decision | Close-to-model | Its decision |
| --- | --- | --- | --- | --- | --- |
| d10761d | 55.50 | 47.29 | 37.9 | 18.14 | 9.5 |
| 983d392 with batched polls: **chosen**, as 523be44 | 40.09 | 37.33 | 27.6 | 12.91 | 4.3 |
| The same with a stall timeout that is 30 s longer | | 35.71 | 28.7 | 12.84 | 4.7 |

The two commits' sources differ only in a docstring and the storage quota. The first two rows have the same arrivals. The last is
rounds 4 and 5 of the second run, with other arrivals. An aggregator's peak RSS was at most 2747 MB.

### Batched polls

In the first run the median aggregator used 99% of a core and received 65 MB/s. `py-spy` on one of them found 44% of the event loop's
samples in `_poll_coordinator`. A poll visits every input of every own partition, and one followed each announcement and each finished
read, so a round's cost grew with the square of the trainers.

Now a poll's CPU time above 2 ms, times 16, delays the next poll, by at most the periodic poll's 0.1 s. Polls fell to 14% of the
samples, and the median aggregator received 95 MB/s. A cheaper poll delays nothing. Only these constants were tried.
`test_poll_delay.py` checks the formula; no test shows the gain, which needs hundreds of trainers.

Not built:

- A fixed interval between polls would add itself to each step after the close, also with 40 members.
- Incremental tables of due reads and norms would remove the cost, but the coordinator would no longer derive all its jobs from its
  state in each poll. They could gain at most the remaining 14%.

### The stall timeout

The timeout of [199](199-review-of-the-partitioned-round.md), 6.8 s here, expires in these healthy rounds, and standbys then read while the
model is distributed. In a burst the median server received about 50 MB/s in that phase, against 15 MB/s with the longer timeout.
From the decision to the last model took 9.7 and 8.6 s, against 7.0 and 8.2 s. The guess that these reads explain the slow distribution
was therefore mostly wrong. The timeout is unchanged: it bounds the delay that a liar can add, and the gain is unclear in two rounds.

### What limits it now

- **The aggregator's interpreter.** It still uses 94% of a core, and receives 45 to 125 MB/s, depending on the machine. Most are idle
  for the last 2 to 4 s before the decision, which waits for the slowest. Of the event loop's samples, 23% verify chunks, 19% read
  from connections and 18% are in the transfer scheduler; they include waits for the interpreter lock.
- **The servers' downlinks.** The median server received 2.9 GB in a round, which is 23 s at 1 Gbit/s. Its shards, active slices and
  model are 2.04 GB. The rest includes the standbys' reads, and was not divided further.
- **The distribution.** 40 uplinks could send 300 models in 3.6 s. Some servers offered their 1 Gbit/s caps over 250 MB/s while others
  sent 40 MB/s. In a burst the median trainer also sent 143 MB for 84 MB of shards. That suggests retransmissions at overloaded
  links, but they were not counted.
