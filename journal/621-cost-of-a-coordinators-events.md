# 621. The cost of a coordinator's events

## Problem

A poll visited every input of every partition, and ran ten times a second and after each event. So expensive polls were delayed by up to 0.1 s, at each step from the last read to the
manifest ([210](210-headroom-on-separate-machines.md)). Each report repeated all measurements, once a second. A sender announced each of its 14 shards to each active machine.

## Changes

| Change | Effect |
| --- | --- |
| Each partition has queues and a set of missing inputs. A poll visits the reads that run or have failed. | See the table below |
| The latest 64 norms predict which inputs will be clipped, and a sum's job has only the changes | The same predictions as before for up to 64 trainers |
| A poll returns its deadline | An idle round has no polls, and the delay after expensive ones is deleted |
| Measurements are one signed byte string, sent when they change | Tallies compare bytes, and only the agreed string is decoded |
| Reports repeat after 1 s, rising to 8 s; probes of a closed round likewise | A peer whose count of inputs falls has restarted, and gets the next report within 1 s |
| Announcements after 5, 10 and 14 shards | 3 instead of 14. The tenth shard, which the last read needs, is announced as early as before. |

One burst of the pure coordinators, with 40 aggregating members and 77 slices, for a machine of the first committee. The times are CPU time on a shared machine, and indicative.

| Trainers | Median poll, ms: before; after | All its polls, s | Reports of all machines | Their MB |
| --- | --- | --- | --- | --- |
| 40 | 1.2; 0.3 | 0.19; 0.10 | 1,879; 5,144 | 2.1; 1.0 |
| 300 | 6.4; 0.6 | 7.1; 0.6 | 6,086; 8,260 | 15.3; 4.6 |
| 1,000 | After only: 0.9 | 2.9 | 15,280 | 14.1 |

The added reports are those of progress ([620](620-what-standbys-read.md)). A poll still grows until 96 reads run and 64 norms are known. The poll that derives the decision took 0.13 s with 1,000 trainers.

## Signed measurements

A liar that showed its measurements only to the standbys made them stop, and the round waited for the stall timeout ([541](541-aggregators-serve-what-they-have-read.md)). Now a machine stops only for three valid
signatures, and forwards them if the round is still undecided after its timeout. With jobs that take no time, one or two such liars cost under 1.5 s at 60 MB and at 600 MB.

The stall timeout therefore starts with the agreed rows, and covers only chunks that nobody serves. It also allows for the trainers' downloads, which take 12 s with 1,000 of them.

On a local cluster, a false announcement of holders now costs 1.6 s from the certificate to the model, against the review's 27.8 s. That gain is the scheduler's: a withdrawn source is late at once.
Five silent holders still cost 41.5 s, for the reasons in [540](540-timeout-for-exclusions.md).

## Messages between the last read and the manifest

There are four, and one commit: measurements, the decision's signatures, the attestations and the manifest's signatures. None was removed.

| Rejected, on paper | Reason |
| --- | --- |
| Exchange the rows while the decision commits | It saves two messages, but no hash of an undecided model may leave a machine ([232](232-inputs-of-one-model.md)) |
| Send the candidate decision to the machines outside the first committee | It overlaps only their last pass over a few slices with the commit, and each would need it from three senders |
| Omit the rows that a receiver has computed itself | A report would still have about one initial congestion window |
