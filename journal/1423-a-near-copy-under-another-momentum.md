# 1423. A near copy under another momentum

**Found by** a model that tested the client with deterministic Flower members.

**Symptom.** After a rollback that changed `plan.momentum`, three members repeated their training. The models then gave the fourth one's update with an error of 0.1%.

**Cause.** The distance without the momentum term could only acquit an update. The raw distance, which includes the difference of the two terms, had to be small first.

**Fix.** If either round has momentum, the distance without that direction decides. The earlier training is measured from the nearer of its two possible starts.

**Test.** `test_same_training_under_another_momentum_is_refused`.

**Cost.** With momentum, each comparison reads the parent's parent. If that model is unreadable, the raw distance decides after up to 60 s for each round.
If two tasks both have momentum and reach one parent from different models, only the earlier round's direction is omitted.
