# One transfer path on every address

## Problem

Six decisions outside the socket options took another branch on a loopback address: the send queue, host avoidance, upload
announcements, mirrors, the read limiter and the workers for each read. So tests and the headline figure did not run what users
run. With loopback hosts added to them, `test_few_shards_are_sent_at_a_time_and_the_most_distant_first` and
`test_update_avoids_the_hosts_of_active_aggregators` failed.

## Decision

Each takes the branch of production. Host avoidance and announcements compare hosts, so the benchmark gives each member its own
loopback address. `cluster init` keeps 127.0.0.1, which its users' added nodes rely on; there, every node shares the aggregators'
host, and the ordinary 12.5% limit means that none is avoided.

## Cost on loopback

`fedvault bench --traffic plain --rounds 2 --spread-seconds 5` at a4e2dce, against the same with `is_loopback` always false,
which also switches the two socket options. Three alternating runs each, on a 32-core virtual machine that ran nothing else:

| Seconds | With the loopback branches | Without |
| --- | --- | --- |
| Burst round | 3.15, 3.24, 2.85, 3.51, 2.95, 2.83; median 3.05 | 4.19, 3.94, 3.80, 3.93, 3.76, 4.15; median 3.94 |
| Its close-to-model | 1.17, 1.17, 0.64, 0.64, 0.50, 0.55 | 2.45, 2.22, 1.72, 1.92, 1.71, 1.17 |
| Close-to-model, uneven arrivals | 0.59, 0.68, 0.54, 0.69, 0.53, 0.52; median 0.56 | 0.65, 0.64, 0.63, 0.65, 0.62, 1.04; median 0.64 |
| CPU time of a burst, each run | 88, 79, 80 | 75, 75, 75 |

A burst takes 29% longer with less CPU time. The likely cause is that an aggregator now reads two updates at a time, with one
worker each; the branches were not measured one by one. With uneven arrivals, the new median lies within the old range. The
aggregator is about to be replaced, so its limits were not tuned.

## Together with the version 2 rules

The same command, a4e2dce against ab89889, which also has signed holders, reservations and the new repair rules. Three alternating runs each:

| Seconds | a4e2dce | ab89889 |
| --- | --- | --- |
| Burst round | 3.13, 2.94, 2.90, 4.01, 3.42, 2.93; median 3.04 | 4.37, 4.12, 3.98, 4.38, 4.08, 4.41; median 4.25 |
| Its last `saved` | 2.47, 2.07, 2.45, 3.31, 2.87, 2.33 | 1.72, 1.89, 2.06, 2.88, 2.37, 2.19 |
| Its validators' CPU time | 8.8, 6.0, 6.5, 7.0, 6.8, 6.9 | 8.7, 8.9, 8.5, 10.3, 8.7, 9.6 |
| Close-to-model, uneven arrivals | 0.54, 0.76, 0.54, 0.69, 0.54, 0.58; median 0.56 | 0.66, 0.69, 0.63, 0.61, 0.67, 0.62; median 0.65 |

Updates are saved no later, so the loss is in the aggregators' reads. A client waits 0.1 ms for its reservation after the upload. The
validators use 2 s more in a burst; the likely cause is the reservation, one request to each of them for every update.

On `--network equal` with realistic traffic, 79cfd3d took 14.9, 13.3 and 15.8 s from close to model, the last on a contended host.
That is within [0.1's range](150-figures-to-beat.md). Of the three alternating runs of 0.1, I kept only one figure, 16.5 s, also contended:
my script printed so much that the others were cut off.
