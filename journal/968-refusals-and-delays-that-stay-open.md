# 968. Refusals and delays of rounds that stay open

None loses or changes an update. No fix was tried in code here, and each has an expected failure.

| Issue | Why it stays |
| --- | --- |
| Revoked updates count toward the close; five idle rounds | Validators see the same as with a member that is down, or with slower training. Both attempts of [829](829-closes-and-copies-that-stay-open.md) failed on that |
| Silent holders cost about 45 s | A shorter read timeout excludes updates on slow links ([840](840-slow-holder-and-exclusion.md)) |
| An aggregator's member cannot replay a round | Nodes serve an aggregator only the rounds in progress. Serving ended rounds would open every update under the keys that it ever had |
| A later participant cannot read earlier models | The ledger forbids sharing those keys, and they also open the models of a reinstated member's suspension. `test_participant_that_joined_later_reads_an_earlier_model` is new |
