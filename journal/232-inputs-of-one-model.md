# 232. An update is an input of one model

## Problem

[199](199-review-of-the-partitioned-round.md) found that a rollback followed by the same updates but one gives two models whose difference is the omitted update.
That is the documented response to a poisoned update, and a test asserted that the ledger took the repeated update. Tasks add a second way: two with the same model 0.

199 left it, because training again gives nearly the same update, and because a refusal locks out a deterministic trainer.

## Who repeats an update

A liar gains nothing from a perturbed copy of its own update, which it can subtract anyway. The leak needs the *correct* members to repeat theirs. So the ledger
can compare fingerprints, and each client can compare tensors for its own member.

| Earlier use of the fingerprint | The ledger |
| --- | --- |
| An input of a decision with a model, or of a model record | Refuses it in every task, for ever |
| In the current round of another task | Refuses it until that round ends |
| In a round that ended undecided or without a model; excluded from a model | Takes it on the same parent |

A retry within its round is still a duplicate, and succeeds. After a rollback, a client reads its own inputs of the abandoned models that had the restored parent.
It refuses an update whose distance from one is at most a tenth of that input's distance from the parent. It does so before it signs, so that the member can still
submit another. The tenth is a choice, not a measurement: it is meant to be far above rounding noise and below the effect of other batches. This check also covers version 1.

| Rejected | Reason |
| --- | --- |
| Aggregators exclude near copies | They would read the old round again, and a verdict could not be replayed from one round's bundle |
| A sketch of each update in the home | Copies of a home, and homes of 0.1, lack it |
| Wait until the earlier update is readable | Its loss is one reason for a rollback |

## What remains

- A deterministic trainer must change its seed, data or steps after a rollback. The refusal says so.
- Near copies in two tasks, or of an update that its sender can no longer read, pass.
- Updates from other batches are correlated, so the difference of two models is still a noisy estimate of a missing member's update. So is that of consecutive rounds.

## Two fingerprints after the upgrade

The ledger cannot connect an adapter's version 1 and version 2 fingerprints ([191](191-fingerprints-of-files.md)). Refusing the second would discard the round that the upgrade ends,
and a field in the statement would be one more that a liar omits. So `revoke` and `audit impact` read the version 1 update, compute the other fingerprint, and
follow it too. The other direction needs nothing: the earlier round has ended, and a client checks both fingerprints. A proposal must name both rounds.

## Deterministic scripts

After a rollback, a deterministic script trains its old update again, which is refused. The integrations kept that copy in the home, and a restart
submitted it again instead of training, so a round with many such members could never close. They now delete it, and a restart with another seed joins
the same round. Ending the script instead would stop one deterministic member for good, where it now misses one round.

## Changed tests

| Test | Change |
| --- | --- |
| An update that was certified on the restored model is saved again | Reversed, since it asserted the leak. Another test keeps the undecided case |
| A version 1 update that was not revoked is saved again after a rollback | Reversed, for the same reason |
| A repeated version 1 round gives the same bytes | Its clients skip their checks |
| The model is independent of machines and link rates | Two clusters, instead of a rollback |
