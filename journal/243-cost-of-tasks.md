# 243 What other tasks cost a round

`python -m benchmarks.tasks` on the test network (`equal`, `--scale 4`), on an otherwise idle 32-core EPYC.

## Eight tasks at once

`concurrent`, with 40 members. The rate is update bytes over the time until every member holds every model, against that of
`default` alone on the same cluster. The goal is 90%.

| Update of each task | Commit | `default` alone, s | Eight at once, s | Rate |
| --- | --- | --- | --- | --- |
| 15 MB, as in `default` | d1e638e | 14.43 | 124.51 | 92.7%, one run |
| The same, on a new cluster each time | 8665784 | 14.24, 14.13, 13.98 | 117.83, 111.85, 113.43 | 96.7%, 101.0%, 98.6% |
| 1.9 MB (`--divisor 8`) | 987fdb7 | 14.36, 14.31, 14.18 | 22.52, 20.65, 21.43 | 64%, 69%, 66%: **missed** |

The last row moves one task's bytes in eight times as many updates. The likely cause is the CPU time of each update, whatever
its size; it was not profiled. Whether tasks beside one another are slower than one task with such small updates was not measured.

## Stalled and finished tasks

`finished stalled --members 16 --divisor 8` on d1e638e, three bursts of `default` each, in this order. A stalled task has one update
fewer than `min_updates`.

| | Burst, s | State, bytes | Config, bytes |
| --- | --- | --- | --- |
| Only `default` | 6.45, 6.42, 6.94 | 138 | 19,552 |
| After 100 tasks have finished | 6.43, 6.77, 6.94 | 141 | 19,552 |
| Beside 8 stalled tasks | 6.52, 6.37, 6.62 | 4,822 | 69,847 |

The ranges overlap. Each unfinished task adds 6 kB to every stored config, which is one reason for the limit of 16.
