# 2753. A near copy off the grid

## Problem

A restored home gave the new update the stored one's noise ([2751](2751-two-holes-in-the-near-copy-check.md)), but only if the new update was on a grid itself. A sign update plus 3% of Gaussian noise is not.
So it stayed 29% away from the stored update, and was saved after a rollback. A 16-bit change of a few units had the same hole.

## Decision

| Option | Result |
| --- | --- |
| A wider tolerance in the search for a grid | It only moves the limit. |
| Add each kind of noise, and compare each result | Every combination of kinds, starts and keys needs a comparison. |
| Ignore the direction of each possible noise | Chosen. One further comparison covers all of them. |

The kinds are sign steps, `bfloat16` and `float16`, around the parent and the momentum's start, for each of the home's secrets. Each takes one pass over the update and one of a sketch's 496 dimensions.
Only a home that has read a stored update of the same parent pays for this. The earlier comparisons stay, so nothing that was refused now passes.

A 16-bit noise is only in the values that have changed by a unit. A much smaller multiple of such a change no longer shows which those are, and can still pass.
