# Votes to all, or through the leader

## Problem

Votes to all cost 3,120 messages a block at n = 40. Through the leader they cost 156, but a commit needs 5 message
delays instead of 3. Both are built, behind `Settings.votes_through_leader`. Each validator verifies a quorum of
signatures either way.

## Measurement

One run of each on loopback, at load 5 to 9; entry 10 has the method. They were not alternated, and WAN delays were
not measured.

| | To all | Through the leader |
| --- | --- | --- |
| One update in one block | 29 ms (26-39) | 33 ms (22-41) |
| CPU for that block | 0.67 s | 0.44 s |
| Round | 215 ms (198-234) | 210 ms (204-265) |
| CPU for a round | 4.6 s | 3.9 s |

## Decision

Votes go to all. On loopback the latencies are equal. Between regions, two more message delays of 10 to 40 ms would be
added to both blocks between the last update and the model, while the CPU saving is 18 ms per validator and round.
The other mode is for a whole consortium on a few cores.

`nullify` votes always go to all, because their leader is the suspect. A relayed vote goes to all if the certificate is
a quarter of the timeout late.

## Finalize votes for a few updates

With arrivals over 30 s, nearly every update has its own block, and a round of 40 had 170,000 messages on separate machines. Only
one validator needs that block's commit at once: the one at which the member waits. Every validator knows which, because it got the update
from there. So `finalize` votes go to it and to the leader, which sends the certificate to the others. `saved` takes as many message delays as before, and the
others commit one delay later.

This applies only to a block that has nothing but updates, completes no round, and has fewer recipients than a quarter of the validators. So the
last update, the close, the decision and the model are unchanged. A validator that does not know the submitter sends to all, and so does everyone if the
certificate is late.

One round of 40 small updates over 30 s on one machine then had 107,000 messages, of which about 23,000 are heartbeats (calculated). Such a block has
about 1,700 votes and certificates instead of 3,120. The signature checks are the same. Its CPU time was not compared. 540 simulated seeds with 10 and 13 validators
and 16 with 40 passed; with fewer than 10, the rule never applies.

The price: a restarting validator's peers have its `notarize` vote of such a view, but not always its `finalize` vote. So a vote log that has lost
exactly that one is detected less often. An undetected old log already counts as one of the f faults.
