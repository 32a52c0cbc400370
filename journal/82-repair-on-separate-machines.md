# Repair on separate machines

## Method

The machines and 1 Gbit/s links of journal 80: shared virtual machines, with traffic through tunnels.
`benchmarks/distributed/region_loss.py` wipes every storage node of one region, which degrades nearly every blob, and
times the repair from the first declaration. Rates count 60 MB for each relocation of a blob. The steady rate covers
the middle 60% of them. No blob was degraded after any run. Later runs lose another region of the same consortium.

## Rate

| Members | Nodes per link | Surviving links | Blobs | Seconds | Read, MB/s | Steady, MB/s | Steady per link |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 20 | 4 | 17 | 206, 211, 211 | 17.4, 17.8, 19.4 | 722, 713, 654 | not recorded | |
| 30 | 4 | 25 | 300, 310, 307 | 18.7, 20.0, 20.0 | 964, 938, 922 | not recorded | |
| 20 | 4 | 17 | 358 | 29.9 | 718 | 1,136 | 67 |
| 30 | 4 | 25 | 526 | 33.5 | 1,022 | 1,696 | 68 |
| 40 | 4 | 33 | 1,349 | 63.0 | 1,627 | 2,164 | 66 |
| 20 | 1 | 17 | 250, 253, 253 | 21.5, 23.5, 23.3 | 735, 709, 707 | 952, 990, 905 | 53 to 58 |
| 30 | 1 | 25 | 362, 371, 372 | 24.4, 29.4, 29.3 | 897, 777, 845 | 1,200, 1,143, 1,154 | 46 to 48 |

The steady rate grows in proportion to the links, and uses 40 to 59% of each. With 4 concurrent repairs per node instead
of 2, and one node per link, it was 947 and 921 MB/s at 20 members, and 1,484 and 1,436 MB/s at 30. That is 0 and 25%
more, for twice the buffers. The default stays, because repair already disturbs rounds.

Up to 27% of the blobs were relocated twice, and the first fifth took 6 to 17 s. The cause was not found. A candidate is that
the 12 to 28 declarations commit further apart than the 0.25 s for which a repairer waits for another.

## Projection

Rebuilding 8.8 TB reads 73 TB. With 152 surviving nodes on 1 Gbit/s each, 46 to 68 MB/s per link gives **2.0 to 2.9
hours**, where the links alone would allow 1.15. The rows with one node per link are the closer case, and give 2.3 to
2.9. So the goal of 2 hours is missed. With one link per member it takes about 7.7 hours. Pauses for rounds come on top.
Each node repaired only 3 to 15 blobs in these runs, so some were idle early; a long queue may do better.

## Rounds during a repair

Rounds followed each other with 3 s between them, so the repair never had the quiet minutes of a real schedule.

| Members | Close-to-model, s: healthy | During the loss and repair | Median saved, s: healthy | During |
| --- | --- | --- | --- | --- |
| 20 | 3.59, 2.67, 3.18 | 3.33, 5.13, 5.19 | 1.89, 1.66, 1.79 | 1.70, 2.29, 2.07 |
| 30 | 3.68, 2.97, 3.46 | 6.77, 5.42, 4.86 | 1.67, 1.60, 1.54 | 1.94, 2.50, 2.15 |

Every round included every member, but close-to-model grew 1.6 times, more than the 1.25 that is the goal. Part of that is
the loss of a sixth of the links. The repairs took 55 and 89 s, at a steady 459 and 556 MB/s. In these two consortia the members' models were compared
with each other, but not with a float64 computation.
