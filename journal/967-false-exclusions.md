# 967. No audit can refute an exclusion as `unreadable`

Revises [824](824-exclusions-that-nobody-can-verify.md). **Found by** reviews by models. It stays open, and now has an expected failure,
`test_bundle_with_a_false_exclusion_as_unreadable_fails`.

**Why no audit can.** Compare two runs. In one, three correct aggregators are cut off from an update's holders and from the other two. In the
other, the same three lie by discarding those replies. Every other party receives the same messages at the same times, including an auditor that reads
the update during the round. A verdict of "false" is therefore wrong in the first run, as it was in 0.2.

**Tried.** If three signatures cannot be judged, they could be made insufficient. The commit "Require one more signature for an exclusion", which the
next one reverts, does that. `test_lost_input_is_excluded_while_two_aggregators_are_down` then fails: the round never ends, within the tolerances.
That trades a hang with no liar for censorship by three, who can also certify a wrong model.

A confirmation by the validators was rejected on paper. A sender and 5 holders that answer only validators would halt the round.
