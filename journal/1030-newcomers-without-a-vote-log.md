# 1030. A newcomer without a vote log halted the ledger

**Found by** two models, which tested the core and the operator's tools.

**Symptom.** After founders had rotated their validator keys or moved, a newcomer with a read-only home got no
`votes.log`. If the new quorum needed it, its admission halted the ledger.

**Cause.** The log of [712](712-homes-without-the-marker-or-a-cache.md) needed refusals from a quorum of the genesis's
keys and addresses. The check of the proposal counted the newcomer without asking it.

**Fix.** The check counts only current validators that report `ready`, so the ledger never depends on a newcomer's first
log. The log from refusals is deleted: together with `unused-validator-key` in another copy of the home, it could also
give one key two empty logs. A start with a recovery order creates no first log, which had cancelled that order.

**Tests.** `test_admission_whose_quorum_needs_a_new_or_returning_validator_is_refused`,
`test_start_with_a_recovery_order_creates_no_first_vote_log`,
`test_newcomer_with_only_its_key_gets_its_vote_log_from_a_quorum`. They replace the two tests in which a newcomer
completed the quorum, and the expected failure, since the commands now refuse those proposals.

**Cost and limits.** A consortium grows in steps, at most from 4 to 5, 7, 10 and 14 validators. The check is in the
client. Until it votes, a newcomer without a first log is one of the f faults, like a validator that has lost its disk.
