# 2010. The ledger's rules for masked rounds

**Problem.** Storage nodes and bundles execute blocks without the history tables, and must reach the same state. A masked
round needs earlier norms, 1 to 4 kB of claims from each sender, and a link between the payloads of one adapter.

| Data | Where | Why |
| --- | --- | --- |
| Context, baseline and clip factors | The state: 3.7 kB with 40 trainers, against 2.1 | Clients and inspectors get them with a proven head |
| The senders' claims | One row for each task and member, which the next round overwrites | Only validators check a decision against them. A row for each update would store each claim twice |
| A restored model's norms | The `roll_back` change, which validators compare with their row | A replay without history cannot look them up |

Validators recompute the whole decision, and compare encodings, because `-0.0 == 0.0`. The first committee is trusted only with
the three reasons that need the payload.

**Revoking a resubmitted adapter.** After a round without a model, the same adapter has another masked fingerprint.

| Option | Result |
| --- | --- |
| The revocation marks the later certificate too | Rejected. A replay without history cannot relate them, and neither can a reader of the chain of revocations |
| An adapter is certified once | Rejected. Every round with too few updates would cost all trainers their work, although no seed was released |
| The ledger refuses the revocation until the latest certificate is revoked | Chosen. A refusal needs no agreement with replays, and a committed revocation always keeps the adapter out |

The rule against another member's copy does not apply: both fingerprints are claims, so a liar could block their owner.

**Recovery.** `validator recover` can lose a decision whose seeds were released, so it must end the masked rounds. One validator's
record would let a liar end every round. Over f records of recoveries may never come, because the first recovery restores the
quorum, and the others rejoin without one. Over f lost logs alone would end a round after ordinary disk replacements. So a round
ends after over f lost logs, of which one is a recovery. A decision can still commit before the last such record; the inspectors'
own log of releases covers that.

**Cost,** in CPU ms of a validator with SQLite, from six runs on a loaded machine, with cached signatures:

| Trainers | Block of all updates | Decision | Model record | Bytes of an update |
| --- | --- | --- | --- | --- |
| 40, plaintext | 15 to 21 | 6 to 8 | 1 to 2 | 553 |
| 40, masked | 13 to 16 | 9 to 11 | 4 to 5 | 3,153 |
| 100, masked | 57 to 67 | 24 to 33 | 13 to 19 | 5,075 |

**The rule against copies** built a key for each member. It now scans the rows that exist. For 400 updates among 1,000 members, a
validator's block fell from 760 to 1,210 ms to 180 to 200, and a storage node's from 620 to 810 ms to 46 to 50. A first measurement on
empty tables showed no gain: there, each lookup of a missing key verifies its neighbor, which is the config's large row.
