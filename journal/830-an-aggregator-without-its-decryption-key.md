# 830. An aggregator without its decryption key was ready

**Found by.** A model that tested the operator's tools.

**Symptom.** After `keys rotate aggregator-decryption`, an aggregator with a copy of the old key file could do no work.
`doctor` reported nothing, and no `too_few_aggregators` once another one failed and the rounds stopped.

**Cause.** Its status depended only on its head and its workers.

**Fix.** It is `recovering` while its key file lacks the ledger's key, and its own member's `doctor` names that cause.

**Test.** `tests/cluster/test_outdated_key_file.py`

**Cost.** Each status request reads the key file. The others can declare such an aggregator absent in a round whose
secret it still has.
