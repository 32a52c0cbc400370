# Review of the speed and repair changes

## Problem

The changes after 177ad21 added mirrors, a send queue, burst collection, postponed relocations, voided moves, new repair pacing
and standby promotion. Each was tested for its purpose. They were read once more, by a reader who wrote none of them, with
two questions: what did the removed code also guarantee, and what does one lying party gain?

## Findings

| | Finding | How it was found | Fix |
| --- | --- | --- | --- |
| 1 | **A leak, before it was committed.** Repair reads skipped the source's verification, since the repairer checks what it rebuilds. That verification was also the only check that the reader's blob header matches the shard root. A storage key could name an uncertified model's root under an update's header, and get ciphertext that its member can decrypt. Two candidate models that differ by one input reveal that input. | A docstring in `reads.py` stated the dependency | 500ec60: only an assigned shard is served unverified |
| 2 | **Repair could be stalled for ever, before it was committed.** A job waited while the config had changed in the last 3 s and a holder was unreachable. One member controls both. | Reading | 500ec60, 9effe56 |
| 3 | **An idle repairer could keep its turn.** Every config change restarted the takeover timeout of 45 s. This is older than 177ad21. | Looking for the other readers of the config, after 2 | The same: a member's changes count for 30 s in 4 hours |
| 4 | **Blobs could stay out of the repair queue.** Every config change restarted the scan of the assignments from the first. Also older. | The same | 500ec60: a scan finishes |
| 5 | The first fix of 3 ignored added and reinstated nodes. After a day without a node for a shard, all 14 holders would then have repaired every blob. | Reading the fix | 9effe56 |
| 6 | **Node state records had no limit**, and each stores a whole config at every validator. Also older. | Asking how cheap 2 to 4 are | bb2a40d: 128 per member and round |
| 7 | A voided repaired shard was deleted only after a read from the reinstated holder, the party that voided it. It could refuse, and the files stayed charged to the correct repairer until that reached its limit. | Reading | bf435b4: such a file was never assigned, so it needs no read |
| 8 | A server that sent a reply to no call before each refusal made a client with two keys reconnect without a pause until its timeout | Reading; the test then failed with `timeout` | 1198fce |
| 9 | A signal at the start of the demo was lost | A failed test; see below | c8c44a1, 73b129e |

Findings 2 to 7 have one cause: code that treats a change of the config as a rare event that operators make, while any member
can make one at will.

## The lost signal

`test_interrupted_demo_leaves_nothing` failed once, with exit status 4. A loop that sends SIGTERM within 150 ms of the demo's first
line lost it in 2 of 219 runs. The first guess was a finalizer, as in journal 52, but nothing had reached `sys.unraisablehook`.
A handler that prints its stack showed one location in all 3 losses of 390 further runs: `abc.register`, called while
`numpy.random` is imported. Cython's memory view support discards any exception there.

| Option | Verdict |
| --- | --- |
| Import it earlier | The test would pass, and the signal could still be lost |
| Block the signals during the import | Another thread receives them, and the handler still runs on the main thread |
| Send the signal again when an unhandled `KeyboardInterrupt` object is destroyed | It covers every library. Not built: asyncio and the workers recognize the default handler by its identity. |
| **Import it on another thread** | Chosen. No other module that a command imports has that code. |

The next 309 runs showed a second case: Python 3.11 wraps an exception from `__set_name__` in a `RuntimeError`, so an interrupted
import of a dataclass ended with a traceback. It is now reported as an interruption. In 357 runs after both fixes, every command
stopped with its message. One ended by SIGINT instead of with status 130, which a shell shows as 130 too.

## Read without a finding

| Change | Why it holds |
| --- | --- |
| Mirrors | The ledger decides what a mirror fetches, once, so a reader adds no memory. It serves a certified model only, to members only. One member is at most 1 holder and 4 pieces of a window of 10, so half complete and the hedge starts. |
| Close vote for a burst | The ledger still accepts the close only with every certificate. A member can fix the cutoff early with an update that it then invalidates, but only a lying leader can use that to leave out a later revocation, and it could already fix the cutoff with a proposal that never commits. |
| Burst collection | The wait ends 250 ms after the oldest update, which only a commit removes |
| Postponed relocations | They count against their sender's limit while they wait, and have 2 s of every 5 |
| `reinstatement_count` | It never decreases and node ids are never reused, so a skipped generation stays skipped. An entry that is newer than the config only makes the collector keep more. |
| Standby promotion | A false announcement or report can only make more aggregators work. The active set always has a correct one, whose silence releases the standbys. |
| Send queue | A lying node can claim the first turn, and holds one of 5 for 0.4 s |
| The buffer pool's collection | The threshold grows by half, so buffers in real use cause a bounded number of collections |

## Changes to existing fault tests

| Test | Change | Verdict |
| --- | --- | --- |
| `simulation/test_collection.py` (c80d372) | Repairers sign with their own config. A kept file must be assignable by a move now, not merely of the next generation. Two more planted bugs. | Stricter. Seeds, steps, weights and the three earlier planted bugs are unchanged. |
| `cluster/test_interrupted_repair.py` (bf435b4) | The reinstated holder is killed first | Stricter |
| `history/test_governance_changes.py` (beb1125) | Accepts "not a member" for the added member's log, from a call that began before the addition was confirmed | Agreed: that answer is right. The first version dropped those calls from the history; they now stay, so their duration is still checked. |
| `unit/storage/test_repairer.py` (9effe56, ef3cae0) | The new test of repeated node changes follows the new limit | As strict, with two more cases |
| `unit/adapters/test_reader.py` (7d02667) | Expects the new message for a tensor name that is not a string | As strict |
| `cluster/test_storage_node.py` (500ec60) | One more assertion, for finding 1 | Stricter |
| `cluster/test_local_cluster.py` (54bec33) | Also compares the command's output | Stricter |
| `unit/consensus/test_pool.py` (082e1a7) | The test of forwarding to two leaders uses a background record, and updates have a new test | As strict, for the new rule |
| `unit/consensus/test_scheduling.py` (14a6694) | Few updates are proposed at once only after the round's first, which has a new test | As strict, for the new rule |
| `unit/storage/test_pacer.py`, `test_rebuilder.py`, `support/repair.py` | A shared clock fixture, a new attribute and a new argument | No assertion changed |
| `support/faulty_storage.py` | Two more behaviors | The others are unchanged |
| `simulation/node.py`, `simulation.py` (0fa24d6) | One import, since `MemoryStore` moved | No change of behavior. The reviewer made it, so it had no second reader. |
