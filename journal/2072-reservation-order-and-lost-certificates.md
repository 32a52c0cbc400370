# 2072. The home reserves first, and remembers each masked request

Revises [2070](2070-one-outbox-file.md) and [2071](2071-the-steps-of-a-submission.md).

## The order of the reservations

The home and the validators reserved at once, to save one sync. So the validators could hold an update that the home had not recorded.

- With a full disk, the call then deleted the outbox file, and the member was locked out of the round.
- In a power-loss history, two calls of one home raced. One lost the home's reservation and won the validators'. A third call with the
  winner's adapter got `conflict` from the validators, and the winner, which skipped the checks, was then certified.

A flag in the failing call would not reach the next process, and would not fix the race. So the home now reserves first. Without that file,
no validator has a reservation from this home, and only then does a reversible error delete the outbox file. A failed sync of the outbox
and a damaged reservation deleted it too, and now follow the same rule.

## Certificates that a recovery has lost

After `validator recover`, the ledger knew nothing of a released sum, so homes repeated its adapters. Two models then gave another member's update.

| Evidence that an adapter may be in a lost sum | Flaw |
| --- | --- |
| The home has seen its certificate | A call can be killed after the commit. |
| The home's reservation | The runbook deletes it. An update that is late for the validators' reservation has one too. |
| A round that a recovery has ended | A deadline can end the round first, and lost rounds' numbers are reused. |
| **A line in the adapter's privacy record, between the reservation and the signature** | It also refuses an update that was signed and never certified, once its round has ended. |

The line has the masked payload's fingerprint, so one query shows whether the ledger has that very certificate. A retry in the same round is
exempt. A new round can have a lost one's number and context, so its opening height is part of its identity. If even that is equal, the
inspectors refuse a second release for the round. Sketches of the same round number are now compared too.

## Cost

By count, the reservation's syncs no longer overlap the validators', and a masked submission has one more. 2071 measured the other serial order as
one sync. This change was not timed.

## Not done

An inspector still checks at most three adapters of a member in a round, even if they never reach a majority. It cannot know what its sender has
seen, and each verdict helps a search for challenges. The manual states the limit, and a timeout now names an inspector's refusal.
