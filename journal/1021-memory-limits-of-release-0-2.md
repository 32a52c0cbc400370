# 1021. The memory limits of release 0.2

Revises [611](611-rounds-larger-than-memory.md).

**Found by** the model that compared the tests with release 0.2 ([880](880-second-reading-against-release-0-2.md)). An aggregator's slices could take 16 GB instead of 2.5,
and a storage node's cache 1 GiB instead of 128 MiB. The tests of both limits had been raised with them.

**Cause.** A change for speed with 1,000 trainers. No fix needed it.

**Fix.** Both limits and their tests are those of 0.2 again.

**Cost.** None for 40 updates of 60 MB, whose slices and shards fit. Larger rounds spill earlier, and nodes read their shards from the disk. That was not timed.

**Tests:** `test_aggregators_on_one_host_divide_a_quarter_of_its_memory`, and the cache's case in `test_reads.py`.
