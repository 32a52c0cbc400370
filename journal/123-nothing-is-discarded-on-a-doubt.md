# Only bytes that were read and found wrong are discarded

## Problem

Two of four validators started while `votes.log` had mode 0. Both renamed the intact log to `votes.discarded`, and after the
mode was corrected, `submit` timed out: more than f logs were lost. `VoteLog.load` turned every `OSError` into corruption.

## Review of everything that deletes or replaces

`tests/unit/test_unreadable_files.py` has the cases; 8 of its 9 failed under 0.1.

| File | Condition | 0.1 | Now |
| --- | --- | --- | --- |
| Vote log | EACCES, EMFILE, EIO | Discarded | Exit 2 |
| | Valid checksums, unknown entry type | Discarded | Exit 2: a later release wrote it |
| | A second discard | Replaced the first copy | Numbered |
| Ledger database | EACCES, EMFILE | A raw `sqlite3.OperationalError` | Exit 2 |
| | Locked | Exit 74, for which the docs advise a reboot | Exit 2 |
| | A second discard | Replaced the first copy | Numbered; the fourth in one process is exit 74 |
| Assignments | Unknown version | Deleted | Exit 2 |
| | Locked or inaccessible | Exit 2 | The same |
| Shard | Of another consortium | Trash | Kept |
| | EIO, or an unknown version | Replaced by a verified rebuild | The same: the new bytes match the shard root |
| Trash | A day old, or the space is needed | Deleted | The same; journal 124 limits what gets there |

The rows for EIO and those marked "the same" come from reading the code.

## Rejected: discarding the vote log on EIO

It would let a validator with a bad sector recover without an operator. But a loose cable or a network volume gives EIO too,
possibly at many validators at once, and more than f lost logs halt the ledger. One stopped validator costs nothing.
