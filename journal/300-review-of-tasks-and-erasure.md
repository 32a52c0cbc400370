# Review of tasks, erasure and annulment

A reader who had not written them checked the new rules, handlers and access checks against the promises. Each fault below but the
forwarded reads first had a failing test. No way was found for a non-participant to read an update or a model, or for a signature to move between tasks.

| Fault | Who can cause it | Fix |
| --- | --- | --- |
| Nodes remembered an erasure by shard root. A member certified another blob's root under its own header and had its update erased. Every node then refused the other blob, and deleted its spare copies. | A member with all holders of one blob: 14 of up to 33 tolerated liars among 100 members. Then a harmless-looking proposal. | Nodes keep the whole blob, and a file's verified header decides. |
| A repairer's upload limit was 256 times the largest shard of the unfinished tasks. No node took one shard of a much larger task that had finished. | Nobody: a small `default` suffices | Finished tasks count for that limit. |
| A refused proposal of 1,271 bytes, whose spec decompressed to 260,000 tensors, took 75 ms of CPU time. The limit of invalid bytes admits 10 a second, and 158 at once. | One member | A definition states its size. The pool's quotas count it, and a proposal has 1 MiB of specs. |
| An annulled revocation was valid again, and a validator could answer a later revocation with the annulled record. | One member, unless the key was replaced | After an annulment, the reason starts with its ledger index. The client requires that of the proof. |
| A proposal could finish a task and remove every aggregator of its decided round. Planning that round raised `ValueError`, which stops an aggregator for all tasks. | The approvers, by accident | Refused, unless it also rolls back. |
| Approvers see only the fingerprint of model 0. From a parent with a NaN, every correct update is excluded as `non_finite`. | One proposer | Aggregators check the header and the values before they publish it. |
| Approvers read "set data_shards = 1 in the task 'toy'" for a change of the whole consortium. | One proposer | The description states each parameter's scope. |
| Reads that an aggregator forwarded counted against its own limit at the holder, after which its own reads were paced like an audit. | One aggregator | They have a limit of their own. |

## Options that were rejected

- **Unique shard roots on the ledger.** A holder sees a root before its certificate, and could certify it first.
- **A limit on a spec's compression ratio.** Real specs repeat themselves, so a ratio that admits them all still leaves a large factor.
- **Counting every spec as 1 MiB.** One mistyped proposal would throttle its member for 32 s.
- **Remembering the annulled record's digest.** Version 1 wrote no such row, and a second signature of the same revocation that never
  committed would stay valid. A new signed field would change the digests of version 1 records.

## What found nothing

A throwaway generator made 60 histories of 500 random steps on 7 members: rounds, and approved proposals of tasks, participants, roles,
erasures, annulments, rollbacks and tags. After each block it compared the state with a replay without history, and with up to five
replays from earlier blocks. They never differed, and no rule raised an unexpected exception. It missed the `ValueError` above, which
needs three changes in one decided round.

## Left as it is

- Five lying holders can withhold an update from the aggregators and serve it to an auditor, who then disputes a correct round. That is
  beyond the store's tolerance, but within the ledger's.
- Over a third of one task's participants can block a new aggregator or auditor for all tasks, until a proposal suspends them or
  finishes that task. A finished `default` keeps this veto, because it also keeps its `update_readers`.
- `audit impact` follows one task. An update of a round without a model can be certified again in another task with the same parent.
- Each member can keep 2 GiB of proposed models on every aggregator, on the disk that also takes the slices beyond the memory limit.
