# 2720. A new user's checks of 0.4, and the demo's timeouts on 2 cores

Every check ran in a fresh clone with fresh environments, under Python 3.11.7, pinned to cores of a loaded 32-core host with 125 GB.

## The full demo collapsed on 2 cores

`make demo` at 3710c0da had model 1 within 15 s of the last update, and no model 2 after 5 minutes, when I stopped it. Its memory
had doubled to 36 GB, and about 200 of its processes were runnable. [2301](2301-the-masked-demo-in-24-gb.md) had passed once, on older code.

| Seconds after round 2 closed | What the ledger and the logs show |
| --- | --- |
| 10 to 36 | 7 aggregators are reported absent, although all are running. The decision comes among those records. |
| 48, 105 | The round is overdue twice, so each committee has 14 machines instead of 5. |
| 156 to 197 | 3 machines resign, and the tenth is reported absent. |

The timeouts of a round assume that each machine has its own cores: 0.5 s for a straggler, 2 s for a probe, 30 s for the round. Here a
standby's reads take CPU time from the machine that it replaces, so each takeover causes further ones. That is my reading of the logs and
the code; I took no profile. My memory sampler may have been the trigger, but the later runs had it too.

| Option | Assessment |
| --- | --- |
| Declare a low `link_mbit` in the demo | Not tried. It lengthens takeovers, but not the attestation timeout, and it changes how models and updates travel. |
| Derive a factor in every local cluster | Not tried. It would slow the takeovers that fault tests and benchmarks measure. |
| **The demo passes `timeout_factor` = members / cores to its aggregators** | Chosen. It slows the clock of the coordinator, the probes and the overdue reports. `serve` and `cluster start` always have 1. |

In the simulator, a round without a fault is not delayed by a factor of 20, and a takeover takes 10.1 s instead of 0.59 s.
**`bench` and `cluster start` can still collapse in this way** with 40 aggregators on a few cores.

| `make demo` on 2 cores | Seconds | From the last update to each model | Peak PSS | Peak disk |
| --- | --- | --- | --- | --- |
| Before | Stopped after 1,050 | 15.0, over 300 | 36.4 GB | 19.8 GB |
| With the factor | 1,151 | 16.1, 12.6, 17.6 | 19.3 GB | 21.2 GB |
| Again, at 63b3a9f2 | 1,062 | 12.6, 13.0, 18.2 | 19.5 GB | 21.1 GB |

`os.sysconf` reported 24 GB, and no limit was enforced. The data was on tmpfs, so `fsync` cost nothing. The samples were 8 to 15 s apart.
The disk figure includes the aggregators' unlinked spool files, 7.1 GB at the peak, which `du` omits. So the README's 22 GB and 24 GB hold.
The bundle had 39 masked inputs, none correlated with its update, and verified with the cluster stopped.

## The other checks

| Check | Cores | Result |
| --- | --- | --- |
| `make demo ARGS="--members 4"` | 2, shared | Passed in 120 s with the installation |
| `make test-quick`, 2,084 tests | 4 | Passed in 42 and 38 s in an installed clone. In a new one at bbf92b1f, pytest took 62 s, after 46 s of installation. On 2 cores it took 89 s |
| The `sh` blocks of the README's quick start, under `bash -e` | 2, shared | Passed in 152 s with the installation |
| Those of `docs/tutorial.md` | 2, shared | Passed in 164 s |
| `pip wheel`, then `fedvault demo --rounds 1` with 40 members, outside the clone and on a disk | 2 | Passed in 514 s |
| The same after `pip install git+file://...@COMMIT` | 2 | Passed in 552 s |
| The wheel's files | | Exactly the tracked files of `src/fedvault`, with the unit and compose templates. `deploy/` is only in the repository |
| URLs in `constraints.txt` and `pyproject.toml` | | None, and there is no lock file |

The CPU build of torch was installed before `pip install ".[transformers]"`, so the default CUDA build is untested.

