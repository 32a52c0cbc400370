# Approval by trainers

## Problem

Once the validator organizations are not the trainers, the governance threshold alone could add an auditor, who reads every
trainer's updates. The design asks for two thirds of the trainers as well.

## Choices

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Which proposals widen access | The ledger applies the changes, and compares the credentials before and after: the readers of `updates`, the aggregators' signing keys, and the readers' admin keys. An accepted exposure also counts. | A list of change types: new auditor, new aggregator and `update_readers`. It misses `--replace-key` for an auditor's decryption key or admin key, a reinstatement, and a new member under `aggregators = "members"`. |
| When that is decided | At each approval, under the config in force | When the proposal is made. Another proposal can set `update_readers` in between, after which a new trainer is a new reader. |
| Who proposes | Validator organizations | Every member. Open proposals are in the state that each block hashes, and 1,000 trainers could keep 4,000 there. |
| A trainer's approval of another proposal | Refused | Stored and not counted, which adds up to 1,000 names to each open proposal |

When the trainers are exactly the validator organizations, nothing changes, also with a threshold below two thirds.

## What it does not prevent

The validators alone admit, suspend and remove trainers, and replace the admin key of one that reads no updates. Enough of them
can do that first, and then obtain the approvals. Requiring the trainers for those steps too would make 667 of 1,000 approve each
admission, and would delay the suspension of a malicious one. The steps are on the ledger, and `docs/governance.md` states the limit.

Replacing a failed aggregator now waits for two thirds of the trainers.
