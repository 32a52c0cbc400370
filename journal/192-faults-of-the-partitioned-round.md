# Faults of the partitioned round

The first partitioned aggregator had run one healthy round. A model that had not written it read it, and wrote the tests below
before their fixes.

## A complete tally halted the round

A standby stopped reading once it had 3 matching measurements, and never computed once it had 3 matching attestations. But reports
go to each machine separately. Two lying aggregators could send correct reports to the two standbys only, and sign nothing. The
standbys then saw the threshold and did no more, while the correct active machine saw only itself. Two signatures existed, for ever.
A machine that crashes between two sends, or attesters that serve no chunks, leave a similar state.

`test_round_ends_although_two_machines_report_only_to_the_standbys` had no manifest after 60 simulated seconds, with the halt both
before and after the decision. `test_standbys_compute_the_slices_whose_attesters_serve_no_chunks` failed too.

| Option | Result |
| --- | --- |
| Standbys always read and compute | Not built. With 5 aggregators it adds two thirds to the reads, also while the model is distributed. |
| Forget the reports of an absent aggregator | Not built. It covers crashes, but a liar answers its probes. |
| Sign the reports, and forward them | Not built. It adds signatures to every round, and does not cover withheld chunks. |
| A tally only postpones work | Chosen. A machine that has had no work in a closed round for 2 s, plus the model's time at 100 Mbit/s, computes all its slices. |

The timeout starts when the machine's own work ends, not at the close, so that a long burst does not trigger it. Its value is a
guess: it was not measured on a loaded network. [Entry 199](199-review-of-the-partitioned-round.md) later moved its start, because
false reports could restart it.

## Other faults

| Fault | Before the fix | Fix |
| --- | --- | --- |
| A substitute that was reported absent left its committee, so its signature stopped counting even if it returned | `test_each_absence_only_appends_the_machines_that_complete_a_committee` failed for 26 of 40 seeds | Committees take successors until 5 members are not absent |
| The ring put all regions of one aggregator at one position, and a large region's members side by side | `test_region_with_at_most_a_third_of_the_aggregators_has_at_most_two_in_a_committee` failed for 9 of 40 seeds | Organizations are dealt into arcs, largest region first |
| A proposal for a smaller code ended a decided round without a rollback, although its model counts as disclosed | `test_smaller_code_ends_a_decided_round_only_with_a_rollback` got no refusal | The proposal is refused, and the message names the rollback to add |
| Partition evidence was accepted for any future round, so 3 aggregators could grow the ledger without a bound | `test_round_without_a_decision_has_no_partition_evidence` got `valid` | The round must be decided or ended |
| A full disk gave a bare `OSError`, and after a failed first write the store's file stayed open | 4 cases of `test_slice_store.py` failed | Unbuffered writes; the message names the directory and the memory limit |
| A read whose holders were silent kept its share of the read budget until it timed out, unlike in 0.1 | `test_stalled_read_lets_one_more_start` saw no second read | A certified update's read stops counting after 5 s |
| Each revocation in a complete round left a candidate model in memory | Found by reading; no test | Only the current candidate is kept |

A region with between a third and two fifths of the aggregators could have at most 2 in each committee, and may still get 3.

## Wrong guesses

- That partition evidence could frame a correct aggregator with its attestation of another decision, key generation, code or range.
  The signed claim has all four, and the ledger refused each.
- That an aggregator appointed after the close could not end the round. Its test waited 180 s, but that was the documented twentieth
  of the test's one-hour deadline before the round's key is shared.
- That one aggregator could block the holders with invalid or used-up permits. The model was stored.

## Open

Committees grow only for aggregators that fail a probe. Three of one committee that answer and cannot work, for example with full
disks, hold up the round however many others exist.
