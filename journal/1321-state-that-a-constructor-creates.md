# 1321. State that a constructor creates

**Found by** a model that tested the integrations.

**Symptom.** After any rollback, a Lookahead that creates its slow weights in its constructor crashed, also in each new process.

**Cause.** `clear_state` assumed that the next step creates the state again. With Flower it also ran in the middle of a wrapper's step.

**Fix.** A state with only zeros and copies of the weights has no training once the copies equal the weights, so it is reset in place. That covers a new optimizer.
Wrappers are cleared before their step (1320). A constructor's state that also has moments is still deleted in a running script, which then needs a restart.

**Test.** The cases of `ConstructorStateWrapper` in `tests/integrations/test_optimizer_copies.py`.

**Cost.** None.
