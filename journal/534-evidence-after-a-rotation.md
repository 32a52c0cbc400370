# Evidence after a rotation

## Problem

[133](133-evidence-and-restored-homes.md) let only current keys count, so that a thief's old signature accuses nobody. Its price was an exception to promise 3
that any member could take alone: submit, rotate the submit key, and sign another update. Aggregators had the same escape.

That entry also kept reservations in memory. After honest restarts of the validators, a restored home reserved the round again and signed
a second request. `test_second_update_from_a_restored_home_is_refused_without_evidence` fails that way without the file.

## Which keys count

| Option | Result |
| --- | --- |
| Every key that the member ever had | A key that was stolen once accuses its owner for every round, for ever |
| The current key, and the one with which the round opened, as in version 1 | Two rotations in one round escape |
| A new record that names its keys | Three new record types, and the ledger would still need each key's rounds |
| A row for each round and member with the keys that were replaced or installed during it | Chosen. A round without a rotation writes nothing |

A record names no key, so each key costs a signature check, and the budget allows 160 rotations at once. A row therefore keeps 20 keys, and
the round takes no update under a later one. An aggregator's budget of 16 rotations stays below that.

A thief can still accuse the owner for the rounds in which the key was in force. It could do that before the rotation too, and the ledger
cannot tell it from the owner. Rounds that began under version 2 keep the old rule, because a correct member could then sign again after a
rotation. Aggregators also had to remember each other's earlier keys: they had dropped a wrong attestation once its key was replaced.

## Reservations

A reservation had ended with its submit key. With the new rule, the runbook for a restored home, which rotates the keys, would have
produced evidence. It now belongs to the member and the round. So a member whose thief has reserved the round loses that round.

| Option | Result |
| --- | --- |
| A restarted validator reserves nothing until the next round | After a power loss everywhere, nobody can submit |
| An entry in the vote log | Its sync blocks the validator's event loop |
| One small file, rewritten on a thread, with one write for all reservations that wait | Chosen |

Such a write took a median of 12.6 ms, and at most 45 ms, in 200 runs on a busy disk. It overlaps the upload, whose shards need a sync as well.
A validator that loses its disk during the round forgets its reservations, and counts as one of the f faults.

## The operators' recovery

The manual said that `validator recover` loses only blocks that the `--absent` validators alone have. A present liar can withhold one too.
No rule can help: if no correct validator has the block or a vote for it, the history equals one without that block. The command is only
for more than f lost logs, which is beyond the tolerance, and such a loss needs a whole quorum of validators that are wiped, absent or lying.
The manual now states that condition.
