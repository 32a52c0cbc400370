# Release 0.1 on the test network: the figures to beat

The servers and client are those of a4e2dce, with only the benchmark's files of 5f5cf32:

```sh
git worktree add ../release a4e2dce && cd ../release
git checkout 5f5cf32 -- $(git show --name-only --format= 5f5cf32 -- src benchmarks) && make install
P="--traffic plain --layout benchmarks/layouts/llama2_7b_r12_bf16.json --spread-seconds 28"
.venv/bin/fedvault bench --json --rounds 2 --arrivals uneven --network OPTIONS
```

40 members at scale 4, with BBR, on a 32-core AMD EPYC virtual machine that ran nothing else. Each set of options ran once, unless stated;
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

- Small packets cost half as much here. The separate machines' tunnels carry less with them; [see below](#small-packets-at-the-measured-rates).
- Uneven links are a third faster here, and level with the clipped case instead of above it. The slow links are another draw.
- The partition ran from a script around `Network.partition_hosts`. It is the slowest case in both, and costs what an uneven burst does.
- CUBIC ran only [later](#cubic). Reno is no slower than BBR here, probably because 0.01% loss hardly limits
  a flow on a link of a quarter of the rate.

## Small packets at the measured rates

`benchmarks/distributed/link.py fetch` on 40 shared virtual machines with 4 cores, 1 Gbit/s caps and 1,500-byte packets through
tunnels, in six regions 20 to 90 ms apart. TCP payload in Mbit/s, over the second half of one run of 4 to 10 s:

| Into one machine | BBR, 0.01% loss | CUBIC, 0.01% | BBR, 0.1% | CUBIC, 0.1% |
| --- | --- | --- | --- | --- |
| 39 senders, for the 5 aggregators at once | 472 to 750 | 499 to 764 | 424 to 705 | 579 to 791 |
| 39 senders, for all 40 machines, 5 at a time | 439 to 972; **median 652** | | | |
| 39 senders, for all 40 at once | 126 to 858; median 236 | | | |
| One flow over 20 ms | 673 | 76 | 570 | 16 |
| One flow over 90 ms | 230 | 43 | 168 | 9 |

The caps allow 956, so the tunnels are the bound. Loss of 0.01% applied between regions; for 0.1%, each sender lost 0.09% more.
Release 0.1 then ran with the traffic of `$P` and the same arrivals, on those machines and on two network files with `mtu = 1500`.
A file's rates include headers, so they are the measured ones times 1514/1448, in both directions.

| Network | Close-to-model | Round |
| --- | --- | --- |
| Those separate machines, BBR | 16.06, 14.20, 14.22 | 45.91, 43.90, 40.72 |
| First file: each member has its machine's rate; two runs | 25.32, 27.87, 30.92; 27.77, 26.18, 29.78 | 54.8 to 57.5 |
| The same, with Reno | 20.33, 20.53, 23.48 | 49.4 to 50.2 |
| Second file: every member has the median, `link_mbit = 682` | 14.27, 13.72, 17.33 | 43.99, 43.12, 43.27 |

The lower rate accounts for the gap: **at the median rate, the test network agrees with the machines that gave that rate**, and
is a little above the earlier machines' 10.6 to 13.6 s. The second file was chosen after the first had given twice the time.

In the first file, one aggregator has 462 Mbit/s and needs 42 s for a round's updates. The separate machines finished a whole
round in 40.7 s, so either that machine was faster during the rounds, or a standby replaced it. Their logs were not kept.
A fixed rate in each direction is only an approximation of a tunnel, whose rate falls to a third when all machines send and receive.

No link rate represents CUBIC: many of its flows carry as much as BBR's, and one flow a ninth to a fifth at 0.01% loss. At most 0.7% of the
packets were late in the timed rounds.

## CUBIC

The test network later locked each route to one algorithm (3ea5e21), which permits CUBIC. These runs add that change to the release, and use
`$P --mtu 1500` with 0.16% loss, which at scale 4 slows a flow about as 0.01% does at the full rate. Each ran once, on the idle machine.

| | Close-to-model | Separate machines |
| --- | --- | --- |
| CUBIC | 7.07, 8.09 | 17.8 to 21.7 |
| BBR | 5.43, 4.75 | 10.6 to 13.6 |

The order agrees, and so does the ratio, 1.5 against 1.6. Both times are under half those of the machines, as in the first table, because these
links have their nominal rate. CUBIC was not run at the tunnels' rate.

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
