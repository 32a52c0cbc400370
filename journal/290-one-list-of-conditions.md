# One list of conditions

## The problem
Release 0.1 had four sets of checks: PromQL rules over raw gauges, `doctor`, `/readyz` and the page. Tried as an operator would, they
disagreed, and most stayed green:

| Situation | What 0.1 said |
| --- | --- |
| 67 of 76 blobs unreadable, `submit` fails | No alert; `/readyz` 200; `storage status` exit 0 with "Repair: nothing to do" |
| Four nodes of a member cannot create files | `doctor` ok, no log line; the nodes stored 0 shards |
| A copy of the home rotates `admin` and `submit` | No metric; `doctor` advises copying the thief's key file |
| The member is suspended | Six false critical alerts, and "Start `fedvault serve validator`" |
| Own nodes declared lost, but running | `doctor` exit 0; the alert compared with an hour ago, so it ended by itself |

## Where a condition is decided
| Option | Result |
| --- | --- |
| More gauges, and more PromQL | `doctor` and the page need the same thresholds again in Python. That is how they came to disagree. |
| `doctor` queries Prometheus | A member without Prometheus has no diagnosis. |
| **Detectors over one observation; the rules only select `fedvault_problem` and add a delay** | Chosen. An operator can no longer tune a threshold in the rule, but the raw gauges remain for own rules. |

A detector is a pure function of an `Observation`. One that needs a missing value raises, and its conditions become *unknown*: no
sample, a line in `doctor`, exit status 4, `/readyz` 503, and an alert after 15 minutes. A refused home knows one thing, the cause of
the refusal, so it has one alert instead of six.

The alert tests feed promtool the real metrics text of each situation, not series that were written for the test. So a renamed label
fails them. Each also asserts that no unrelated alert fires.

## Events: acknowledgement instead of a window
A key change is an event, and `doctor` has no memory.

| Option | Why not |
| --- | --- |
| `increase(...[1h])`, as in 0.1 | Ends by itself, misses what happens while the monitor is down, and `doctor` cannot see it. |
| Scan the last day's blocks | About 7,000 records a day at 40 members, and millions during a repair. The ledger's time stands still while every task is paused, so the window would never end. |
| **Compare the config with the last acknowledged one** | One cached `GetConfig`. It costs the operator one command for each review. |

A comparison misses a change that was reverted. The config keeps traces that close most of this gap: an admin key's `sequence`,
removed auditors, and former readers. Not found: a key that a *proposal* replaced and restored, a reverted key change together with
another change of that member, and a former reader of a task other than `default` that reads it again and leaves again.

## One liar
| Source | Attack | Answer |
| --- | --- | --- |
| The count of degraded blobs | 0.1 asked any one validator, which could answer 0 | The member's own validator; without one, the medians of 2f + 1 |
| The round's deadline, the clocks | A NaN breaks a sort, and so a median | NaN counts as infinity, and under 2f + 1 values are unknown |
| Whether others reach a server | A validator claims to | Up to 5 are asked; half of at least 2 answers suffice |
| The list of damaged shards | A node claimed a count of 0 with 20,000 names, and displaced honest lists | Sorted by the larger of both |
| The interval between counts | 0.1 derived it from the measured duration, which a stalling node stretches | Derived from the blob count |
| A flapping node | If a changed node made the last count unknown, each flap would restart an alert's delay | The last count stands until the next |
| A validator that answers probes but does not vote | `quorum_at_risk` stays silent | The own validator's count of down peers also counts |

A member can still hide the faults of its own servers, and a lying auditor can raise a dispute. Both name the liar's own part.

## Reachability
Storage nodes already probe each other, but each picks one random node a minute, and nobody probes aggregators or validators. A new
request lets a validator probe the caller's servers, on new connections, at most once a second for each organization. Asking all
validators would be 40 x 40 x 5 = 8,000 handshakes for each scrape interval; asking five is 1,000 (computed). A request waits for the
next probe: the first version answered from a cache, which calls a server unreachable just after it has started.

## Disks
| Option | Why not |
| --- | --- |
| Count failed uploads | Silent while no round runs, and it stays on after the repair until the next upload. |
| A periodic test write in every server | `fsync` calls that nobody reads, also in benchmarks. |
| **A test write when a status request asks for it, at most every 2 s** | Chosen. |

A 4 KiB test passes under a file size limit or a nearly full quota. So a node remembers the size of its last failed write, and tests
with that size through the real write path until it succeeds. The directory's inode and owner file show a disk that was unmounted or
replaced under a running server. A node that *starts* on an empty mount point looks like one with a new disk, and shows as `shards_damaged`.

## Wrong guesses
- The first refusal text named the cause for the key that was tried last. After a rotation that is the oldest key, so a suspended
  member was told that its key was replaced. The pool now keeps the first refusal too.
- A test killed 5 of 8 nodes and expected unreadable blobs. With 2+4 shards a blob is then unreadable with probability 3/28.
