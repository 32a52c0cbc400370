# 2660. A long repair beside rounds

## The questions

One machine cannot carry 40 members' links, so these need separate machines.

1. At what rate do 40 members, each with one link of 1 Gbit/s, repair 8 lost nodes of one region, over at least 10 minutes?
2. How much longer is a masked burst during that repair?

## The method

Real rounds fill a machine's 24 GB in about an hour, and that history repairs in under two minutes. So `rounds --history 1200 130` writes 1,200 masked rounds
directly: 48,000 blobs with full-size shards, valid parity and the product's placement. The disks hold 130 of those rounds, 11 GB each, beside the rebuilt shards. The other
rounds' shards are zeros in sparse files, so **89% of the repair's reads touched no disk.** Their transfers, hashes, decoding, writes and ledger records were real.

44 machines had BBR and 60,000-byte packets, the regions of [2221](2221-masked-rounds-on-separate-machines.md), and the product of 1740f2c4. `node_loss` wiped 8 nodes of 7 members in one region, and their owners declared them lost.
A checked burst with realistic traffic ran about every 52 s, which is 11 times the job's rate.

## Results

The repair rebuilt 33,625 shards, 204 GB, from 26,789 blob reads, 1.6 TB. No blob was degraded afterwards.

| Seconds | 50% | 90% | Last | The links' limit for 1.6 TB |
| --- | --- | --- | --- | --- |
| Blobs repaired | 301 | 526 | **647** | 321 |

In intervals of 30 s it read 2.1 to 3.6 GB/s, the lower rates while a burst ran, and 2.5 GB/s overall. The last 2% took 60 s, in which few repairers still had work.
At the overall rate of 315 MB/s of rebuilt shards, the 8 TB of a year take **7.1 hours**. The earlier projection of 1.5 hours gave each of 152 nodes a link of its own. With one link for each member, the limit is 3.5 hours.

| Burst, in seconds | Each round | Median |
| --- | --- | --- |
| Before the loss | 9.1, 8.0, 11.0 | 8.4, with the next row |
| After the repair | 8.8, 8.0, 7.6 | |
| During it | 10.4, 12.6, 9.8, 10.0, 10.0, 9.1, 9.0, 9.0, 9.8, 10.5, 9.6, 9.1 | **9.8, or 17% longer** |

Against the later three alone it is 22% longer. One slow machine saved last in most of the earlier rounds. In a burst during the repair, the hosts transferred for 92% of the time, at a mean of 787 Mbit/s, against 78% and 603 afterwards.
The run's first round took 18.6 s. It is one repair, and no stock hosts ran it.
