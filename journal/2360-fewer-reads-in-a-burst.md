# 2360. Fewer reads in a burst

Revises [2093](2093-one-standby-reads-ahead.md).

## Problem

On stock hosts the aggregators received 11.0 GB in a burst, where three readers need 7.2, and the hosts transferred for 77% of it
([2002](2002-where-a-masked-round-spends-its-time.md)). The first standby read while no *certified* input was missing. Reads precede certificates, so that was nearly always.

## Rules

| Rule | Why |
| --- | --- |
| The first standby reads ahead only while it lacks at most a third of the trainers' updates, announced ones included, or after 2 s without an active read | A burst announces more than that before its first certificate. Spread arrivals do not, and there a failure at the close must stay cheap. |
| Such a standby also projects, and reads the last eighth of the updates while they are announced | The decision, like the model, then waits for three of four machines. It costs a third more projections in such rounds. |
| Until that last eighth, a transfer is late 2 s later | Nothing waits for one read, and a cancelled reply of 470 kB is already in the socket. Not for long reads ([2363](2363-aggregator-memory-and-disk.md)). |
| A machine that is a quarter of the updates behind three others for 0.5 s is last in its committees, but keeps reading | One machine at half speed held the decision for up to 2.5 s, because its standbys began their 62 MB only after the close. |
| It stops while its own member uploads, where a standby replaces it | The last members to be saved were those machines. **This is a guess:** the model's links have two separate directions, so it cannot show a gain. |

## The fluid model

`python -m tests.simulation.links.aggregation` runs the production placement, coordinators and schedulers for 40 x 60 MB on links of 400 Mbit/s, of which five have 250. The earlier rules
are approximated by a standby that always reads ahead, and then it reads 1.49 times the required bytes, as the stock hosts did. Each cell has three seeds. Times are from the first submission to the signed decision.

| Burst | Last saved, s | Decision, s | Reads, as a multiple of the required ones |
| --- | --- | --- | --- |
| The earlier rules, with random holders | 12.0, 10.6, 11.8 | 13.5, 14.5, 13.9 | 1.48, 1.47, 1.53 |
| The first three rules, and [2361](2361-evenly-spread-holders.md) | 9.4, 9.2, 10.6 | 12.1, 11.9, 12.4 | 1.24, 1.20, 1.18 |
| That, but the standby always reads ahead | 10.6, 10.2, 10.1 | 12.3, 13.4, 12.9 | 1.44, 1.41, 1.41 |
| That, but without late hedges | 9.8, 9.4, 9.5 | 12.3, 12.3, 12.5 | 1.27, 1.22, 1.27 |
| All five rules | 9.9, 9.4, 10.7 | 12.1, 12.2, 12.0 | 1.36, 1.37, 1.34 |
| All five, and a region killed at the last commit | | 13.6, 13.5, 14.6 | 1.47, 1.45, 1.48 |
| The earlier rules with that failure | | 14.1, 13.6, 14.6 | 1.49, 1.49, 1.57 |

So that failure adds 1.4 to 2.6 s to a burst, which then takes as long as it did before. The model's fast links are full until the end, so the rule for lags gains nothing in it.

| Arrivals over 30 s | From the last commit to the decision, s | Reads |
| --- | --- | --- |
| The earlier rules | 1.06, 1.14, 1.06 | 1.54, 1.53, 1.56 |
| Now | 0.68, 0.76, 1.11 | 1.36, 1.37, 1.38 |
| Now, with a region cut off at the last commit | 1.88, 1.17, 2.14 | 1.38, 1.38, 1.40 |

## Stock hosts

These are the runs of [2221](2221-masked-rounds-on-separate-machines.md), with their first rounds. They contain other changes too, and the machines drifted by 10%.

| | Bursts | Received GB | Mean from the last saved to the decision | Mean burst |
| --- | --- | --- | --- | --- |
| Before | 4 | 10.8 to 11.1 | 0.8 s | 17.1 s |
| The first three rules | 13 | 7.7 to 8.7 | 1.5 s | 14.4 s |
| With a first form of the fourth | 15 | 8.9 to 9.6 | 1.1 s | 14.7 s |

The fourth rule costs 1 GB, and its gain is within the drift. It stays because it also replaces a machine that fails early in a burst. Its present form and the fifth rule were not in these runs.
With spread arrivals, the aggregators received 9.4 to 10.0 GB, where four readers need 9.6. Close-to-model was 1.2 to 2.2 s, and 2.4 s with a region killed.

## What failed

| Attempt | Result |
| --- | --- |
| A lag of an eighth, against the standby's own count | 1.47 times the bytes in the model. When every link is full, many machines are that far behind the fastest. |
| Keeping the plaintext rule for slow machines beside the lags | A machine that had stopped for its upload was classed as slow, and waited 5 s although its standbys were slow or dead too. One modelled burst with a killed region took 21 s. |
| Preferring holders whose members have submitted (cca5695c) | The last saved came 1.3 s earlier in the model, and no earlier on stock hosts. Reverted. |
| Not asking such holders at all before the certificate; weighting every holder by its measured speed | No further gain in the model |

## What stands in the way

A slow machine still uploads 78 MB, holds 78 and serves over 100, and it is found only in the second half of a burst. The same machines were slow in every round, so a standby could replace
them from a round's start. That was not built: a replaced machine cannot show that it has become fast, and its standbys then have a third more to read.
