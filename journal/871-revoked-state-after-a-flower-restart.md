# 871. Revoked optimizer state after a Flower restart

**Found by** a model that tested the clients.

**How it showed.** A member revoked its update and restarted its Flower client, which loaded its own saved optimizer. The next update had a cosine of 0.90 with the revoked one.

**Cause.** A new process does not know the state's age, and then checked only the task's rollbacks.

**Fix.** A state of unknown age is also cleared if the home's last saved update was revoked, or if any task has had a rollback. Clearing it at every start would reach optimizers that cannot be cleared.

**Test:** `test_state_of_unknown_age_is_cleared_after_the_homes_last_update_was_revoked`.
