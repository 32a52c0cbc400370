# 240 Tasks as views

## Problem

A consortium was one run of one adapter: `Config` had one rule and one pair of keys, and `State` one round. A new rank needed a new
founding. Before the change, 126 lines in 56 source files read `state.round`, and 619 lines in 106 files a `round_number`. Version 1
blocks, states and configs must keep their digests.

## Where a task's fields live

| Option | Result |
| --- | --- |
| `state.tasks[name].round` everywhere, and separate version 1 types | Rejected without building it: every rule would exist twice, or version 1 would need a conversion around each digest. |
| One ledger for each task | Rejected: 16 instances of consensus, and no order between a suspension and another task's update. |
| **One selected task at the top level, the others in a list, and `for_task` swaps them** | Chosen. The rules, the coordinator and the client's submission stay those of one run. |

The swap loses nothing, and a digest is that of the form that selects `default`. So a rule can change a view and `apply_record`
selects `default` again. The cost is that code which forgets to select gets `default` and no error. A decoder refuses any other
selection, or a validator could hand a client a state with the right digest and the wrong round. `LedgerClient.for_task` is the same
idea for readers, and is why the aggregator's round needed only renamed fields.

## How a round is named

| Option | Result |
| --- | --- |
| A `task` field in each struct | An array encodes its trailing defaults, so each of nine stored types would need a second tag. |
| The task's index in the high bits of the number | No format changes, but every message and subtraction would be wrong in a way that no type shows. |
| **`RoundId`: a number for `default`, or `[task, number]`** | Chosen. Version 1 bytes stay, and every signature, key derivation, placement and table key that had a round binds the task. |

`["default", n]` is malformed, or one round would have two names and a member two certified updates.

## What went wrong

`Config` grew to 17 fields, and every version 1 digest changed although the new fields were left out. msgspec chooses a map's header
from the number of declared fields, so it wrote the 3-byte form for 10 entries. `SetParameters`, with its tag, already had 15. The
task's fields moved into one `TaskSet`, another task's parameters into a wrapper, and a test now bounds every map type at 15.

## Finished tasks

A finished task moves to a history table, so 100 of them leave the config and the state byte for byte as they were (`test_tasks.py`).
Three things would otherwise have been lost with it:

- **Rollbacks** stay in the state, because an export must prove that it lists all of them. Each needed a proposal, so they are few.
- **Readers** are frozen. The participants have left the config and cannot approve a later auditor, so no key is shared any more.
  Storage nodes keep the task's row, to refuse other members.
- **Former readers** of other tasks are one list without rounds. It only ranks a member last as a repairer, so too many do no harm.

A decided round still gets its model, because that model counts as disclosed.

## Blocks

A record that ended a round used to end its block. Eight tasks that finish together would then take eight blocks in turn. Other
tasks' round records may now follow it. A bundle still starts from a state in which its own round is empty.
