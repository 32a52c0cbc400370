# 2624. Unequal weights

## Problem

All trainers share one step, which the largest `weight * bound` sets before the round. With weights of 57:1 and 15M values of about 1e-4, the light trainers' sum was off by
41% in round 1, and by 16% in each round while the heavy trainer was absent ([2003](2003-bounds-that-liars-cannot-set.md)). A dominant member is also clipped in round 1 ([2152](2152-masked-learning.md)).

## Decision

A trainer that the baseline does not list gets its full bound only as far as the lightest trainer's ordinary words keep a root mean square of 8, which rounds them by 3.6%.
In that example it has 9.5 median norms instead of 41, so a larger update is clipped once on its return. Models of under 780,000 values are not affected at these weights and steady norms.
Remembering the absent trainer's last norm was rejected: a real heavy trainer has 45 median norms, so the step would stay as coarse.

## Round 1 cannot be fixed with 32-bit words

The norm check works up to a norm of 2^24, which is 4,300 for each of 15M values. The weights take a factor of 57, which leaves 76 for the unknown ratio of `initial_bound` to the real
norm. That ratio was 100 for the light trainers, and 0.5 for the dominant member of 2152. A lower bound clips more and a higher one rounds more, so the two finds pull in opposite directions.

- **A step for each trainer.** A heavy trainer could send multiples of an odd k, and its inspectors could multiply the projection by the inverse of k. That is sound, changes no aggregator, and gives the light trainers
  57 times the precision. But the sum modulo k is then the light trainers' sum, whenever that is small enough to need the help. With one light input, it is that update.
- **No model if the step proves too coarse.** That wastes the whole round, to avoid an error that is 2% of the model's change while the heavy trainer is present.

Both stay known issues, whose remedy is an `initial_bound` near the real norm.
