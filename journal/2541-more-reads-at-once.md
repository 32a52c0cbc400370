# 2541. More reads at once, and a holder that is asked again

## The limit on unfinished reads

In the large consortium an aggregator reads 50 MB of each update, so three updates fit the limit of 128 MB. Each ends with the slowest of its 40 transfers, and a direct upload is announced
before it is readable. Aggregators read 50 to 75 MB/s with a backlog ([2363](2363-aggregator-memory-and-disk.md)). Such long reads also hedged at once, because later ones waited for them.

A masked round now has that limit for each 25 trainers: 512 MB with 100, and no change below 50. Eleven updates fit, and their hedges start 2 s later, as in the main job. The scheduler still
bounds the bytes on the link, so buffers approach the limit only while every read waits for a holder. **The gain needs the full size,** and was not measured by itself.

## A stalling holder cost 20 s

`round_cases stall-sender` with 12 members and `--scale 60` took 20.0 and 20.7 s from the last update to the model, instead of 1.8. With `--scale 8` it took 2.0.
The lying sender was not the cause. Correct senders announce a holder when its shard enters the socket, and an aggregator's request can overtake a small shard. The node refused it, and a read
tried each source once. After four such refusals, the read needed the stalling holder, and waited for its timeout.

A source that was asked before the certificate is now asked once more after it. Announcements still cannot multiply the requests. The same case then took 1.5 and 1.3 s, beside a healthy 1.2.
