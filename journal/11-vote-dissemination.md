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
