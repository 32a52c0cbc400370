# Rounds that a proposal leaves unable to finish

**Problem.** A round keeps the code, caps and `min_updates` with which it opened, but removals and suspensions act at once. With 7 members
(10+4, member cap 3), removing three with `--set member_cap 4` left the open round 12 slots for 14 shards. It could take no update, and so
never close. Before the fix, `test_proposal_ends_the_round_whose_min_updates_is_out_of_reach` and
`test_smaller_code_ends_the_round_that_lost_nodes_have_halted` failed because the round number stayed the same.

| Option | Result |
| --- | --- |
| Refuse the proposal | Rejected by reasoning. A round is always open, so leaving would take two votes, and a suspension could be refused. |
| Give the open round the new config | Rejected by reasoning. Its certified updates and attestations were made under the old one. |
| End every round in which a proposal executes | Rejected by reasoning: every member would submit again after a change of one weight. |
| End the round only if it cannot finish | Chosen. It reuses the rollback's transition, which clients and audits already handle. |

The storage condition compares the round's shortage of slots with the next round's. So a smaller code also ends a round that lost nodes
have halted, and an unrelated proposal does not end it.

**Round 0** has no parent to continue from. I first meant to replace its config. But an aggregator may have attested model 0 under the old
code, and that attestation would become evidence against it. A proposal that takes slots from round 0 that it needs is refused instead.

A round that waits for members that are only absent can still finish, so it stays open; `--rollback` ends it.
