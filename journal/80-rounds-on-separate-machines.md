# Rounds on separate machines

Every figure in journals 80 to 83 comes from shared virtual machines whose traffic went through tunnels, with 60,000-byte
packets. Speeds vary between runs, and a dropped packet costs more than on Ethernet.

## Method

40 machines, one per member: 2 cores, or 8 for the five members with an aggregator. Each link was capped at 1 Gbit/s
each way and shared by the member's client, validator, 4 storage nodes and aggregator. Six regions were 20, 35, 50, 65
or 80 ms apart. The kernel used BBR. Updates had 60 MB and arrived over 30 s, half of them in the first 7.5 s.
The scripts are in `benchmarks/distributed/`. All members held the same bytes in every round, and each of the 34 models
matched a float64 computation, read after the repair of journal 82.

| Plain TCP over such a link (`link.py`) | Seconds |
| --- | --- |
| 40 models of 60 MB from one server | 20.77 (925 Mbit/s), one run |
| 14 x 6 MB, new connections | 0.97, 0.89 |
| 14 x 6 MB, used connections | 0.73, 0.76, 0.75, 0.75 |

So close-to-model should be at most 4.15 s. The median time to saved should be at most 1.5 x 0.75 s plus 0.13 s for the
commit's round trips, or 1.26 s.

## Every round with uneven arrivals

Journal 81 describes the changes. Variants between two restarts alternated by round.

| Variant | Close-to-model, s | Of which the model's read, s | Saved: median, s | Saved: maximum of 40, s |
| --- | --- | --- | --- | --- |
| Start | 4.34, 4.68, 5.83, 6.33 | 2.22, 2.36, 2.44, 2.69 | 1.67, 2.04, 1.96, 1.90 | 4.6, 5.7, 5.7, 5.2 |
| Takeover on silence | 6.09, 10.07 | 2.72, 2.39 | 1.90, 2.06 | 4.4, 4.9 |
| + shared upload | 4.55, 5.10 | 2.60, 2.99 | 2.16, 2.02 | 14.6, 4.3 |
| The same, avoiding aggregators' hosts | 5.25 | 2.34 | 1.45 | 10.6 |
| The same, also relaying the model | 6.54 | 4.35 | 1.53 | 8.3 |
| + read limit, waiting standbys | 5.13, 3.09 | 2.25, 2.09 | 1.53, 1.58 | 3.4, 3.6 |
| The same, avoiding hosts and relaying | 4.87, 5.14, 4.81 | 2.72, 3.18, 2.78 | 1.79, 1.44, 1.46 | 2.8, 3.7, 2.7 |
| The same, all aggregators active, 3 MB windows | 4.10, 3.19 | 1.97, 1.90 | 1.64, 1.91 | 3.3, 3.8 |
| The same, one uploader, one 64 MB window | 4.55, 3.89 | 2.86, 2.54 | 1.44, 1.50 | 3.7, 2.6 |
| CUBIC, 3 MB windows | 3.54, 2.88 | 1.83, 1.91 | 1.68, 1.30 | 2.6, 2.0 |
| CUBIC, 3 MB windows, earlier hedges | 3.84 | 2.04 | 1.42 | 2.4 |
| The same, avoiding hosts and relaying | 4.00 | 2.23 | 1.33 | 1.9 |
| **Final default** (later fallback from a signer) | **3.72, 4.55, 3.80** | 2.00, 2.47, 2.43 | **1.66, 1.52, 1.60** | 3.2, 3.1, 3.2 |
| Final, votes through the leader | 3.86, 4.10 | 2.22, 2.05 | 1.43, 1.79 | 3.9, 4.4 |

Close-to-model is 5.5 times shorter than the central server's sending in the median round, and 4.6 times in the worst.
A typical round has 0.6 s for the last update's read and the attestations, 1.1 s to store and certify the model, and
2.2 s for its read. The floor of that read is 1.48 s: 14 holders send 40 models.

**The time to saved misses its target**: 1.60 s against 1.26 s. It is 0.12 s to encode, 1.29 s to upload and 0.13 s to
commit, and the fastest of a round takes 0.98 s. The upload waits for the slowest of 14 flows. Most of those use a
connection that has carried little, and nine uploads in ten include a host whose link an aggregator is filling.

A burst round took 27.0 s, with a median time to saved of 1.97 s and a maximum of 3.2 s. An aggregator's link needs
20.8 s of that. First rounds, with new connections, took 28.6 and 31.0 s before the read limit, and 31.4 s after it.

## The two switches stay off

- **Votes through the leader:** the commit took 0.18 and 0.20 s, against 0.12, 0.14 and 0.13 s in the rounds between.
  The extra hop costs more than the CPU time that it saves at 40 members.
- **All aggregators active:** uploads took 1.18 and 1.58 s against 1.25 and 1.31 s. From the last `saved` to the model's
  certificate took 2.1 and 1.3 s against 2.9 and 1.0 s. Two rounds each show no difference.

## Not done

The delay after a region falls silent (journal 72) was not examined. Splitting an update's stripes among machines was
not built.