## Fixtures

`git diff e177f8dc -- tests/compatibility/fixtures 'tests/compatibility/chains/*.xz'` shows only added files. The fixture of 0.3 equals that of
da1efbdd, which added it. Its chain came after the release, with 1c03c73e, and has not changed since.

`python -m tests.compatibility.write_fixture 0.4.0` wrote the fourth fixture, of 5 MB. The writer lacked four things that a user of 0.4
stores, and now has them: a pending update in an outbox, a node's data directory and bucket with archived shards, an investigation, and
a task with 8-bit deltas. The deltas themselves are never stored. The two new tests fail if the outbox's directory or the objects' prefix
changes. All 57 tests of `tests/compatibility` passed: each release's consortium is read, repaired, replayed and continued, and those of 0.1 to 0.3 mask a task.

## The changelog's upgrade steps

Four members and an auditor founded a consortium with e177f8dc, and ran each server by `serve`. They had one model, two updates of round 2, an
open proposal and a bundle.

| Step | Result |
| --- | --- |
| 1 | Three members upgraded. The fourth's client got an error that names both protocols, and `doctor` reported its servers as down. |
| 2 | Round 2 ended with its two old and two new updates, and the open proposal was executed. A validator of 0.3 then refused the upgraded data directory, but only with `malformed message`. |
| 3 | Only read, not run: no unit's `ExecStart` changed, and `alerts.yml` names the same metrics. |
| 4 | `doctor` found no problem, and the old bundle verified. No command, option or public name of 0.3 is gone, and of their defaults only that of `found member --base-port` differs. |
| 5 | Three inspectors joined by the manual's commands. The open round stayed in plaintext, the next two were masked, `audit watch` confirmed them, and all five replayed. |

Three texts were wrong. Ten lines about 0.4 had been pasted into the changelog's sections of 0.2 and 0.3. Step 1 omitted `monitor` and
`audit watch`. A proposal told a masked consortium that its new aggregators "read updates in plaintext".

## The last runs

| Commit | Check | Result |
| --- | --- | --- |
| 36b2ba03 | In a fresh clone: the demo with 4 members on 2 cores, `make test-quick`, the quick start, the tutorial, and a round of 40 members from a wheel and from a git URL | Passed |
| 36b2ba03 | The history checker with liars, audits and erasures: seeds 5011 and 5012 masked, and 5013 in plaintext | Passed |
| 0193b2c2 | `.ci/run` | **2 failures.** One test's setup read a model with an invalid parity shard. The other did not expect the client's noise under momentum. |
| bb6cf3ba | The suite without the extras, in 14 parts with 2 cores each, side by side. The parts took 3.8 hours in all, and no memory limit applied. | **1 failure** among 7,579 tests: servers' statuses took over 5 s, so a count of requests was incomplete. |
| 86914b13 | `.ci/run` | **1 failure.** A known issue's test ended its outage too early, and so passed. |
| a52022e9 | The 150 regression scripts | 146 passed. The other four are those of [2780](2780-a-second-reading-of-the-last-changes.md): three known issues, and confirmed deletions. |
| 894da6c6 | `.ci/run`, which I stopped after the failure | **1 failure.** A node kept a spare copy that the test expected it to delete. |
| b734fedd | `.ci/run`, which I stopped after the failure | **1 failure, not fixed.** In `test_promises_hold_in_masked_rounds_with_a_lying_member`, the liar's random traffic did not reach its required coverage in 180 s. The checks that follow that wait did not run. The test now prints its counts, because nothing showed what was missing. |

The first four failures were errors of the tests, whose corrections a second reader checked. The fifth did not recur in 60 runs, and its servers' logs were gone.
By the code, a holder that has not yet applied the blob's block refuses the parity challenge, so the copy is rightly kept. The test now waits for the holders, but that cause is unconfirmed.
The source has not changed since 86914b13.
