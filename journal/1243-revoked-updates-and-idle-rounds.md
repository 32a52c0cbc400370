# 1243. A revoked update ended a round without a model

Revises [829](829-closes-and-copies-that-stay-open.md). **Found by** a model that tested the trainers.

**Symptom.** With exactly `min_updates` certificates, of which one was revoked, the round closed at its deadline and had no model. Without the revoked update,
it would have waited for the late member.

**Cause.** The deadline vote counted certificates.

**Fix.** If the unrevoked updates give no model, and would with those of the missing members, a validator postpones its vote by two further deadlines. It votes
as soon as the updates suffice. The reported deadline and time left stay, because they are lower bounds.

**Tests.** The four tests of revocations in `test_deadlines.py`. `test_revocation_does_not_keep_a_round_open_for_members_that_are_down` now expects the vote
after exactly three deadlines instead of one.

**Cost.** If the missing members are down, such a round takes three deadlines, and raises `round_overdue`.

## What stays open

The wait must end, since validators cannot tell a late member from one that is down, and only the next round takes the revoker's new update. An invalid update
is known only to the aggregators, which measure it without the ledger until the close. `test_unusable_update_never_counts_toward_the_close` shows the first case.

## Five idle rounds: a second attempt

Tried: the whole deadline remains after the required updates if a missing member took part in the previous round. The expected failure and the existing
tests of deadlines then pass. But after 17 s of training, a round of 20 s lasts 37 s whenever a member stops, or keeps submitting at the new limit. So one liar could
nearly double every round. `test_member_that_stops_submitting_cannot_make_a_round_exceed_its_deadline` fails with it, and is new.

That test and the expected failure show validators the same kind of history: complete rounds of 17 s, then one with a member missing after 17 s.
One needs a vote 3 s later, and the other none for 8 s. A fix needs members to report when their training starts, which is a new feature.
