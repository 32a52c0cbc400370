# 2381. The certificate still follows the shards

In [2002](2002-where-a-masked-round-spends-its-time.md), the certificate followed the attestation by about 1 s, while 14 holders pulled their shards. A model can be recomputed from its saved inputs, so it could be certified first.
What would that gain, and what else delays the slowest member?

## The upper bound of certifying first

Commit 2f0a3663 is an unsafe experiment, which the next commit reverts. The record has false receipts, and the holders pull 2 s later, so it shows about the most that a safe design could gain.
Each block is one set of 44 machines, with 40 x 60 MB and arrivals over 20 s. The variants ran one after another, and the machines' speeds drift. Seconds in each of four rounds:

| Jumbo hosts, d7447a6b | Close-to-model | From the attestation to the certificate | From the attestation to the last member |
| --- | --- | --- | --- |
| Store first | 1.26, 1.66, 1.54, 1.53 | 0.44, 0.53, 0.50, 0.35 | 0.62, 0.72, 0.77, 0.58 |
| Certify first | 1.40, 1.10, 1.15, 1.51 | 0.20, 0.24, 0.19, 0.17 | 0.53, 0.53, 0.62, 0.65 |
| Certify first, [8 bits](2380-a-model-delta-of-8-bits.md) | 1.08, 1.13, 1.29, 1.06 | 0.18, 0.16, 0.18, 0.18 | 0.30, 0.48, 0.71, 0.52 |
| **Stock hosts, f0c11d16**, with the first three changes below | | | |
| Store first | 2.17, 1.65, 1.74, 1.22 | 1.29, 0.60, 0.76, 0.63 | 1.37, 0.99, 1.16, 0.90 |
| Certify first | 2.41, 1.77, 1.95, 1.83 | 0.24, 0.25, 0.16, 0.22 | 1.81, 1.12, 0.74, 1.14 |
| Store first, 8 bits | 1.49, 1.88, 1.57, 1.56 | 0.58, 0.43, 0.73, 0.89 | 0.94, 0.56, 1.02, 1.00 |

Certifying first brings the certificate 0.3 to 0.6 s earlier. The last member gains 0.09 s on jumbo hosts, and nothing on stock hosts, because its download ends later than the certificate. 8 bits gain about 0.2 s on stock hosts, which is within the spread.

## Designs that were not built

| Design | What it needs |
| --- | --- |
| The first record ends the round, and a second adds the holders | 2111's list. Also, each rule that protects a decided round must protect an unstored model: a finish, a rollback, a drain, a change of the code, an erasure, and the loss of the round's key. Most of them would refuse a proposal at random times. Aggregators and nodes would work one round behind the ledger, and the collector must keep shards of an ended round. |
| The first record only fixes the model, and the usual record ends the round | Almost nothing on the servers: a restarted aggregator repeats a decided round today. But a trainer would hold a model before the next round has pinned its plan, and its next call could find the parent still current. |
| No second record: the default holders are listed without receipts | A dead holder leaves the model with fewer shards until it is declared lost, so the recomputation must work for ever. |
| Holders build the table from their sources' rows, and store before the attestation | It saves two message delays, but then waits for the shard's transfer and write. I estimate 0.05 s. |

## What was changed

The jumbo logs showed other causes. The first three changes were in the stock run together. None was timed by itself on separate machines, or again on jumbo hosts.

| Cause | Measured before | Change |
| --- | --- | --- |
| A member applied and hashed its deltas only once it had the hash table | Up to 0.35 s between the table and the end of a slow member's download | It does that on arrival, with the key that the round pins, and later compares the hashes. |
| Publishers replaced default holders that had once failed or been slow. Those had read their shards already, and the substitutes had not begun. | 2 or 3 substitutes in three of four rounds. The fourth had the shortest wait for its certificate. | Every default holder is asked. A suspect one is hedged at once, and the faster node wins. |
| A member asked for the head after the model's record | A round trip, or the hedge of 0.75 s if its own validator was silent | The record comes with the state. |
| `model get --wait` imported modules after the certificate | 54 to 75 ms, or 101 ms without a parent | It imports them before the wait. 12 ms remain. |
| An aggregator kept each computed slice in memory for two rounds, and each delta twice | 1,180 to 1,510 MB in the main process, with 4 aggregators and a 400 MB model, and already one copy of a delta | Beyond 200 MB, a round's slices go to an unnamed file: 470 to 540 MB. A holder reads at most 8 MiB at once. |

With 4 members and 60 MB on loopback, a waiting `Client` returned 0 to 0.03 s after the certificate, or 0.03 to 0.11 s without its parent. The command, which also saves the adapter, took 0.10 to 0.30 s, or 0.35 s.
A member that had missed the round and had no parent read the model in 0.13 to 0.56 s. The machine was busy with other work.

## Failures

On the stock hosts, close-to-model was 2.43 s with 7 members' servers killed 3 s after the last submission began, and 1.79 s with them paused. Each is one round. The certificate followed the attestation by 1.2 s in both, and three to five substitutes pulled shards.

`benchmarks.round_end_faults` pauses servers just after the close. It has 12 members and a small model on loopback, so it shows the timeouts, and not the transfers. Seconds until the last member has the model:

| No failure | The next leader | An inspector | A region |
| --- | --- | --- | --- |
| 1.09, 1.34 | 1.55, 1.40, 2.40 | 0.88, 1.17, 1.11 | 1.61, 1.45, 2.08, 1.62, 1.54, 1.59 |

The timeouts on that path are 0.5 s for a silent leader, the typical pull plus 0.5 s for a holder, the typical read plus 0.2 s for a source, 0.1 s for the table, and 0.75 s for a member's own validator. Aggregators ask all inspectors at once.
If all aggregators become silent after the certificate, a member that lacks a slice waits 10 s before it asks the holders.

## What stands in the way

- **Stock hosts: the slowest machine's receive rate.** The median member has the delta 0.8 to 0.9 s after the median aggregator has computed, with peaks of 500 to 800 Mbit/s. The last one takes 1.0 to 1.45 s, usually on one of three machines that reach 200 to 450 Mbit/s.
  Readers avoid those as sources already: the slowest one sent 3 to 5 MB in three of the four rounds, against a median of 42. Duplicates add 3% to a member's bytes. Only fewer bytes help.
- **Jumbo hosts: the attestation.** It came 0.5 to 0.95 s after the last `saved`, and a commit takes 0.2 s more. Slow machines needed 0.3 to 0.45 s to compute their slices, against a median of 0.1 s. Even with both experiments, no round reached 0.9 s.
  Certifying first is worth another measurement once the last download ends 0.2 s before the certificate.
