# 2424. The origin of a saved whole model

A task inherits the revocations, rollbacks and disputes of the model that its model 0 copies. They were matched by fingerprint. A tester created tasks from the untouched output of `model get`:
for a `bfloat16` checkpoint and for a state dict with BatchNorm, `audit impact` listed no derived task, and the new models had no warning. Saving rounds the first, and the second gets other scales.

| Option | Verdict |
| --- | --- |
| Keep the source's scales | Leaves the rounding. |
| Read every task's model 0, and compare values | Needs access to each task, and a tolerance. |
| A field of the task's definition, which the ledger checks | A new rule and encoding for the same claim. |
| **The spec's `origin`, from the file's metadata** | Approvers see it, and the ledger needs no change. |

The field is the proposer's claim. A false one only adds warnings, and an exact copy takes precedence. Readers follow it only to a model that was committed before the task's model 0, so there is no cycle.

A proposer can omit it, as it could always change one bit, and `save_pretrained` drops the metadata. An offline bundle has only its own task's spec, so it follows such a link from that task but not from
an earlier one. An exported record has no spec, and follows none.
