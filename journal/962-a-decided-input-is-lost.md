# 962. A round waited without end for a decided input

**Found by** a model that ran stress tests.

**Symptom.** Over 4 holders of a decided input failed, and the aggregators restarted. Only a rollback ended the round.

**Cause.** No exclusion could follow the decision, because a second model of the round would reveal that input.

**Fix.** From version 3, an exclusion after the decision ends the round without a model, and names the input. Its signatures cover the
decision, so earlier ones end no round. A machine signs once the holders and its peers have failed for 300 s. A machine that cannot read
the parent signs nothing, so restarted aggregators still wait for a store that is down altogether.

The updates stay saved, and their outcome is `unused`, or `excluded` for the lost one, which `round show` names.
Readers may have seen the model, so the ledger refuses them again, and the client
now looks for near copies whenever an earlier round had the same parent.

**Test.** `tests/unit/ledger/test_ended_decisions.py`, `tests/cluster/test_ended_decisions.py`, two cases of `test_exclusions.py`, and
`test_decided_round_with_a_lost_input_ends_without_a_rollback` in the simulator. Its checker accepts a late exclusion only if the input is
lost for good, 300 s have passed, and the round ends.

**Cost.** Holders that return after 300 s come too late, and every member trains again. After a round without a model, a submission has
up to three more queries for each such round.
