# 1050. Connection resets or a slow link got a readable update excluded

Revises [540](540-timeout-for-exclusions.md). **Found by** a model that tested with liars and bad links.

**Symptom.** With 25 MB updates on a shared link of 24 Mbit/s, and a reset of all storage connections every 8.5 s, the aggregators excluded
an update as `unreadable`, although no holder was down. At 1 Mbit/s, they did so in one of two runs without a reset.

**Cause.** A failed attempt discarded the slices that it had read, and its requests were too large to end between two resets. The timeout
for exclusions ignored progress. On the slow link, the request for the hash table competed with the chunks, and got no extension.

**Fix.** The slices of an update or a parent stay read after a failure, and one worker's failure no longer cancels the others. A retry
gets the table first, and then requests one stripe at a time, four at once. Each slice that an attempt has read from the holders postpones
the exclusion by its chunk's time at 5 kB/s, but never beyond the present. A request without a body gets the extension of the bodies on its
connection.

| Rejected, on paper | Reason |
| --- | --- |
| Restart the 15 s with each new slice | A lying fifth holder could delay the round beyond the documented 200 s for each MB. |
| Count slices from peers too | One lying aggregator could then delay an exclusion. |

**Test.** `tests/unit/aggregator/test_interrupted_reads.py`, and `test_request_for_a_table_waits_for_the_bodies_before_it`.

**Cost.** A retry sends more and smaller requests.

**Open.** The case with resets passed, and so did one at 2 Mbit/s, in one run each. But that at 1 Mbit/s excluded the update in 2 of 2 runs with this fix. Three aggregators that hedge to six
holders have under 7 kB/s for each, TCP handshakes fail, and no attempt finishes a stripe. Such holders are indistinguishable from those that
stall on purpose, which the 5 kB/s bound. Retries without hedges might help, and were not tried. `tests/known_issues/test_slow_links.py` has the limit.
