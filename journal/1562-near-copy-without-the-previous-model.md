# 1562. Repeated training passed if the model of its momentum term was unreadable

Revises [1423](1423-a-near-copy-under-another-momentum.md).

**Found by** a model that read the cost in that entry, and reproduced by another on a local cluster.

**Symptom.** After a rollback, the parent's parent was lost. The integration therefore trained without momentum, and the check compared the raw distance, which was mostly the earlier
momentum term. The same training was certified again. Each comparison first waited twice for that model.

**Cause.** Only that model gave the direction that the distance must omit. The same outage both changes the momentum and disables the check.

**Fix.** An integration that applies momentum writes the model's sketch to the home before it submits. The check uses it if the model is unreadable. One comparison waits for a model once.

**Test.** `test_repeated_training_is_refused_if_the_model_of_its_earlier_momentum_is_lost`.

**Cost.** With momentum, one more sketch of 4 kB for each round, and its computation. An unreadable model still delays each check by 60 s.

**Open.** A member's own loop, or another copy of the home, has no such sketch. That is an expected failure. Refusing or waiting would stall a round whose parent is readable, against
promise 5, and a participant that joined later may never get that model. A sketch at every read of a model would slow the downloads of all tasks, because a plan can gain momentum later.
