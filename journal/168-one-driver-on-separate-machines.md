# One driver for two versions on separate machines

## Problem

The sliced round must be compared with release 0.1 and `all_reduce` on the same machines. `benchmarks/distributed/rounds.py` had
no auditors, imported packages that 0.1 lacks, and checked models in a separate step. Each member derived the next round's
start from the text of a progress message, and silently used its own `saved` if that text was absent.

## Decision

One more host runs the auditor. It starts each round through a barrier, reads old updates, checks the model and prints the
figures, with the code of `fedvault bench`. No member hashes or generates an update until the slowest has the model. The barrier
also measures the clock offsets, which reached 29 ms, and the times are corrected by them. The cost is that a run ends if a
member's client dies; servers can still be stopped.

`export_release.sh` writes the package of a4e2dce with the benchmark's files of 5f5cf32, and maps the present names to them.
Two alternatives were rejected without a trial: a driver for each version could measure different things, and conditional
imports would keep 0.1's layout in every script.

## Figures

40 shared virtual machines with 4 cores and 1 Gbit/s caps, and an auditor with 8 cores and no cap. Six regions 20 to 90 ms apart,
0.01% loss, BBR, and 60,000-byte packets through tunnels; speeds vary between runs. Updates have 60 MB of float32, and the traffic
is `realistic`. Each system ran once, one after another. All 16 models matched the float64 computation. In seconds:

| | a4e2dce | 5310329, an early sliced round |
| --- | --- | --- |
| Arrivals over 30 s: close-to-model | 10.92, 13.22, 13.76, 10.78, 12.27 | 5.79, 5.49, 4.05 |
| Time to saved: median, maximum | 1.14, 2.29 | 1.13, 1.84 |
| Burst round | 31.44, 31.08, 29.70 | 17.94, 18.32, 18.97 |
| Time to saved: median, maximum | 1.48, 2.97 | 1.50, 1.94 |
| First round: a burst of `plain` traffic | 25.80 | 25.03 |

PyTorch's `all_reduce` over gloo averaged 60 MB in 9.06, 8.76 and 8.74 s, and a direct exchange over gloo in 1.67, 1.54 and 2.07 s.
Neither encrypts or stores anything. For a4e2dce, the test network gave 9.8 to 17.2 s and 31.9 to 34.2 s
([journal 150](150-figures-to-beat.md)).

## One command for a whole run

A run needed five commands, a copy of the seed directory to every host, and a second pass over the logs, during all of which the
machines were paid for. `rounds.py` now does everything. Host 0 founds the consortium from the roles and regions that the hosts
report, and sends each its files through the barrier, without model 0, which a host generates. A closed barrier connection stops
every host at once, so a failure costs no timeout. Founding 1,000 trainers with 40 aggregators took 45 s on a shared machine.

The comparison is now with 0.2, whose package has the benchmark's classes, so `export_release.sh` for 0.1 was deleted. `link.py`
runs a round's transfer patterns through the same barrier.
