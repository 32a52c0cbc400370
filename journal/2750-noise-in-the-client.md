# 2750. All noise is the client's

## Problem

With the plan's momentum, Adam's first step and a 16-bit change are on a grid around `p + m (p - q)`. Only the integrations had that start ([2628](2628-ordinary-training-comes-first.md)), and they added the noise
in `float32` tasks only. A 16-bit task and a program's own loop got none.

The integrations' key also depended only on the parent. After a rollback, two different trainings therefore had the same noise, which cancels in the difference of their sums and leaves the grid.

## Decision

The client looks for a grid around the parent and around the start, and each value gets the wider noise. The integrations' own noise is deleted.

| Where the client gets `q` | Result |
| --- | --- |
| From a sample or sketch in the home | That finds the grid, but the noise's width needs every value of the start. |
| A second model in the home's cache | It doubles the cache, and a member that missed a round still has to download. |
| From the integration, which has just used it, and otherwise by a download | Chosen. Only a masked task with momentum pays: an integration keeps one more model, and an own loop downloads one more. |

A retry must have the same bytes, so an unreadable `q` fails with `unavailable` and is not skipped. A member that may not read `q`, and an integration that could not, have added no momentum, and continue.
An integration now reads `q` before it finishes the update of an earlier process, because that would otherwise wait for a lost model.

If `q` is lost between a dithered update's reservation and the restart that finishes it, the bytes differ, and the member misses that round.
