# 1420. Flattened copies, master weights, and copies under other keys

Revises [1320](1320-copies-of-the-weights-in-wrappers.md). **Found by** models that fixed and tested the integrations.

**Symptom.** Certified updates started from the member's earlier weights instead of the global model.

| Case | Cause | Fix |
| --- | --- | --- |
| A flattened copy | The search knew only the matrices' shapes. | A vector is refused if it is near a flattened matrix or a concatenation of them. Outside the state, the adapter's element count suffices. LBFGS keeps such vectors in its state, and passes. |
| Master weights with Flower | An optimizer without the adapter's parameters was ignored. | A call is refused if such a tensor differed from the adapter at its first step, and finally equals a parameter that no optimizer has trained. |
| Weights under another key of the state, as in TRAC | Flower searched only after the weights had been replaced. | It also searches at the end of a call, and keeps the locations. |

**Tests.** `tests/integrations/test_optimizer_copies.py`.

**Cost.** One more search of each optimizer's references in each Flower call. A vector of the adapter's element count outside the state is refused even if it holds moments, as matrices already were.

**Open.** Flower code that restores earlier weights without any torch optimizer. Refusing each change that no observed optimizer made would also refuse a correct handwritten update rule.
No step hook shows whether an object with old weights is used, or whether it first copies the received ones. Only a second training call from shifted weights would, which
[573](573-exact-checks-in-the-integrations.md) removed for observed models. That was not tried again. By the code, a padded vector, and a copy in the state that is over 25% from the weights at the end of its first round, are not found either.
