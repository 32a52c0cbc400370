# 702. Admissions and removals halted the ledger

**Found** by models that tested the ledger and the runbooks. Admitting two members to four, or one while another was
down, halted the ledger for good. So did removing a healthy member while f were down.

**Cause.** A newcomer had no vote log, so it waited for the commit of its restart record, which needed its own vote.
Nothing checked that the remaining validators were a quorum.

**Fix.** A new key gets one empty log (journal 701): at the validator's first start if the home is writable, and
otherwise from `validator init`. Letting it vote for lack of a restart record would be unsafe, since it can vote and
lose its disk before that record commits. `propose` and `approve` refuse a change of the validators unless those that
answer with a log, and those with a new key, are a quorum afterwards.

**Tests.** `cluster/test_validator_quorum.py`, `test_newcomer_gets_one_first_vote_log`, and the admission of six at once
in `unit/consensus/test_later_epochs.py`.

**Cost and limits.** A refusal takes 8 s. If the new quorum needs a newcomer, the ledger waits until that has started. A
validator that fails after the last check can still leave too few.
