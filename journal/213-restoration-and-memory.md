# Slow restorations, and the demo's memory

## Restoration under continuous rounds

[212](212-independent-check-with-large-updates.md) found that honest nodes were declared lost while they waited for their shards. The pacer's credit
assumes that one node does the waiting. A damaged node changes its repairer, and each repairer regains its credit in between.

Restoration is now its own class, with the same 8%. It runs at full speed for the last 10 s of every 40 s of continuous round traffic. Every node sees
that traffic in the ledger, so the periods coincide. [195](195-shares-for-background-work.md) had removed this period for all repair, because it can
cover the close of a round. That cost returns for restorations only, also for false damage reports, and I did not time it.

| Seed 9100, 13 members, 2 lying, 8 MB | Seconds of faults | Result |
| --- | --- | --- |
| Before | 120, then stopped | `repair` and `losses` failed |
| With 6e17736 | 240 | All 15 checks passed, unchanged: 47 faults, 1,503 updates. Repairs took 77 and 125 s |

A seed does not fix the timing, so this is one run, and no proof. The disk was also full for a moment during its final reads.

**The check `losses` changed afterwards.** It now counts the checker's last kills as outages, but only for declarations at a later ledger index that were read at least
`lost_after_seconds` after the kill. Two corruptions show that it fails otherwise. Seed 9101, which failed only for this reason, was not run again.
Seed 9102 (10 members, 60 MB, 30 s of faults), which had lacked disk space, passed its 12 exercised checks.

## The demo needed more than 24 GB

| `fedvault demo` on 2 cores; sum of sampled PSS, GB | Aggregators | Storage nodes | All |
| --- | --- | --- | --- |
| Each aggregator may keep 2.5 GB; stopped in round 3 by a full disk | 14.7 | 8.4 | 24.7 |
| They divide a quarter of the host (e979bc1); passed in 511 s | 9.5 | 9.5 | 20.5 |

The second run had `os.sysconf` report 24 GB, and no enforced limit. I had expected 3/5 of a round in each aggregator. Their sizes show that all five held all of it,
probably because standbys find the active machines late on so slow a host. The demo's own check still assumes 3/5 and 35 MB for a server, so it accepts a host of
about 16 GB that is too small.

Rejected: a smaller fraction for every host, which sends a dedicated 16 GB machine to its disk; and a test of the available memory, which does not see what the process has freed and kept.

## Two rare test failures

| Test | Cause | Change |
| --- | --- | --- |
| A killed audit worker gave `OSError: handle is closed` | `ProcessPoolExecutor.submit` was starting another worker at that moment | The command reports it as a lost worker, which has its own test. |
| The run with governance changes gave `the conflict left no evidence` | By reading only: the member rotated its submit key between its two updates, and a certificate under a replaced key yields no evidence | That test accepts it for this member, for calls that end after the rotation starts, in rounds up to the rotation's |

A second reader rejected one change: I had also made the old audit test wait until both workers had started, which avoids the race. The wait is removed.
It accepted the others, with these gaps:

- The exemption for a replaced key can also cover a conflict under the new key, just after the rotation.
- `losses` measures the last outage until the readback, so it can miss an early declaration after the last kills.
- Only the history run shows that the rebuilder uses the new class.
- A failed first fork of the audit workers is still a plain `OSError`.
