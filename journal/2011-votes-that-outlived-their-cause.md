# 2011. Votes that outlived their cause, and two other open rules

Four known issues needed a new ledger version.

**Close votes across a pause.** A liar kept the deadline votes, and closed the round right after the resume. The first fix ended
the epoch at each resume, which voids every vote and changes no format. It failed review: verifiers count the epochs that keep
the validator keys to learn an anchor's version. Now the state counts a round's resumes, and a close vote signs that count unless
it is 0. The count also restarts the deadline on a validator that applies the pause and the resume in one batch.

**Loss votes across outages.** A limit on the spread of the votes' times would make a rule depend on clocks, and one liar's time
could spoil each quorum. Instead a vote signs the period, which lasts at most 20 minutes, and the record is valid in that period
and the next. Validators in different periods form no quorum, and the collector asks again after its next probe.

**The 21st submit key.** Evidence named no key, so only 20 were tried. Refusing a 21st key would keep a member from replacing a
stolen one while any task stays in one round. Instead the row keeps every key, and evidence names its two keys if there are more
than 20. The refusal of updates under later keys is gone.

**A revocation after a rollback** ([1609](1609-a-revocation-after-a-round-without-a-close.md)). The input set and the rule for
annulments now share one predicate, in which a round stops being open at its close or at its end.
