# Resuming within a round

## Problem

Journal 43 chose to replace a checkpoint's adapter, because the checkpoint did not name its parent. But the Trainer's
position continued, so the rest of the epoch became a whole round. After a crash at step 3 of 4, the update's root mean
square was 5.0e-05 instead of about 1.6e-04, at the member's full weight. Resuming a finished run submitted one extra step.

## Decision

The checkpoint stores the round and the parent's fingerprint. If both are current, the adapter is kept, and the update
equals that of an uninterrupted run. The fingerprint alone is not enough: after a rollback, it would restore discarded work.

The entry is in `TrainerState.stateful_callbacks`, so it is written with the checkpoint. The callback is not an
`ExportableState`: by the Trainer's source, that is restored only on request, replaces the callback with one built from the
earlier run's arguments, and fails to save after a resume from a checkpoint that lacks the entry.

For an outdated parent, a callback cannot rewind the Trainer:

| Option | Outcome |
| --- | --- |
| Refuse the resume | Every crash that lasts a round would need an operator |
| Count a full round of steps from the resume | All later rounds shift, and the short round reappears at the end of the run |
| Add the rest of the interval to the next one (chosen) | One round is up to twice as long, and may miss its deadline. If no interval follows, the rest is discarded. |

A planned short last round is still submitted, as 0.1 documented. One test found that 0.1 dropped it when early stopping
ended the run at an epoch's evaluation (1 round instead of 2); it is now submitted too.
