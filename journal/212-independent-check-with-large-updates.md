# 212. The independent check with large updates

## Problem

The round's last fixes needed a check by a model that had not written them, with new seeds and large updates. The machine's
load average was 25 to 160 on 32 cores, so the durations below are no benchmarks.

## Runs

| History checker | Seed | Seconds of faults | Result |
| --- | --- | --- | --- |
| 13 members, 2 lying, 8 MB | 9100 | 120 of 240 | `repair` and `losses` failed, and the other 13 checks passed; 21 faults, 410 updates |
| The same, members aggregate | 9101 | 240 | `losses` failed, and the other 14 passed; 52 faults, 1,076 updates |
| 10 members, 60 MB | 9102 | 45, then 30 | No verdict. Both runs recovered, with repairs of 42 s and 103 s, and lacked disk space for the final reads |
| The same, members aggregate | 9103 | 30 | The 11 exercised checks passed; 12 faults, 96 updates. An earlier start was stopped for disk space |

| Other checks, from seed 9100 | Result |
| --- | --- |
| Round simulator: 100 seeds each of `five`, `members` and `machines`; 3 of `members-60mb` | Passed |
| 3 seeds of `five-60mb` | All failed. After the fix they pass, as do those of `members-60mb` |
| Message generator, 2 cycles | Passed |

Only the 60 MB history runs and those six repeated seeds include the fix below.

## Fixed: an aggregator's reads exceeded their limit

Seed 9100, which has no fault, printed `member-02-aggregator-0 reads 140259960 bytes at once`. Since
[journal 192](192-faults-of-the-partitioned-round.md), a read older than 5 s did not count toward the limit of 128 MB. Without the
assertion, the three seeds reached 585, 678 and 1,110 MB of started reads with one priority. Their buffers were not measured. The test suite
runs no `-60mb` setting. A scenario with 8 members and slow links did not reproduce the failure, but
`test_stalled_reads_do_not_accumulate` printed `assert 5 == 2`.

| Option | Result |
| --- | --- |
| Exempt old reads in the check too | Rejected: it weakens the check |
| Count every read in full | Rejected: one large update with silent holders would block all others |
| The old reads of one update count as at most half the limit | Chosen. No existing test changed. The longest round of the three seeds went from 39.2 s to 39.8 s |

The fix costs time when many updates stall. In a script around `InputTable`, with 40 updates of 60 MB whose reads take 0.1 s or fail after 20 s:

| Stalling updates | Seconds until all can be excluded, before | After |
| --- | --- | --- |
| 1 or 3 | 60 | 60 |
| 13 | 79 | 149 |

## Open: restoration is slow while rounds never stop

In seed 9100, the validators declared a wiped and a rolled-back node lost, 122 s and 81 s after their restarts. Both still lacked
challenged shards. The scrub of one then exited with status 1, because a lost node repairs nothing, and that failed `repair`.

A node requests 3 shards at a time, and at the share of 8% a repairer needs 20 s for an 8 MB blob. The node also changes its repairer,
so by my reading none waits the 40 s after which repair runs at full speed. The wiped node restored about 16 shards in 100 s, 7 of them
within 2 s, while the validators had no quorum. No run without pacing confirmed this cause.

The manual permits the declaration, and the default `lost_after_seconds` is 1,800 instead of the checker's 39. The check forbids it.

| Option, not built | Objection |
| --- | --- |
| One request to each repairer at once | About 3 times faster, which is still too slow for the check |
| Restore a challenged shard first, without pacing | A large empty node would never be declared lost, although that repairs it much sooner |
| No pacing of restoration | Nobody can verify a damage report, so one member could delay every round |

## Open: `losses` ignores the checker's last kills

The checker kills storage nodes before the final reads, and records no fault for them. With 8 MB updates, those reads outlast
`lost_after_seconds`. That explains both violations of seed 9101, and the third of seed 9100: the declarations followed the kills by 40 to 50 s.
Recording the kill is not enough. The check takes a node's longest outage in the whole run, so it would then accept an earlier wrong declaration.

## Second reading of the changed tests

| Change | Verdict |
| --- | --- |
| The order of uploads | As strict. It asserts the whole order, and fails if 0 or 3 nearest holders go first |
| The planted `two_measurements_suffice` | The expected message is the same. Of 20 new seeds, all give it, against 5 with the old mutation. The new one also ignores standbys, which alone gives `no progress` |
| The full store | Stricter: every blob must be repaired |
| The concurrent redundancy scan | The same blobs, reads, verification and timeouts |
| The pacer's shares | Weaker: it read the bursts from the product, and passed with an audit burst of 400 s. It now has literal values, and fails with that burst |
| The liar sends no front-runners during the wait for coverage | The same assertions, with a lighter workload in that wait |
| The liar's run has the product's share of repair; the benchmark's test has one more case | Stricter |
| `attest_wrong_model` wraps `compute_slice` | The same bit, before the slice is hashed and encoded |
