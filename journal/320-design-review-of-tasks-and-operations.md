# 320 Design review of tasks, audits and operations

## Problem

Tasks, plans, audit results, erasure, the monitor and the access log were written side by side: 14,300 added source
lines in 314 files. Each part had its own tests, but no design review had covered them together.

## Method

One reading of the added lines, without imports and style sheets; vulture at 60% confidence; a search for repeated runs
of 6 lines; and a search for some repeated expressions that the reading found. Nothing was timed.

Vulture listed no new dead code: its new entries are commands, framework callbacks, documented API, and methods that
benchmarks call. The 23 repeated runs were imports, field lists and short properties. Only the reading found the
items below.

## Bugs

Both lay between two features, of which each passed its own tests.

| Bug | Cause | Fix |
| --- | --- | --- |
| `model verify` refused every model of a task that pins its base model. | `save_adapter` omits `base_model_digest`, but the check compared the file with the spec's text. | The writer and the check share one encoding of the config. |
| `audit signatures` could report an own update of another task as not from this home, which suggests a stolen key. | It looked up the round's number in the signing log of `default`. | It uses the record's task, and the table shows that task. |

## Written once now

| Logic | Copies | Now |
| --- | --- | --- |
| The members and auditors of a config | 8 | `Config.organizations` |
| The last round that has opened | 3 | `State.last_opened_round` |
| The end of a range of ended rounds | 2 | `State.get_end_round` |
| The check for a finished task in `locate_blob` | 2, consecutive | One |

## Left

Repeated, but a merge would change output or add an abstraction for few users:

- `Config` and `State` each have `for_task`, `list_tasks` and `add_task` ([240](240-tasks-as-views.md)).
- What a round waits for is worded in `RoundProgress`, in the monitor's `describe_wait` and in `submission`.
- Lists of names are shortened at 16 in `RoundProgress`, and at 5 in the monitor.
- Each paged query has its own loop, because their cursors differ. `AuditsQuery` repeats `RoundRangeQuery` with a lower limit.
- The model card and the record descriptions each quote text, for Markdown and for a terminal.
- `BlobCounter`, `DiskCheck` and `ReachabilityProber` each share one background task among callers.

Work that is a product of two counts:

- A verification scans the later revocations for each update of each round, and the erasures for each round.
- The collector scans all erased blobs for each unassigned file.
- An aggregator lists a member's stored parts for each new part of model 0, of about 512 at most.

Other:

- `BlobCounter` and the monitor's `fetch_optional` discard the error. The result is "unknown", without that cause.
- `ledger/audits.py` has the rules and a validator's query, and `monitor/conditions.py` also formats names and durations.
- `runtime/dates.py` parses by hand, so that it can refuse ambiguous dates and time zones.
