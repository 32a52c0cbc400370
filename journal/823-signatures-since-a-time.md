# 823. `audit signatures` omitted records

**Found by.** A model that tested the audits.

**Symptom.** `--since` omitted what was signed between a close and its model, and timed out in a finished task. With a
task selected, everything before its creation was missing. `--first-round` skipped the rest of the opening block.

**Cause.** The list began after the block that opened a round of the selected task.

**Fix.** It begins at a ledger index, which `--since` selects as `ledger log` does. The replay that yields the keys
starts at the last opening before that block.

**Test.** `tests/cluster/test_audit_queries.py`

**Cost.** A binary search over the rounds, and the replay of up to one more round.
