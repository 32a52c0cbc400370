# 1300. One validator's refusal passed as the ledger's

Revises [1028](1028-a-lagging-validators-refusal.md). **Found by** the history checker, with seed 70202, `--lifecycle` and one lying member, at 1eabf21.

**Symptom.** `list_records(validator=...)` raised `task_finished` a minute before the task finished. The checker took that as a statement about the ledger,
so `freshness` and `ancestry` failed for the later, correct reads. A script would have taken it likewise.

**Cause.** That call asks one validator, and passed its refusal on with the code that the validator chose.

**Fix.** Any refusal is `unavailable`, and says whose it is. The exception is a refusal of the home's key, which is true of that validator even if it lies.
The other calls to one server either suppress its errors or name it. The checker did not change.

**Test.** `test_refusal_of_the_selected_validator_is_not_reported_as_the_ledgers`. **Cost.** None.
