# Updates that start from an abandoned model

## Problem

`submit --round` signed the round's parent, whatever the adapter was trained from. After a rollback, every member in mid-round holds
an adapter with the abandoned content. `test_update_of_an_abandoned_model_is_refused` printed `DID NOT RAISE RefusedError`.

## Options

| Option | Result |
| --- | --- |
| Require `--parent` after a rollback | Rejected: it breaks the documented loops of 0.1 |
| A marker file in the model's directory | Rejected: training writes another directory, and tensors in memory have none |
| Always refuse an update that is nearer to an abandoned model than to the parent | Rejected: the first abandoned model is the mean of updates from the same parent, so honest training approaches it again. `test_update_of_the_restored_model_is_saved_even_if_it_equals_an_abandoned_model` holds this |
| Only record which model the home read last | Not enough: a home may read no models, and a script may read the new model and then retry the old adapter |
| The home's reads and attempts decide, and the distance only where they leave a doubt | Chosen |

The log is written without a sync, because `wait_for_model` is on the round's critical path, and a lost entry only causes the comparison.
An update that the ledger has certified on the same parent needs no inference.

One case stays open: tensors from an abandoned model, in memory or saved late, that are first submitted after `get_model()`. To the
client, that is the documented loop. In the doubtful cases the comparison can also refuse an honest update; `--parent` then submits it.
