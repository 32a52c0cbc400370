# Second review of tasks and erasure

Another reader checked the fixes of [300](300-review-of-tasks-and-erasure.md), what it left, the storage nodes' repair and
collection, the upgrade and a home's files. This was a short reading with unit tests, and no lying member ran on a cluster.
Each missing refusal first had a failing test; the effects on erasure and `audit impact` were read from the code.

| Fault | Who can cause it | Fix |
| --- | --- | --- |
| After a round without a model, an update could be certified again in another task with the same parent. `audit impact` then missed that task's models. An erasure searched only the named and the latest certificate's tasks, so erasing the second copy left the first one stored. | One member, also by accident | The ledger refuses a fingerprint outside its first task. |
| A member could store 16,400 tiny parts of proposed models, and each write reads the size of all of them up to 17 times. | One member | A member has 528 parts. |
| Thirteen members could keep 26 GiB of proposed models on an aggregator, whatever its disk's size. | The tolerated liars | A member has at most an eighth of the free space, so 13 leave (8/9)^13 = 22% of it. |

## Options that were rejected

- **Searching every task for an update's copies.** The ledger has only a fingerprint's latest use, so each reader would scan all
  tasks, also finished ones. The repeat was already refused while the first round ran, and after any model.
- **One limit for all members' proposed models.** Liars would fill it, and block every new task.

## Left as it is

- A finished `default` keeps its participants' veto over new readers. Approvals are counted from the config, in which a task is already
  finished while its decided round still runs and its keys can still be shared. Dropping the veto there would let a reader in
  without them. The veto delays a change, and leaks nothing.
- `audit impact` does not follow a model that a proposal makes model 0 of another task.
