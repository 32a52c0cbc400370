# Release 0.1 on the test network: the figures to beat

The servers and client are those of a4e2dce, with only the benchmark's files of 5f5cf32:

```sh
git worktree add ../release a4e2dce && cd ../release
git checkout 5f5cf32 -- $(git show --name-only --format= 5f5cf32 -- src benchmarks) && make install
P="--traffic plain --layout benchmarks/layouts/llama2_7b_r12_bf16.json --spread-seconds 28"
.venv/bin/fedvault bench --json --rounds 2 --arrivals uneven --network OPTIONS
```

40 members at scale 4, with BBR, on a 32-core AMD EPYC virtual machine that ran nothing else. Each set of options ran once;
the tables give every timed round, in seconds. Every model matched the float64 computation.

## Against separate machines

Updates have 16 bits, so the model is twice their size, as it was on the 40 separate machines. The close-to-model floor is 1.5 s
on equal links, and 8.3 s on this draw of uneven ones.

| `OPTIONS` | Figure | Test network | Separate machines |
| --- | --- | --- | --- |
| `equal $P --arrivals both` | Close-to-model | 3.10, 3.82 | 3.6 to 5.0 |
| | Burst: close-to-model | 25.72, 25.66 | 23.8 to 25.1 |
| | Burst: round; last saved | 27.64, 27.95; 1.92, 2.29 | 26.5 to 27.7; 2.7 |
| `equal $P --spread-seconds 20` | Close-to-model | 4.84, 7.48 | 6.9 |
| `equal $P --clipped-fraction 0.25` | Close-to-model | 11.55, 10.97 | 9.0, 9.7 |
| `equal $P --mtu 1500` | Close-to-model | 6.13, 5.70 | 10.6 to 13.6 |
| `uneven $P --arrivals both` | Close-to-model | 10.40, 11.97 | 16.8 to 17.1 |
| | The same, members with 1 Gbit/s | 5.58, 7.97 | 7.3 to 9.0 |
| | Burst: close-to-model; round | 27.24, 28.68; 35.20, 36.00 | 41, after a partition healed |
| `uneven $P --seed 2` | Close-to-model | 12.95, 12.95 | 16.8 to 17.1 |
| `FILE $P --mtu 1500`, with Reno | Close-to-model | 6.09, 6.20 | 17.8 to 21.7, with CUBIC |
| Uneven, seed 1; three regions cut off from the others for the round's first 30 s | Close-to-model | 27.68, 29.93, on a contended host | 41 |

The four cases with equal links and large packets agree in order and size. The others agree less:

- Small packets cost half as much here. The separate machines' tunnels carried less with them; these links keep their rate.
- Uneven links are a third faster here, and level with the clipped case instead of above it. The slow links are another draw.
- The partition ran from a script around `Network.partition_hosts`. It is the slowest case in both, and costs what an uneven burst does.
- CUBIC could not be run ([journal 148](148-test-network.md)). Reno is no slower than BBR here, probably because 0.01% loss hardly limits
  a flow on a link of a quarter of the rate. **Small packets and congestion control therefore need separate machines.**

## With 60 MB updates and models

| `OPTIONS` | Figure | 0.1 | Floor |
| --- | --- | --- | --- |
| `equal --arrivals both --rounds 3` | **Close-to-model, realistic traffic** | 15.62, 17.22*, 9.76* | 1.02 |
| | Time to saved, maximum of 40 | 1.47, 1.85*, 1.61* | |
| | **Burst round, realistic traffic** | 34.21, 33.34, 31.88* | 12.90 |
| `equal --traffic plain` | Close-to-model | 2.87, 3.66 | 1.02 |
| | Burst round (the warm-up) | 24.78 | 12.90 |
| `uneven` | Close-to-model, realistic traffic | 13.07*, 14.84 | 4.41 |
| | The same, members with 1 Gbit/s | 11.42*, 13.59 | |
| | Time to saved, maximum of 40 | 9.41*, 12.03 | |

\* The virtual machine waited for its host's CPUs, and 5 to 7% of the packets were over 5 ms late. In the first table, apart from
the partition, at most
0.4% were, or 1.7% with small packets.
