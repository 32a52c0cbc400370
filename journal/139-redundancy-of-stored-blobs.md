# The redundancy of stored blobs under governance

**Problem.** The config check knew only the code in force. Removing 3 of 7 members with `--set data_shards 8` was accepted
(`test_three_of_seven_members_leave_and_then_another_fails` got exit status 0), although every stored 10+4 blob then had 12 slots.
With the leavers off, one member with 3 shards made such a blob unreadable.

| Option | Result |
| --- | --- |
| Encode old blobs again | Not built. The shard root is signed by the sender, and all history would have to be rewritten. |
| Always refuse | Rejected: a consortium with too few nodes could never expel a member. |
| Warn in `propose` | Rejected: the proposer's client is not trusted, and the config can change before the last approval. |
| Let `propose` raise the caps by itself | Not chosen: caps decide what a failure costs, so the proposer should type them. The refusal names them. |
| The proposal states the result, and the ledger checks it | Chosen. |

A `Redundancy` change is an upper bound and not an exact match. Otherwise a member could block an approved proposal by adding a node.
Only a risk that grows needs one, so a config that release 0.1 accepted blocks nothing.

My first version compared with the previous config as it was. A leaver that drained its nodes first then made its removal look free,
although those nodes still held the shards. The baseline now counts them (`test_drain_before_a_removal_does_not_hide_its_cost`).

**Knowing the codes.** An audit bundle executes blocks without history tables, so the codes are in the config. A proposal appends the open
round's code when it replaces it; a code that never opened a round is not listed. For version 1, the upgrade record carries the codes,
and a validator compares them with its table of rounds. I did not measure that scan for a long history.

**Status.** If the active nodes have as many slots as a code has shards, every shard on another node has one to move to: otherwise the other
holders would fill every slot, and they are one fewer. The scan therefore runs the placement only for blobs of a code that does not fit.

A member can still drain or lose its own nodes, and so make an approved removal cost more than it states. Its last approval is then
refused, which is intended: the approvers would otherwise sign figures that are false.
