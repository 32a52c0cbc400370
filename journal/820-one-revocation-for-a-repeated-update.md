# 820. One revocation for an update that two rounds certified

**Found by.** Models that tested the history, the audits and the client.

**Symptom.** `revoke --round 1` of an update that model 2 used left it unmarked in `round show 2` and on the status
page. An annulment that named round 1 cleared it in audits only, and a second `revoke --round 2` then had no effect.

**Cause.** Audits read the chain of revocations by member and fingerprint. Everything else read a round's row, which
only a record naming that round changes.

**Fix.** `find_revoked_index` serves audits and `get_round`, so the histories of release 0.2 read correctly too. In
ledger version 3, an annulment checks the update's latest certificate, protects every round from a replayed revocation,
and lets the member revoke again through any round. Marking every row instead would have scanned all rounds since the
parent, and repaired no earlier history.

**Test.** `tests/unit/audit/test_repeated_updates.py`

**Cost.** A read of an ended round fetches the revocations since its first update, if there are any.
