# 829. Three issues that stay open

Reviews by models found them, and a model that tested the trainers reproduced the first two. Each keeps its expected
failure in `tests/known_issues`.

## A revoked update counts toward the close

Tried: no cutoff while the unrevoked updates are too few and the missing members could make up for them. The expected
failure then passes. But with one of four members down and one honest revocation, the round never closes, although
`min_updates` members have submitted, which breaks promise 5. Validators cannot tell that member from one that is late,
and the revoker cannot submit again in the round. A longer bounded wait only moves the limit. A member that meets the
deadline is never dropped, and the next round takes the same updates.
`test_revocation_does_not_keep_a_round_open_for_members_that_are_down` now guards that side; no unit test of the close did.

## Five idle rounds make the idle time the usual duration

Tried: count the whole deadline from the arrival of the required updates. The expected failure then passes, and 7 cases
of `test_time_left_once_the_round_has_its_required_updates` fail. Validators see the same certificates at the same times
after 17 s of idle time as after 17 s of training. In the second case, the round must close at its deadline, and this
change would make every round with a missing member last the training time longer ([250](250-idle-rounds.md)).

## A reader submits another member's revoked update

Not tried in code. The ledger could refuse a fingerprint that another member has revoked. But aggregators learn a
fingerprint before its certificate, and the ledger cannot check that a sender has the bytes, so one liar could block any
update by certifying and revoking that fingerprint first. A copy with one changed bit would still pass.
