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

## A second tester

Another model then found two ways in which correct updates still rounded to zero. Both come from a `step` far above the real norms.

- **Weights 70:1 with equal norms, and no liar.** The large trainer's bound was 48 median norms, so `step` grew as weight^1.75. At 15M values
  the small trainers' words had errors of 83% in round 2 and 23% afterwards. A listed trainer's bound is now at most twice its own norm, or
  twice the median.
- **One correct trainer diverged by 30,000 times, one was late, and the liar declared the same norm.** The median was then a correct norm,
  but a useless one. A baseline now lists at most 32 times an input's clipped norm. A true jump of all norms by over 2,000 times is
  therefore clipped in two rounds instead of one.

Excluding every update whose words are below half a step was rejected: with 168M values and weights of 100:1, the small trainers always are.
With weights of 57:1 and 15M values of about 1e-4, the small trainers' sum was off by 41%, 63% and 16% in rounds 1 to 3, and is now off by 41%, 3%
and 16%. Round 1 still has the coarse step of `initial_bound`. In round 3 the large trainer is not in the baseline, so it has its full bound:
otherwise every return after a missed round would be clipped.

## Rejected

- Dropping the last clip factor. Every persistent outlier would be excluded in round 2, whose growth is 4, and after each fall.
- Applying it only after two large norms in a row. Two divergent rounds would expose the third.
- Letting `limit` be 0. That stops the liar's word, but the correct updates still round to zero.

## Not fixed

A liar that alternates between a tiny and a large norm moves the median between two correct norms. With correct norms of 1, 3 and 5, the
largest was excluded in every second round. Nobody can clip a masked update after the close, so docs/privacy.md states the limit.
