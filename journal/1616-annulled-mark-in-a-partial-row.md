# 1616. After an annulment, two revocations made audits call a correct block invalid

Corrects the statement in [1565](1565-partial-row-refused-a-committed-block.md) that the other partial rows never refuse more.

**Found by** a model that reviewed the ledger's latest fixes.

**Symptom.** Rounds 1 and 2 certified one update. It was revoked in round 2, a proposal annulled that, and the member revoked it in round 1 and then in round 2. Every audit of blocks from the end
of round 1 to these records failed check 6, also that of another task's round.

**Cause.** Without history, an annulment clears only a current round's mark. The row of round 2 kept its own, so the last revocation counted as a duplicate.

**Fix.** Without history, only a mark that is final makes a revocation in an ended round a duplicate. Clearing the row instead would need the update's latest round, which a partial table may lack.
What validators accept is unchanged.

**Test.** `test_revocations_of_both_rounds_after_an_annulment_replay_without_history`.

**Cost.** An audit that starts after the genesis does not notice a repeated revocation after a round's close, which has no effect.
