# 1341. Connection resets kept a decided round from ending

**Found by** a model that tested the core. With 6 Mbit/s and a reset of all connections every 1.5 s, no shard of a model of 16 MB was stored after 180 s.

**Cause.** A holder read each partition in one request, and one partition's failure discarded the others. The transfers of model 0 also started again at part 0.

**Fix.** After an interruption, a holder reads that model one chunk at a time for each partition. A chunk is hedged only after 20 s, and the next one prefers the
machine that was fastest. A failed pull leaves its verified chunks to the next, until the round ends. A later part of model 0 has four attempts, in the upload and the download.

**Test.** `tests/unit/storage/test_interrupted_pulls.py`, and the tests of resets in both `test_initial_models.py`. The reported round now ends after 59 s.

**Cost.** Until the round ends, a node may keep chunks of each shard that an aggregator has requested from it. Reads by chunk take a round trip each.
An aggregator that fails a part of model 0 just before its timeout is replaced four times later.

**Open.** A client's shard and a 4 MiB part of model 0 are still one request each, and must fit between two resets. Shards with a receipt are not sent again.
A partial upload needs a new request, a quota for partial bodies and a placement that returns to the same node. That was not attempted.
`test_upload_of_a_shard_continues_after_a_connection_reset` shows it.
