# 1245. One open bug without a row, and two reports of correct behavior

**Found by** a model that compared the journal with the README. No product code changed.

## A modified client repeats its update of release 0.1

This is a bug, and now has a row and `test_ledger_refuses_a_members_revoked_update_of_release_0_1`. No fix was tried in code. The two fingerprints are hashes of the
plaintext, which no validator sees. A version 1 fingerprint in the statement would be the liar's claim, and aggregators hash only their own slices, while that fingerprint covers
the whole payload. Such a check would also stop nobody: the same client can change one bit ([960](960-copies-of-another-members-update.md)).

## The ledger accepts an admission whose quorum needs a newcomer

No ledger rule can prevent the halt of [1030](1030-newcomers-without-a-vote-log.md). Four validators that admit a fifth need 4 of 5, and the founder can fail one block after any check.
A rule that leaves a quorum of the earlier validators after one failure would need 4 of 3, so no consortium of 4 could grow. A rule without that margin is what the commands
already check, in the home of each correct approver.

The halt needs two faults with f = 1: the founder, and a newcomer that is down or has no vote log. A newcomer without a log cannot be told from one that has voted and lost its disk.
The halt ends when the founder returns, when the newcomer starts with its first log, or with `validator recover --absent`. The new
`test_admission_needs_no_return_of_a_founder_that_fails_after_the_check` runs the last two, and no block is lost.

## A refused home that reaches at most f validators reports `no_quorum`

It gets at most f refusals, and silence from the other addresses. A home with valid keys gets the same when f liars refuse it and the others are down, and then `no_quorum` is the
alert that must fire. Any other report would let one liar hide an outage from every monitor. The statement is also true: this home reaches no quorum, and the finding advises a bootstrap address.
`test_refusals_of_faulty_validators_do_not_hide_the_loss_of_the_quorum` pins both sides of the limit.
