# 1260. Repair under endless rounds, and restorations in small ones

Revises [651](651-one-bucket-for-background-work.md). **Found by** models that compared the tests with release 0.2 ([880](880-second-reading-against-release-0-2.md)), and one that tested under load.

**How it showed.** Under round traffic that never stops, repair had 10% of the rate instead of 0.2's 25 to 30%. And restorations ran at full speed during a round of small updates, whose members were then late.

**Cause.** A simplification deleted the credit. The pacer predicts a round's duration from its bytes, but a restoration's handshakes take CPU time whatever their size.

**Fix.** Repair and restorations have 8% again. A class that has waited for 40 s runs at full speed for 13 s. The credit counts the time until the bucket allows the next step, so a late timer gains none. Audits and maintenance have no credit: others can start the former, and no repair depends on the latter's rate. Restorations are also paced for 2 s after each change of a round. The timeouts for a peer's repair keep their values.

**Tests.** In `tests/unit/storage/test_pacer.py`: 0.2's `test_continuous_round_traffic_leaves_repair_a_share`, `test_repair_gets_8_percent_of_the_rate_in_every_burst`, `test_credit_ends_also_for_a_caller_that_polls_late` and `test_restoration_yields_to_a_round_of_small_updates`. `test_rate_follows_the_declared_link` now counts 40 s instead of 80, because the credit ends then.

**Cost.** As in 0.2, the 13 s can cover the close of a round whose traffic lasts over 40 s. Under continuous small rounds, restorations are paced as under large ones. The run with 76 nodes was not repeated, and nothing was timed on real links.
