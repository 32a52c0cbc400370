# 2741. A round of 2 GB with the defaults

[2584](2584-a-clients-writes-and-a-round-of-2-gb.md) ran 2 GB with only three aggregators, and did not measure the memory of all processes together.
**With all four, the processes needed 6.1 GB together, and none over 0.9 GB.** [The manual](../docs/performance.md#large-updates) has the figures of e917f58f.

## Method

```sh
python -m benchmarks.large_round 60 240
python -m benchmarks.large_round 2000 --server-directory /dev/shm/RUN --local-nodes 8 --local-aggregators 1
```

The whole cluster had 5 cores, which other jobs shared: the machine's load was 80 to 240 on 32 cores. The total is the peak sum of the proportional set sizes of all servers, their fronts and the running command.
The benchmark pauses 0.2 s between samples, so it can miss a shorter peak. It has one inspector, a deadline of an hour, and 8 workers for each aggregator. The homes' equal model copies are hard links.

**The run was not confined to 24 GB.** Only 35 GB of disk were available, so the homes, 8 nodes and one aggregator had 32 GB there, and the other servers 65 GB in `tmpfs`. A memory cgroup is charged
for those files, so I created none. A machine with 24 GB would keep less in its page cache, and read more from its disk. That time was not measured. The smaller sizes ran entirely on the disk.

| Each run | Round, s | CPU s of one aggregator for each GB of an update | Total memory, GB |
| --- | --- | --- | --- |
| e917f58f: 60 MB; 240 MB; 2 GB | 17; 38; 257 | 54; 49; 57 | 4.1; 5.9; 6.1 |
| Shortly before: 60 MB | 14, 14 | 51, 49 | 4.1, 4.1 |
| 240 MB | 41, 36, 37 | 52, 46, 46 | 5.8, 5.8, 5.8 |
| 1.2 GB, with a profiler | 159 | 51 | 6.0 |
| 2 GB with two aggregators, at a load of up to 400; of 150 to 270 | 232; 226 | 67; 56 | 4.2; 4.2 |

The round's time and memory grow more slowly than the job. **An aggregator's CPU time for each byte does not:** it is 6% higher at 2 GB than at 60 MB, and 18% higher than at 240 MB. A larger share of its slices
then goes through the encrypted file. The profile at 1.2 GB shows no quadratic term: the projection has about 40% of the samples, and that file about 16%.

## Why an aggregator needs 18 GB

With at most five aggregators and spread arrivals, each of the first four has every slice. The rows are calculated, and their sum is the measured peak.

| At the round's end | GB | Why it stays |
| --- | --- | --- |
| Four inputs | 8 | A revocation or an exclusion subtracts one, and peers read them ([2363](2363-aggregator-memory-and-disk.md)). |
| The sums | 2 | Without them, every input would be read again after the close. |
| The parent | 2 | It repeats the previous model's data. Workers would otherwise fetch and decode that after the close. |
| The previous model, with its parity | 3 | Late members read it, and holders that have lost a shard. |
| The new model, with its parity and delta | 3.5 | Without the parity, each parity holder's pull would read the whole model before the certificate. |
| Less what stays in memory | -0.4 | |

Freeing a slice's sums once it is computed would save 2 GB, and needs holes in the file. That and the two options in the table would together leave 12 GB. Each saves a ninth, and two lengthen the round's end, so I built none.
