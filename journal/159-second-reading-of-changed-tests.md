# A second reading of the changed tests

A fault test may be replaced only by one as strict, and someone else must check that. A model that wrote none of these changes read
the diff of every test file of release 0.1 (a4e2dce), up to 79cfd3d. No timeout, fault count or cluster size was lowered.

## Weakened, and restored

| Test | Change | Now |
| --- | --- | --- |
| The simulator's sampled seeds | New draws in the middle of the generator changed 833 of 852 scenarios, among them the three seeds that once failed. Scenarios with one of 0.1's Byzantine behaviors fell from 541 to 437. | All 852 equal those of 0.1. The new draws have their own generator and 425 further seeds, of which 217 have maintenance and 120 an upgrade. All pass. |
| `test_tags_are_versioned_distinct_and_prefix_free` | Any tag could have version 1 or 2 | The 36 tags of version 1 are pinned |
| `test_statement_needs_the_senders_submit_key_and_this_consortium` | The wrong-tag case also signed a wrong value, so it no longer tested the tag | It signs the right value |
| `test_new_auditor_reads_despite_invalid_shares` | Its predecessor also rotated, ran two rounds and replayed them as the newcomer | It does so again |
| `test_wrapping_to_a_small_order_key_is_refused` | It moved from group secrets to content keys | A ledger test shows that a reader cannot register such a key |

## Changed with the product, and accepted

| Test | Judgement |
| --- | --- |
| Two uploads are no longer evidence | A narrower promise 3, stated on its page. Two certification requests still are, and the history checker still requires that. |
| An admin key may connect | It moved from "gets nothing" to the table of roles, where it may use no restricted request |
| A full server evicts instead of refusing | `test_quotas.py` has stricter cases for both limits |
| 32 edits and 128 node states a round became one budget of 160 | The tests still reach the limit. The burst of edits is larger, and the sustained rate is 1 a round. |
| Pending generations and share rejections | The records are gone. The tests of their successors cover each refusal that still has a meaning. |
| The pool's backlog of 750 restart records | Only one of a member's can commit now. The size and the bound on checks are the same. |
| `is_from_home` is null for a forged round | A restored home cannot tell |
| `doctor`'s `host` findings are ignored | They depend on the machine, and have their own tests |
| Faults set up through public names | The same faults; several tests now also assert that theirs occurred |

## The reader's own changes, read by another model

| Change | Judgement |
| --- | --- |
| `test_edit_rotates_exactly_one_key_and_is_not_replayable` expects a rotation for the aggregator key too ([158](158-second-reading-of-the-group-keys.md)) | Still exact for every key |
| Liars in the history checker copy only honest members' keys | Registering an accomplice's key is a current reader's disclosure, which promise 8 excludes. The check is unchanged. |
| The check `errors` accepts `replay` if the home's last read was an abandoned model | Accepted, though it admits a refusal of an honest update. Letting the distance decide there would pass an update that has undone just over half of a poisoned model. |
