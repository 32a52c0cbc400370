# 347 Design review before release 0.2

## Problem

[320](320-design-review-of-tasks-and-operations.md) left a list of repeated logic, scans and files with two jobs. The
release also must contain no version 1 code but what reads and checks stored data.

## Method

A search for every mention of version 1, with a reading of `formats/v1.py` and `ledger/v1/`; vulture over the source,
benchmarks and tests; a search for repeated runs of 6 lines; and a list of all comments and of the first lines of 504
class docstrings in the source, which was read whole.

## Results

Version 1 code decodes, executes or verifies stored data, upgrades the ledger, or waits for that upgrade. None runs a
round. Vulture found one dead attribute, in a test; its other entries are callbacks and methods that are called by name.
Of 72 repeated runs, 58 agree only in shape. The identical ones in the source are imports, signatures and two properties.

| Item | Change |
| --- | --- |
| A verification scanned all revocations for each update, and all erasures for each round. It also sorted the input set for each update. | Two indexes, and one set for each round |
| The collector scanned all erased blobs for each file. | A set of their shard roots |
| `ledger/audits.py` had a validator's query, which repeated the scan for evaluations. | One function in `round_pages.py` |
| `monitor/conditions.py` formatted text, and `RoundProgress` shortened its own list. | `runtime/text.py` |
| `client/submission.py` also revoked, and `client/storage_admin.py` also computed the store's health. | `revocation.py` and `storage_status.py` |
| About 30 docstrings of effects, jobs and errors began with an instruction or a cause. About 60 comments began with a pronoun or a fragment. | They name their subject. |

None of these changes was timed.

## Left

- `BlobCounter`, `DiskCheck` and `ReachabilityProber` share two lines. They differ in when work is due, in whether a
  caller may get an old result, and in who cancels.
- `Config` and `State` select tasks with different fields and caches, and the paged queries have different cursors.
- The three wordings of a round's wait have different inputs: only the monitor knows the deadline.
- `AuditsQuery` repeats one field, because its limit is part of that field's type.
- The listing of a member's parts of model 0 is bounded by 532. A counter would be a second record of what is on disk.
- `formats/config.py` has 550 lines, but one job.
