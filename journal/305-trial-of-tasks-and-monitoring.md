# A trial of tasks, audits and monitoring, and a second reading of the tests

A reader who had written none of the code used the commands and the Python API from the manual alone, on a cluster of 5 members with
2 kB adapters. The calls with correct arguments worked. The faults were in what follows an ordinary mistake.

## Faults

| Step | Result | Change |
| --- | --- | --- |
| `submit --task` with an unknown or finished task | A thread's traceback before the right result. The thread sized its buffers from a task that the cached head lacked | The command opens the task first. That needs no request if the cached head has it |
| `model get --task b`, then `submit` without `--task` | "Check the rank and the base model", or "train on the latest model" | With several tasks, both errors name the selected one |
| A non-participant reads a model | "it lacks generation 1 of their key" | "it is not a participant" |
| `model get --at 2020-01-01` | Model 0, years before the founding | A warning. The ledger has no time for model 0, so a refusal would also cover every true date before the first close |
| `model tag --json` | The fingerprint in Base64, and a new task's spec only compressed | Hex, and the `descriptions` that approvers read |
| `ledger log --task`, `audit disputes --task` | No such option | Filters. They ignore `FEDVAULT_TASK`, so that a variable hides nothing from an auditor |
| Validators answer probes and confirm no head | "no quorum: 4 validators are ready, expected 3" | Its own message and fix |

Rejected: refusing `--parent` when its model card names another task. A task's model 0 is often another task's saved model, and that
directory is then a correct parent. So two tasks with the same model 0 still take each other's first update if `--task` is forgotten.

## The demo with aggregator workers

`fedvault demo` with 40 members, bound to 2 cores of a loaded host. The peak is the sum of PSS, sampled about every 4 s. One run each,
with no enforced limit.

| Memory that `os.sysconf` reports | Aggregators | Storage nodes | Peak | The demo's estimate | Duration |
| --- | --- | --- | --- | --- | --- |
| 134 GB | 14.4 GB | 10.1 GB | 26.1 GB | 26.5 GB | 525 s |
| 24 GB | 8.6 GB | 10.0 GB | 20.2 GB | 20.5 GB | 583 s |

The first run seemed to exceed a 24 GB host, but its aggregators had only used the larger limit. On 2 cores each aggregator has one
worker, and the peak is that of [213](213-restoration-and-memory.md). The estimate stays.

On the idle cluster of the first run, `doctor` took 2.4 s, 13 other commands 0.6 to 1.4 s, and `audit watch --once` 13 s for a round, with 2 workers.

| Share of one core, over 30 s | The monitor (46 MB) | 40 validators | 160 storage nodes |
| --- | --- | --- | --- |
| No monitor | | 44% | 15% |
| No request to it | 0.2% | 45% | 16% |
| The page and `/metrics` every 5 s | 1.6% | 44% | 26% |

The last row ran while another demo started on other cores.

## Changed tests

| Change | Judgment |
| --- | --- |
| The rewritten monitoring test | It had lost the gauges `ledger_quorum`, `server_up` and `server_ready`, two healthy probes and two of `doctor`'s messages. Restored, but `doctor` now compares key files only with a quorum |
| Polls of `storage status` accept any exit status | As strict: the status was always 0, and an error lacks the polled field |
| A long silence is declared lost after a proposal lowers the threshold | As strict. It also shows that probes of the restarted node failed |
| The liar's generator caches its slots | As strict: it has the same candidates. Its runs now use the product's shares |
| An input of an abandoned model is refused, and no longer saved again | Reversed with the rule ([232](232-inputs-of-one-model.md)) |
| The test of the restorations' timer is removed with the timer | Open: the history run that led to the timer was not repeated ([230](230-pacing-by-bytes.md)) |

Three new tests could fail by chance. In one, the third update completed the required weight, so the fourth had 2 s to arrive. Two
depended on the order within their module, which work stealing can change. A run of 12 new modules in reverse order found no further one.
