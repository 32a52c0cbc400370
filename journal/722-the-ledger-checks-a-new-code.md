# Two proposals left less redundancy than either stated

**Found by** a model that tested governance in release 0.2. Reviews had noted that a proposer could omit the line.

**Symptom.** One proposal raised `member_cap`, and another chose 6+2. Each `RISK` line said that blobs survive the loss of one member. Both were executed,
and one member's loss then destroyed saved updates.

**Cause.** Only `propose` computed the risk of a new code. The execution compared the codes of stored blobs alone.

**Fix.** From version 3, `list_added_risks` has the new code, for the ledger and the client alike. A stated redundancy of the new code must also be true
when it is no lower than the old code's.

**Test.** `tests/unit/ledger/test_draft_guards.py`.

**Cost.** A proposal from an earlier release that lacks the line fails, and must be made again.
