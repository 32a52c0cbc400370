# Metrics and releases

## Metrics

Nobody could see whether the model improved: in one fine-tune it was worse than the base model for two of four members.

An evaluation is its own record. In the update's statement, the last model could never be evaluated, nor any model by a member that misses a round.

A member has one for each model, which bounds it like a revocation, without a budget. A budget refills by periods, and would have throttled a task with
fast rounds. The largest one, in a block of its own at 40 validators, adds 2,766 bytes: 0.4 MB a day. The cost is that a wrong report stays.

Values, names and example counts can all be false:

| Lie | Answer |
| --- | --- |
| An example count of 2^40 | Curves are unweighted. A weighted mean or median would be the liar's value. |
| A value of 1e308 | Median and quartiles are order statistics, without interpolation. Sums and differences are halved first, because they overflow. |
| Being a model's only reporter, to set the chart's scale | A point needs three members, once any point of its curve has three. Requiring 2f + 1 would hide the curve of a few volunteers. |
| 16 new names in each round | The 16 metrics with the most reporters are shown. |

Several liars among a few reporters still decide a point, so each shows its number of members.

A page of the query ends at a round, not after a number of rows. Validators that are ahead have more rows in old rounds, and f + 1 must give equal pages.

## Tags

| Who tags | Why not |
| --- | --- |
| Any participant | One member could take every useful name, or point `production` at a poisoned model. |
| Any participant, under its own prefix | That is a private note, and needs no ledger. |
| **A proposal** | Chosen. It needs no new record, signature or budget, and a release is the consortium's statement. |

A tag never moves, so a deployment that names one is reproducible. A rollback does not delete it, because that would free the name for other weights.
Reads by tag fail while the model is abandoned, and work again if a later rollback restores it.

## The model card

A card can be forged, so it names commands instead of claims, and a test runs those commands as the card prints them. Comparing only the fingerprint is not
enough: `lora_alpha` in `adapter_config.json` scales the model and is outside the payload, so `model verify` compares that file too. Saving removes the old
card before it replaces the weights, and keeps a `README.md` that lacks the card's marker.
