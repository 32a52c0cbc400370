# A second reading of the replaced tests

A model that had written none of the changes read every modified and deleted test from `aa20d69` to `8a7b3fd`, and compared each
with its replacement. Entries [167](167-sweep-of-held-records.md), [193](193-tests-of-the-replaced-aggregator.md) and
[194](194-tests-of-removed-transfer-mechanisms.md) have the authors' lists. Tests that are not below were at least as strict.

## Two faults in the product

| Lost assertion | Restored test | Before the fix |
| --- | --- | --- |
| A mirror holds at most 128 MB | `test_relay_share_is_at_most_128_megabytes` | Of a 600 MB model, one relay held 192 MB with 5 members, and 441 and 504 MB with a 100 Gbit/s link among 40 and 12 |
| A reader remembers a failed mirror | `test_next_download_avoids_the_faulty_relays` | The second download sent silent relays 0.625 requests per slice if half were silent, and 2 if all were |

Mirrors were switched off if a share was too large. With shares that follow the link rates, one fast link would then remove
all relays. So a share stops at 128 MB and the other relays divide the excess. There are no relays only if that is impossible.
A relay rounds its share to whole slices, and can hold its predecessor's too. Models up to 128 MB are unaffected; larger ones were not timed.

The second assertion had moved to a test of holders, each on its own host. A silent peer makes its whole host look slow, by any
factor, while a failed peer cost a constant 100. So the silent relay was preferred to a healthy server on its host. The two
factors are now multiplied.

## Restored, and passed without a change to the product

| Weakened | Restored |
| --- | --- |
| A standby took over after 0.5 s. The replacement allowed 60 s, and its machines were down from the start | `test_standbys_replace_a_stopped_machine_within_half_a_second`, which adds 0.02 s for its polls. Its first version allowed no delay for a machine that never reported. Standbys then got a delay of 0.4 s, so that case has the old limit too |
| An aggregator that had finished was not replaced after that timeout. The replacement ended sooner | `test_machine_that_has_attested_is_not_replaced_after_half_a_second` |
| A paused worker left an aggregator that answers and computes nothing, and later rejoins. The replacement pauses the whole process | Two more cases of `test_paused_aggregator_delays_no_model_and_rejoins` |
| Four cluster tests of aggregators went from updates of 8.4 MB to 0.9 MB | 8.5 MB |
| The test of an announced update's stalling holders no longer paused the third aggregator | A second case |
| An upload could send 2 to 7 shards at a time, instead of exactly the product's constant | The constant, which went from 5 to 6 |
| The distributed benchmark no longer set a member's region | It does |
| The lying member's runs raised the share of repair from 8% to 200%, although they check its timeout | The product's share. All six tests passed in one run, in 323 s together |

## Weaker, and open

| Subject | Before | Now |
| --- | --- | --- |
| The hedge, with 12 of 14 uploads done at 2 s | 2.9 s | 4.0 s |
| A new client's 1 MB model, if every mirror or relay is silent | One hedge, at 5.5 s by the old constants | Two hedges, and 7.1 s on the virtual clock |

## Changed by design, and accepted

| Change | Reason |
| --- | --- |
| If a machine stops after measuring, both standbys compute, not only the first | It costs them CPU time, and saves a second timeout |
| An aggregator reads at least one input at a time, not two | One such read has at least 128 MB |
| Continuous round traffic holds repair back for 40 s at a time, not 30 s | Repair now has 8% of the rate meanwhile, and the test still requires a quarter of the time |
| The read window's tests have no counterpart for buffer reuse or the number of readers | Nothing adapts any more. [Entry 195](195-shares-for-background-work.md) has the peak memory |
| Only the sweep must find the planted bugs, and the random run continues until it has its coverage | The sweep gets one cycle instead of eight. The checks of the product are the same |
| Seven short timeouts start at the stage that must time out | The errors are the same, and `test_quorum_loss.py` keeps undeferred timeouts |
| The test of a full store closes its round itself, instead of at a deadline of 3 s | Validators do not read the nodes' capacity, and another test covers the deadline |
| The lying member's runs raise the share of audits, and the history checker reads all nodes at once | These reads inspect the store. So no such test bounds an auditor's sequential reads under continuous rounds, which pacing made much slower |
