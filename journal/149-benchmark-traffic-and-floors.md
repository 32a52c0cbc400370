# The benchmark's traffic, phases and floors

## Problem

The benchmark of 0.1 had equal norms, arrivals that thin out before the close, no revocation and no reader. Each of those
favors close-to-model time. On equal links, 0.1 needs 2.9 to 3.7 s with that traffic, and 9.8 to 17.2 s with the new default
([journal 150](150-figures-to-beat.md)). `--traffic plain` keeps the old one.

## Traffic

| Choice | Reason |
| --- | --- |
| The same quarter of the members has 4 to 6 times the usual norm | Large members are large in every round. One factor for each member also lets the check generate each update again. |
| A member arrives at spread x u^0.5 | The rate at the close is twice the mean. By calculation, that fills 77% of five aggregators' links that share the work ideally. Mirroring the old u^2 would leave them a backlog of about 1 s, whatever their design. |
| The first member revokes when the last submits | Its update has long been added, and the revocation usually precedes the close. It did in 7 of 8 rounds; the check follows the ledger's order. |
| Auditors request reads at Poisson times, 1 a second | Readers that wait for each read would lighten the load just when the cluster is slow. |

The round number seeds the arrivals. Rounds therefore differ from each other, and the same round of two runs is comparable.

## Phases

The aggregator will be replaced, so the phases use none of its logs. They come from `on_progress`, and from `list_records`
on one validator every 20 ms. A new kind of record appears in the report by itself.

## Floors

The transfer part follows from the links, with packet headers. The latency part is an estimate, and the report gives the two
apart: 6 longest round trips for the close, the decision, the attestations and the model's request, and 3 more for a submission.
On equal links that is 0.48 + 0.54 s for close-to-model, and 12.09 + 0.81 s for a burst with five aggregators.
