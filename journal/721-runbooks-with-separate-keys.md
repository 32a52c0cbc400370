# Runbooks failed with the keys separated

**Found by** three models that tested the operator's tools and the client.

**Symptom.** With the admin key off the trainer, no home could revoke a forged update after `keys disable-submit`, so it became an input. No home could
create a task, and an aggregator's could not run `keys sync`. Three other steps failed as written: `keys rotate` of an absent `monitor` key,
`keys create admin` after the loss of the passphrase, and `keys list` during a suspension.

**Cause.** `revoke` fell back to the admin key if the submit key was refused, but not if its file was absent. The upload of model 0 and `keys sync` needed
the client key. Every runbook test had all keys in one home.

**Fix.** `revoke` uses the admin key whenever the home lacks the submit key in force, and otherwise says where to run it. Aggregators take model 0 from an
admin key. A home without a client key shares with its aggregator key. `keys rotate monitor` needs no existing file. The other steps were wrong in the manual.

**Test.** `tests/cluster/test_separate_keys.py`.

**Cost.** `keys sync` in an aggregator's home spends the budget for shares that its rounds also use.
