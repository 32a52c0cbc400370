# Duplicates on a slow link

Through a proxy of 100 Mbit/s with a reset each 2 s, a 30 MB delta took 1.38 times its bytes. The resets cost little: an
upload of 180 MB took 1.02. The rest were hedges. The scheduler knows that its link is full only from the queue delay,
which a proxy or a policer hides. So a slice that waited behind the process's own requests seemed late.

| Rule | Delta | Cost |
| --- | --- | --- |
| None | 1.38 | |
| A duplicate needs the current backlog's time at the peak rate | 1.26 | The backlog shrinks at the end, when the oldest slices seem late |
| A transfer may take the time of the largest backlog beside it | 1.03 | A slow minority was replaced after 0.96 to 1.32 s instead of 0.7 s |
| Only while the rate is at least 40% of the peak | Not run | In the simulation, 13 colluding senders cost 2.53 s instead of 2.25 s |
| And only below 25 MB/s | 1.20 for 168 MB with a kill | 2.28 s. A healthy download takes 0.85 s over its link's time instead of 0.79 s |
| And twice that time, since later transfers share the link | 1.09 for the same | The same |

The rule applies only behind a proxy or a gateway. At first it did everywhere, on the wrong guess that the main job is
faster than 25 MB/s: in a burst on stock hosts, a trainer shares its link with its servers, and uploads at about 17 MB/s.
Four bursts took 13.4 to 16.7 s with the rule and 13.5 to 15.8 s without, on machines that drifted by more than that. So
a link with a policer still gets duplicates.

The peak counts once three peers have delivered bytes, and as at least 100 kB/s, so liars gain a bounded time. With two
data shards, a download's first windows have only two peers, and are still hedged. Those windows are therefore small.
