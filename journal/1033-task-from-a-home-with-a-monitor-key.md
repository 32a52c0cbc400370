# 1033. An admin's home with a monitor key could not create a task

**Found by** a model that tested the operator's tools.

**Symptom.** After `keys rotate monitor`, `--create-task` failed with "0 aggregators took model 0".

**Cause.** The pool for queries prefers the monitor key to the admin key. Aggregators accept it in the handshake, and
then refuse its role, so the pool tried no other key.

**Fix.** The upload, also that of `task upload-model`, has its own pool with the client key in force, or else the admin
key.

**Test.** `test_home_with_only_the_admin_key_creates_a_task`, with a monitor key.

**Cost.** None.
