# 2090. Masked rounds in the one coordinator

## Problem

A masked round needs other measurements, the inspectors' seeds and a way to fail, but no second data path.

## Decisions

| Question | Choice | Rejected |
| --- | --- | --- |
| What ties a projection to its challenge? | `ProjectInput` names the statement, and its result counts only while that is the member's statement. | Keeping it by fingerprint: an announcement with the certified payload and another `attempt` then excludes the update. |
| Where does a partition's square sum go? | 16 bytes after its rows, so the attestation, the forwarded proofs and the evidence cover it unchanged. | A field of `PartitionClaim`, which is a stored format |
| When are the seeds requested? | Once the inputs are final, for any decision. They arrived about 50 ms after the decision on 44 machines. | After the decision, which adds a round trip |
| Who finds a seed missing? | A machine of the first committee itself, or from the threshold of any committee. | Only itself: inspectors that release to that committee alone then block the round for ever. |
| When is an attestation overdue? | The timer starts when the machine has the seeds. | At the decision: slow inspectors would make every standby compute. |

The masks of a slice need no update, so workers without slices expand them. For the 6 slices of one of 40 aggregators, with 4 workers on 3 cores,
in 7 alternating runs from the call to the encoded slices:

| Released seeds | In the slices' worker | In the idle workers |
| --- | --- | --- |
| 40, with no trainer absent | 48 to 68 ms | 32 to 42 ms |
| 378, with a third absent | 177 to 287 ms | 96 to 116 ms |

## The simulator

Symbolic payloads cannot have a wrong projection, sum or seed. `tests/simulation/rounds/masked` runs the production driver, readers and workspaces in virtual time on
payloads of 1 to 4 slices, at about 2.5 s a seed. 158 generated scenarios passed, and it catches 7 planted bugs. Its inspectors and storage nodes are stand-ins, its committees do not grow,
and it has no link rates and no cost of computing. So it found no bug, and missed the queue of [2091](2091-standbys-project-on-demand.md).

Ledger version 4 changed the symbolic simulator's consortium id, and so the holders. The standbys' read ratios of a healthy burst rose from 1.04 and 1.43 to 1.08 and 1.62, above the test's 1.05 and 1.5.
The code of 0.3 gives 1.06 and 1.56, and 1.08 and 1.58, under two other consortium names. So **those limits hold for one placement only.** The simulator now keeps that placement, and the limits stay.
