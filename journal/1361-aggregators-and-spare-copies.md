# 1361. Aggregators did not read spare copies

**Found by** a model that tested the store, from the code.

**Symptom.** An update whose last shard was on a former holder was readable for clients and repairers, but not for aggregators.

**Cause.** An aggregator's retry updated the holders from the ledger, but not the former holders.

**Fix.** It passes them to its workers, for inputs and parents. A read from the committee's other machines does not use them.

**Test.** `test_aggregators_read_an_input_from_a_former_holder`.

**Cost.** Before an input with moved shards is excluded, each retry also waits for its former holders.
