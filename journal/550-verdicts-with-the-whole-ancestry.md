# A verdict has all that the verifier knows

Revises [134](134-retractions-in-exports.md), [270](270-continuous-audit.md) and [271](271-erasure.md).

A review of release 0.2 had four failing tests of one kind: the verifier had a fact, and the verdict ignored it.

| Case | Release 0.2 | Now |
| --- | --- | --- |
| Model 1 is disputed, and the bundle has round 3 | "All checks passed." | The dispute, from the anchor's state |
| The exporter of an upgraded consortium deletes `retractions` | It passes as an export of 0.1 | Check 13 fails |
| The watch reads an update that was excluded as unreadable, one round late | `confirmed` | `incomplete` |
| An input is erased, and the bundle has the others | They give the erased update, to a relative error of 9e-6 | No input of that model |

## Revocations before the first round

A bundle had the chain of revocations only back to its opening, so an update that was revoked in round 2 was invisible in a bundle of round 3. It
now has the whole chain. But an entry does not say whether its update was an input: most revocations precede the close, and harm no model.

| Option | Result |
| --- | --- |
| Report every revocation in an ancestor's round | One corrected submission marks every later model. |
| Put the fact into the entry | Version 2 entries lack it, and a replay from an opening cannot derive it for the state's digest. |
| Require each such round's model record | One member who revokes every update makes every bundle exceed its 64 MiB. |
| **Optional model records, at most 256, which can only clear or confirm** | Without a record, the report says "may contain". An omission gains nothing. |

A record without a model clears only a revocation that precedes it, because the same update may have been an input of the next round. The link from a
task's model 0 to the model that it copies is two more records. No proof shows that such a link is absent, so an exporter can omit that one.

The cost is that every bundle, and not only an old one, now has the whole chain. The limit of 64 MiB then holds about 190,000 entries with the longest reason (calculated).

## The anchor's version

The first idea was to require retractions if any block of the export has version 2. That still lets a bundle of version 1 rounds hide a later
rollback behind a current anchor. A header has no version, but only an upgrade ends an epoch and keeps the validator keys, and every export has all epoch
proofs. So the verifier counts those, and old formats are valid exactly at old anchors. Their reports say what is unknown.

## Without a quorum

Refusing would prevent the last export of a consortium that has lost its quorum for good. So the export continues, and sets `is_unconfirmed` in the
file. At first, both new fields were left out only together. The test that changes a bit in every byte then found one that turned false into true without a failed
check. Each trailing field is now left out by itself.

## Exclusions

Always disputing a readable exclusion would accuse correct aggregators whenever holders return, and a first watch would do so for all history.
Never disputing it would lose the alert. So only the late case changed. `model tag --require-audit` refuses such a round, and accepts the next.

## Erasures

The withheld inputs follow from the chain, so erasures that 0.2 executed are covered. They match by member and fingerprint, because a round without a
model can have a second certificate of the same bytes. Excluded updates stay in the bundle: they are not in the mean, and a false exclusion must still fail.
