# 1034. The backup omitted external keys, and restored the cache

**Found by** a model that tested the operator's tools, from the docs.

**Symptom.** With `FEDVAULT_KEY_DIRECTORY`, the documented archive had no key. A restore replaced the epoch proofs in
`cache/` by older ones, and could bring back `unused-validator-key`.

**Cause.** The command archived exactly the home.

**Fix.** The commands archive the key directory separately, wherever it is, and omit the cache and that file.

**Test.** `test_documented_backup_restores_the_keys_and_no_outdated_file` runs them.

**Cost.** Two archives. If every validator has moved, a restored home needs a bootstrap address.

**A correction.** The first form of these commands omitted the home's `keys/` if that variable was set, as a model that tested them noticed, and broke `test_backup.py`. The home's
archive has its `keys/` again (`test_backup_has_the_keys_of_the_home_and_of_the_key_directory`).
