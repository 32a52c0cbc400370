# Configuring link rates, aggregator machines and aggregating members

## Problem

A partitioned round is as fast as the links that share it, so users need ways to add links: more aggregators, more machines for
each, and declared rates. Each of these also moves work, or plaintext, toward whoever sets it. Once the format had a list of machines,
an aggregator could change its length alone, by registering again: without the check,
`test_own_registration_keeps_the_machine_count` printed `DID NOT RAISE InvalidInputError` in all three cases.

## Choices

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| How is `"members"` stored? | A flag beside the explicit list. Each change derives the list again, and `check_config` compares them. | A union type in `aggregators`: every reader of the list would need a second case. |
| Who changes the number of machines? | Only a proposal, also for an aggregator that is not appointed | Only protecting appointed ones: a candidate could change its number between a proposal and its last approval. |
| A member with servers, but no aggregator keys, under `"members"` | The config is invalid | Appointing it when it registers keys. That was the first version. Its admission then adds no reader, and so needs no trainers' approval, and its own edit adds the reader later. |
| How does a proposal name machines? | Keep the first N, and append addresses | The whole list: it would undo an address change that the owner makes while the proposal is open. Removal from the middle: it renumbers running machines. |
| The least threshold | 3, or a majority if that is fewer | A majority of all: with 40 aggregators each byte would reach 21, so each link would receive 1,260 MB instead of 180 MB. |
| A threshold when names are added | A majority stays a majority | Only keeping it in range: 3 of 3 would become 3 of 7, where it used to become 4. |

No governance record enters a new version 1 block, so the new fields need no version check of their own.

## The predicted burst time

`found show` and the benchmark share one formula. The updates' transfer takes the longest of: a trainer's own upload; all bytes over
all links, in each direction; and `threshold` rounds over the aggregators' links. The model's transfer on the slowest link follows.

The earlier formula divided by the sum of the aggregators' rates. That is too low once rates differ, because one organization counts
once for each byte. With one aggregator at 100 Gbit/s and four at 1 Gbit/s, it gives 0.6 s, but the four still receive two rounds, in 10 s.

These are calculated, for 40 x 60 MB, 1 Gbit/s, 1,500-byte packets and 9 round trips of 90 ms:

| Aggregators | Busiest link, with the model | Floor |
| --- | --- | --- |
| 5 members | 1,500 MB | 13.4 s |
| 5 with 4 machines each | 420 MB | 4.3 s |
| All 40 | 324 MB | 3.5 s |

`--declare-links` states the rates before `--scale`, so that an equal network has the same rates with and without it.
