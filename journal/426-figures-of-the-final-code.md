# 426. Figures of the final code

The figures on separate machines are from b44c072. The reviews then changed the event loop's turns, the keys and the repair queue, and no repair had been timed
since. No separate machines were available, so these runs of 2eefddd used one idle 32-core virtual machine. Times are seconds.

| Case | Every run | Goal |
| --- | --- | --- |
| `equal`, close-to-model | 1.56, 1.56, 2.56, 2.53, 2.40, 1.64, 1.82, 1.78, 1.91, 1.75 | 1.5, worst 2: **missed** |
| `equal`, burst | 13.88, 14.80, 14.21, 14.44, 13.89 | 15: met |
| `equal`, burst, all members aggregating | 10.53, 9.28, 9.72, 10.16, 9.88 | 5.5: **missed** here |
| `uneven`, the worst member against its limit | Saved 1.11, 1.08, 1.05; close-to-model 1.21, 1.26, 1.15 | 1: **missed** |
| A burst with audit reads; with a repair; medians of 3 | 1.02; 1.09 times a healthy one | 1.15: met |
| Loopback burst; MinIO | 7.13, 6.08, 6.56; 4.33, 4.42, 4.90 | 1.5 times MinIO's speed: **missed** |
| Loopback close-to-model; MinIO's round less its uploads | 2.38, 1.79, 1.47; 1.73, 2.09, 1.89 | 2 times: **missed** |
| Repair of 8.8 TB, projected hours | 1.63, 1.53, 1.54; from the steady rate 1.35, 1.32, 1.35 | 1.5: **missed** |

The 1.52 s of journal 410 came from each cluster's first timed round. That round took 1.56 s here, and the later ones have other arrivals, so the single round
had flattered the figure. During the repair, the longest time to saved was 1.40 times that of a healthy burst.

The bursts with all members took twice the 5.07 s of separate machines, so I suspected a regression. Three alternating runs of one round each refuted that:
b44c072 took 8.94, 9.16 and 8.09 s, and 2eefddd 8.72, 8.22 and 8.61 s. A round costs 240 to 280 CPU seconds on either, which fills the 32 cores. I do not know why the
five rounds of one cluster were a second slower than these.

The faults, the tasks, the audits and the long history were not timed again.
