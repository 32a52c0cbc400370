# One rule for the participants' approvals

## Problem

Version 3 asked a task's participants through three overlapping predicates: a wider set of readers, the same with suspended
trainers, and a change of the approvers. Each had exemptions for trainers that are validators. Five tested sequences let the
validators alone add a reader: removals, suspensions, a role change, a key change, and a key change after the task's finish.

Masks add more to guard: inspectors, `min_updates`, weights, `initial_bound` and investigations. A fourth predicate would have
inherited all five sequences.

## Options

| Option | Result |
| --- | --- |
| Every change of readers or trainers needs both tallies, also a suspension or removal | Closes all but the finished task. But once over a third of the trainers are gone, nobody can remove them, and `default` then blocks every new auditor for ever. |
| Suspended participants do not count | The validators choose the electorate. |
| Every new task needs its participants | 50 ledger tests failed in their setup, and nothing is gained: the validators can fill a new task with their own members. |
| **Compare grants, and exempt only suspensions, reinstatements and removals** | Closes three of the five for plaintext tasks, and all five for masked ones. |

## Choice

A proposal needs two thirds of a task's participants if it adds a *grant* or changes the trainers. Grants are a set, computed from
the config with every suspended trainer active, so the rule is one subset test. A new task is compared with `default`.

The exemption for removals is safe in a masked task. It always has `min_updates` >= 2g + 1 active participants, only they can lower
that number, and g are under two thirds of 2g + 1.

Version 3's predicates stay in `ledger/v3/approvals.py`, for replays. So the rule deletes no code.

## Paths that the first design missed

- **Weights.** The exposure check allows one update to be 19 times the others together. With 3 colluders among 7 inputs, a weight of
  100 against 1 would make the victim 97% of the rest. Weights are grants in a masked task.
- **A finished task has no minimum of participants,** so removals could empty an investigation's electorate. It is therefore the
  round's trainers, in any state. Their keys are unguarded after the finish too, so a replaced one refuses the investigation.
- **The auditor of an approved investigation** could get new keys afterwards. The approval then ends.
- **Inspectors added while no task is masked** would be unseen by those who later approve the masks. They are grants of plaintext
  tasks too.
- **Inspectors changed while a new task's proposal is open.** Its participants guard nothing yet, so that outdates the proposal.

## Which inspectors can read

Any member or auditor counts, also one that only stores. The config does not record every former holder of the `models` key, such
as a trainer that lost its role while suspended. Names and signing keys are never reused, so the only comparison left is a
decryption key that is the X25519 form of an inspector's key. New keys under a new name are undetectable, and only the approval
guards against them.

## Cost

Median milliseconds of `count_approvals` for a change of one link rate, of 5 calls on a shared machine:

| Members, tasks | Version 3 | Every key as a grant | Names as grants, and one comparison of keys |
| --- | --- | --- | --- |
| 4, 1 | 0.04 to 0.07 | 0.17 | 0.12 |
| 40, 1 | 0.09 | 1.2 | 0.21 |
| 100, 16 | 12 to 22 | 41 | 5.9 |
