# Runbooks failed with the keys separated

**Found by** two models that tested the operator's tools and the client of release 0.2.

**Symptom.** With the admin key off the trainer, no home could revoke a forged update after `keys disable-submit`, so it became an input. Four other
steps failed as written: `keys rotate` of an absent `monitor` key, `keys sync` with an aggregator's keys, `keys create admin` after the loss of the
passphrase, and `keys list` during a suspension.

**Cause.** `revoke` fell back to the admin key if the submit key was refused, but not if its file was absent. Every runbook test had all keys in one home.

**Fix.** `revoke` uses the admin key whenever the home lacks the submit key in force, and otherwise says where to run it. `keys rotate monitor` needs no
existing file. The other steps were wrong in the manual, which now names the home and the keys for each. `keys sync` keeps signing with the client key,
because the aggregator's budget for shares is reserved for its rounds.

**Test.** `tests/cluster/test_separate_keys.py`.

**Cost.** None.
