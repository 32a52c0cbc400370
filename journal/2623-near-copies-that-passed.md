# 2623. Near copies that passed, and training that was refused

## Problem

Three kinds of repeated training entered a second sum: under another momentum, from a model's 16-bit export, and from a restored home. And
since multiples of a change count as near copies, SGD could not continue after a rollback: a second epoch has the same direction, so the integration ended
after 8 refusals. Release 0.3 accepted the second epoch.

## Decision

- **The home also keeps a sketch of each parent.** Sketches are linear, so that gives each update's change and each parent's own change. The latter is
  public and is what momentum adds, so a comparison projects it out, whatever the momentum was. Two tasks whose parents are within 2^-8 of their norm compare their changes.
  Within one task that would refuse steady training. The parent's sketch replaces a pass that computed the change's norm.
- **A home reads the member's updates on the same parent that it has no sketch of.** That needs no request unless the parent had an earlier round, or the member has several
  tasks, which costs one query. An encrypted sketch in each statement would add 4 kB to every update on the ledger, for a rare case.
- **Two plaintext rounds refuse only a change of the same size,** as 0.3 did.
- **An integration randomizes a multiple.** It multiplies each value's change by a secret factor from 0 to 2. That keeps the mean and frozen values, and adds an error of 58%.
  With two correct inputs in both sums, their difference then gives a third with an error of about 80%, which is no better than one sum gives. Skipping the round was rejected: with SGD every
  member would skip it, and no round on that parent could ever end.

## What remains

A restored home compares only updates on exactly the same parent, and counts momentum as training. It skips an update that it cannot read, because a round that has lost an
input must not stop the next. Consecutive rounds of SGD with small steps are as alike as these near copies, and no rule can refuse those.
