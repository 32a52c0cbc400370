# 960. A reader submitted another member's update as its own

Revises [829](829-closes-and-copies-that-stay-open.md). **Found by** a model that reviewed the round.

**Symptom.** The ledger certified a member's used or revoked update under the name of a reader, in any round.

**Cause.** It tracked fingerprints for each member.

**Fix.** From version 3, a task refuses any member's update that was an input of one of its models, or that it had certified
before the round's parent existed. Neither can be new training from that parent, so a liar that certifies a fingerprint first
gets no new update refused. Validators also refuse the reservation, so the member can still submit another.

**Test.** `tests/unit/ledger/test_copies.py`, and `test_exact_copy_of_another_members_update_is_refused_and_a_changed_one_is_saved`.

**Cost.** One table row for each update, outside the digests. An update of an earlier ledger version has one only once it is revoked.

## What stays open

A copy passes in another task, and on the same parent if the original was no input, as in the round of its revocation.

The commit "Refuse a fingerprint that another member has revoked" tried the second case, and the next commit reverts it. The
expected failure then passes, and `test_earlier_certificate_of_the_copier_does_not_exclude_the_author` fails. Holders, validators
and aggregators learn a fingerprint during the upload, and aggregators the bytes. So "A submits and revokes, then B copies" and
"B copies first and revokes, then A submits" are the same records with the names swapped. A rule that refuses the copy in the first
refuses the original in the second, and lets each liar keep one correct member out of every round.

A commitment on the ledger before each upload would tell them apart, but gain nothing against a liar: a copy with one changed bit has
another fingerprint, and the last test above shows that it is saved. It is an ordinary poisoned update, signed by the copier, which
clipping bounds and a rollback removes.
