# A flipped bit in a key of the ledger database

## Problem

Each row has a checksum, but only returned rows were checked. A damaged key made its row, or other rows whose binary search
it misdirected, look absent. The conflict and replay rules take that as "no earlier update". 7 of the 8 cases in
`tests/unit/consensus/test_damaged_keys.py` failed.

## Options

| Option | Drawback |
| --- | --- |
| A background scan | Wrong answers until it arrives, and another timer. Not built. |
| A second copy of every key | A format change, and twice the writes. Not built. |
| **Verify the rows on both sides of a miss** | Two more queries for each miss, and three for each new row. Not timed. |

A search that a damaged key sends the wrong way meets only keys that send it back toward that key, so it ends next to it.
A misdirected insertion could put an intact row between the two, so writes make the same check. Scans check both ends.
Blocks must have consecutive heights, and the block's own header must confirm the unchecked column `first_index`.

## Wrong guess

I first read the next row with `key > ?`. SQLite's search for that can take another path than the one for `key >= ?`, and
the scan test found an empty result with no error. The check now repeats the scan's own comparison.
