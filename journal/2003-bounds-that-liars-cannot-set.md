# Bounds that liars cannot set

## Problem

A model that wrote none of the code tested the prototype's rules on running clusters of 4 to 10 members. Three rules failed with one liar
or none. The prototype's tests had 40 trainers, all present, so they missed all three.

| Rule | What happened |
| --- | --- |
| A trainer's bound uses the medians of the *others'* norms, and the largest bound sets `step` | With exactly 2g + 1 norms, the g liars are half of a correct trainer's others, and so their upper median. One of four declared 2^60 with a tiny clip factor. In the next round every correct update rounded to zero, and the liar's single word moved the model by 3.5e11 median norms. The replay matched. A suspension did the same without a straggler, and a rollback restored that baseline. With a tiny norm instead, a correct trainer got a clip factor of 1e-18, which exposed the third input. |
| A tensor's scale follows the parent's largest magnitude | A liar spent its legal bound on one value. Once that passed 1, its updates grew 2.8 times a round: 43,000 median norms in round 12, and `inf` in round 87. |
| A client keeps its last clip factor | After one divergent round, a correct trainer's ordinary update shrank to 0.2%, and still counted for `min_updates`. One of the two other inputs' senders read the third with an error of 0.0024. |

In plaintext the first is harmless, because a high bound for a correct trainer clips nothing and affects nobody else.

## Decision

- **Medians of all listed norms:** the trainer's own, zeros, and those of members that have left. Among 2g + 1 norms, the lower median
  then lies between two correct ones. For a norm above the median, which is the only kind that is clipped, this is the plaintext bound.
  Whether a decision has enough norms is judged by its own round's `min_updates`: suspending the liars lowers the next round's.
- **No scales,** and no rounding toward zero in nonnegative tensors. Both exist for BatchNorm's buffers, which no task can have yet. When
  one can, its scales must be fixed in the task's spec, from model 0. They then multiply a liar's bound in those tensors by a constant.
- **The last clip factor has a floor:** `min(1/2, ordinary norm / norm)`. A persistent outlier of 5 times the median still passes a tenfold
  fall of all norms, at 2.5 medians instead of 2. One above 8 times is then excluded once.

## Rejected

- Dropping the last clip factor. Every persistent outlier would be excluded in round 2, whose growth is 4, and after each fall.
- Applying it only after two large norms in a row. Two divergent rounds would expose the third.
- Letting `limit` be 0. That stops the liar's word, but the correct updates still round to zero.

## Not fixed

A liar that alternates between a tiny and a large norm moves the median between two correct norms. With correct norms of 1, 3 and 5, the
largest was excluded in every second round. Nobody can clip a masked update after the close, so docs/privacy.md states the limit.
