# The keys of a finished task, and the last auditor

Entry 240 froze a finished task's readers by refusing every share of its keys. That froze the *keys*, although only the *organizations* needed it.
Every run with `plan.last_round` finishes, and afterwards a replaced auditor, a lost home or a reinstatement left nobody who could read it. The guard
for the last auditor skipped finished tasks, ran only in the client, and counted 80 zero bytes from any member as a share.
`tests/compatibility/chains/0.2.0-finished.tar.xz` is such a consortium, written by release 0.2.

## Who approves a later auditor

Storage nodes and bundles replay blocks without history, and must reach the same state. So whether a proposal has its approvals cannot depend on a
finished task's row.

| Option (none but the last was built) | Result |
| --- | --- |
| Keep finished tasks in the config | Each adds 6 kB to every stored config (243), for ever. |
| Keep only their participants there | One participant of any old task of two vetoes every new auditor. The upgrade would have to list the tasks of version 2, which no rule can enumerate, and their later auditors would need a second mechanism. |
| Store each admission's approvers, and count them when a key is shared | The proposal executes before the participants are asked, so they need a new kind of record afterwards. |
| **A change that names the task, the auditors and the participants** | The count needs only the proposal. Validators check the list against the history. `propose` adds one for each finished task, and `--withhold-task` avoids a veto. |

An auditor is approved if the task finished after its latest admission, or such a change followed that. An admission is what makes a new reader of a
running task too: an addition, a reinstatement, or a proposal that replaces the admin or decryption key. An auditor's own rotation is none.

The first rule also approved every auditor while a task's participants were exactly the voters, as for a running task. A review showed that this was
evaluated at the share, and not at the admission: `--withhold-task` had no effect on such a task, and suspending the only voter outside a task opened
it to an auditor from which it was withheld. Version 3 now needs the change in every case. The shortcut remains for an admission under version 2, if
the two sets were equal at the finish too, so most of those tasks need only `keys sync`.

`default` never leaves the config, and keeps the rule of a running task for auditors. Unless it lists its participants, the validators alone could
then give its final model to a later trainer. Two thirds of up to 1,000 trainers for every later admission would stop admissions, and a participant
list at the finish would refuse every later `--weight`. Its last round keeps the config of the finish, so the rule for shares uses that: a later
trainer gets the key only if the trainers were exactly the voters. Aggregators get no key of a finished task.

## The guard

The ledger cannot check a ciphertext, so only the recipient knows. `keys sync` in an auditor's home unwraps every generation of every task, and signs
that. The record names no generation: each later one is wrapped to that key, and aggregators verify it. It is void after an edit of the auditor's
entry, which covers a lost home, and after a new admission, which covers a suspension. So the rule needs no list of tasks.

A removal without another auditor's confirmation is refused. For a replaced decryption key, a refusal would break the runbook for a stolen admin key,
which must replace the thief's keys in the proposal that reinstates. It is a risk to accept instead. An auditor's own rotation is free, since its home
keeps the old secret or has already lost it.

## Invalid shares enlarged one reply

All shares of a generation were in one row, which is one reply of at most 16 MiB. Measured on release 0.2, with every member sending every trainer an
invalid share:

| Members | 40 | 80 | 160 |
| --- | --- | --- | --- |
| Bytes of the row | 299,299 | 1,196,899 | 4,787,299 |

That is 187 bytes a share, so by calculation a third of 520 trainers pass the limit, each with a tenth of its budget. Each further record also rewrote
the whole row. Refusing shares for the generation's first readers does not suffice: 74 liars create enough recipients by rotating their own keys. A cap
for the row would let liars displace a correct share. So a row that has 2,048 secrets continues in another, and a client reads on while a row is full.
