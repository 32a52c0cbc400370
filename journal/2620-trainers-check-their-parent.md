# 2620. Trainers check their parent

## Problem

Three liars in one committee certified a parent on which only one site's records caused a change, and read that site's update from the next
sum ([2222](2222-a-third-privacy-test.md)). Promise 10 had been narrowed to 2 lying aggregators, although 13 random colluders control a committee in 99.9% of the cases.

## Options

| Option | Result |
| --- | --- |
| Refuse a disputed parent | One lying replayer stops all training. |
| Wait for the replay | Each round waits 19 s, and for ever while the replayer is down. The default replayer is an auditor, whom promise 10 does not trust. |
| Each trainer checks a random slice | 80 MB more for each trainer and round, and it finds one wrong slice of 29 rarely. |
| The dispute names a slice, which the trainer checks | It misses an oversized input whose false projection the committee has accepted: every slice is then right. It would need a second kind of evidence, and a reader of slices in the client. Not built. |
| Recompute a suspected model | Chosen. The result is exact, so a suspicion may be cheap and wrong. |

## Decision

A model is suspected if it is disputed, or if it has moved too far. The second needs no replayer: the head has the norms of the parent's
decision, and a correct change is at most their weighted mean. The trainer compares two sketches, of this parent and of the previous
one. Their signs come from a secret of the home, because the liars could hide any change in the null space of a public sketch. A home that has
missed the previous round downloads its parent: with 3g + 2 trainers, those that missed it and the liars could otherwise fill a round.

The check runs beside the upload, after the read barrier that the submission already has, so that no lying validator hides a dispute. It adds no round trip,
and one pass over the parent, of 21 ms for 15M values.

## What remains

Until a correct replayer disputes them, the liars can move the model by 1.5 mean norms a round in any direction, and by 3 median norms if a third of the trainers
declare the largest admitted norm. Lying trainers can do about the same with valid updates, so no check of the sum can remove that.
A false dispute costs each trainer the round's inputs once, which is 2.4 GB in the main job. If those are erased or lost, training waits for a proposal.

## A test of the first version

A tester found three faults. A replayer that disputed every round made each trainer download the whole history. Now a trainer starts with the newest, also checks that round's exclusions and stored model,
and ignores a replayer once one of its disputes is wholly false. A member that joined later lacked an old round's key, and refused for ever: it now leaves that round to its trainers.
And the results were stored by fingerprint alone, so a committee could certify a once-checked model again.
