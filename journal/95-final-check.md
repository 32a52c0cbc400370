# Every promise checked again on the final code

Each run was made once, from a frozen copy, with a seed that no earlier run had used. **No check failed**, so nothing
was fixed or repeated. Updates had 33 KB. Runs A to C shared a 32-core machine with other work, under `nice`.

## History runs

```sh
# A
python -m tests.history run DIR --members 40 --seconds 1800 --phase-seconds 360 --deadline-seconds 8 --seed 9401
# B
python -m tests.history run DIR --members 40 --seconds 480 --phase-seconds 120 --seed 9404
# C
FEDVAULT_ALL_AGGREGATORS_ACTIVE=1 FEDVAULT_VOTES_THROUGH_LEADER=1 \
    python -m tests.history run DIR --members 7 --seconds 150 --phase-seconds 50 --mean-gap-seconds 1 --seed 9403
```

| Run | Commit | Time with faults | Faults | Updates | Models | Revocations | Evidence | Longest wait for repair |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A | 2cc9410 | 30 min | 404 | 8,987 | 231 | 334 | 132 | 11.8 s |
| B | a81b5d4 | 8 min | 111 | 4,661 | 120 | 166 | 68 | 3.2 s |
| C | 142e3bc | 2.5 min | 77 | 477 | 60 | 96 | 71 | 9.5 s |
| D, on 40 machines | 74c3166 | 7.5 min | 26 | 3,677 | 97 | 152 | 80 | 2.0 s |

No run excluded an update as `unreadable`.

**A is milder than the run of journal 71.** That one had phases of 180 s and a deadline of 4 s, and took 36 minutes for
24 of faults. A had 43 minutes in all, so before it started we chose 360 s and 8 s. The faults per minute and every limit
are the same. But disk damage has a budget per phase, so A had 5 budgets instead of 10, and most repair happened within
a phase. The caution was probably unnecessary: recovery took 2 minutes in all. Whether the earlier options now stay
under the 240 s repair limit for 30 minutes is not known. B has the 4 s deadline and shorter phases.

**A used the checker from before journal 94.** Its two new rules were applied separately: the only exclusions were
`non_finite` and `out_of_range`, and no call without an end had run for more than 8.1 s when its client was killed. No
call outlasted its timeout by more than 0.5 s.

**The workload had a gap.** After 24 minutes, A had not lost a single node for good, which is the subject of promise 7.
That fault needs a phase's whole storage budget, so any earlier disk fault in the phase prevents it. A then drew it once,
with 8 nodes. Since a81b5d4, every second phase begins with it. B lost 8 nodes of one region and then 8 of another.

**Later changes.** A predates 11 commits to `src/`. Among them are the hedging of the last transfers (f58122e), the
comparison of a signer's upload (864c037) and the retry of a degraded blob (c1a5088). B covers all 11, and D all but
01c26b1, which concerns audit workers.

## Separate machines (D)

The method is that of journal 72: 40 machines of one core, 6 regions, a deadline of 4 s, and seed 9402 for the load and
the choice of machines. `await-recovery` followed the faults. The final read ran with all 24 storage nodes of one region
stopped, and returned every blob. The check allowed a clock skew of 0.1 s.

| Fault | Effect |
| --- | --- |
| Power loss of one member, 19 times | No round's first `saved` was more than 5.5 s after the previous round's |
| Power loss of all, 3 times | No `saved` for 11.1, 10.2 and 9.9 s, of which 3 s preceded the restart |
| Power loss of a region for 20 s | As for one member |
| A region cut off for 35 s | The slowest rounds took 11.5, 7.7 and 7.3 s |
| A region's outgoing packets dropped for 20 s | The slowest rounds took 8.4, 6.8 and 6.7 s |
| A split of 21 against 19 for 30 s | Nothing saved; the first `saved` came 1 s after the split ended |

A silent region still costs more than a dead one. The limits in journal 72 apply here too.

## Simulator

At 74c3166, with each range divided among 6 machines of 8 cores. `consensus`, `ledger`, `formats` and the simulator are
the same at a81b5d4. The last column is simulated time from the end of the faults to the next commit.

```sh
python -m tests.simulation 1000000:1100000 --validators 4    # and 7
python -m tests.simulation 1000000:1001000 --validators 40
```

| Validators | Seeds | Failed | Blocks | Epoch changes | Restarts | Longest recovery |
| --- | --- | --- | --- | --- | --- | --- |
| 4 | 100,000 | 0 | 1,501,912 | 30,111 | 202,614 | 6.75 s |
| 7 | 100,000 | 0 | 1,643,074 | 33,763 | 323,707 | 5.05 s |
| 40 | 1,000 | 0 | 31,790 | 304 | 15,629 | 4.95 s |
