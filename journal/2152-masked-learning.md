# Learning through a masked cluster

## Question

Do the masks' rounding and their clipping, which lags one round, cost any learning? The goal is FedAvg's held-out loss within 0.2%,
with weights of 100:1 and a warm-up.

## Measurements

`python -m benchmarks.masked_learning` fine-tunes MiniLM with AdamW for 12 rounds of one epoch, of which 3 warm up. Every update goes
through `Client` and a running local cluster with 4 server members and one inspector. FedAvg is a float64 mean of training on the same
batches. *Plaintext* is the default rule of a plaintext task, computed without a cluster.

| Scenario | Seed | FedAvg | Plaintext | Masked | Against FedAvg |
| --- | --- | --- | --- | --- | --- |
| `forty`: 400 to 4 examples | 1 | 1.119044 | 1.119044 | 1.119052 | +0.0008% |
| | 2 | 1.220217 | 1.220217 | 1.220227 | +0.0008% |
| | 3 | 1.254983 | 1.254983 | 1.254992 | +0.0007% |
| `dominant`: 8 members, 1,600 to 16 | 1 | 0.9417 | 0.9457 | 0.9393 | -0.25% |
| `outlier`: 8 equal members, one sends 5 times its change | 1 | 1.6322, without the outlier | 1.5621 | 1.5678 | |

In `forty`, nobody is clipped in any round.

**The outlier** is excluded as `over_bound` in round 1, and is an input of each of rounds 2 to 12, with a clip factor of 0.34 to 0.45.
No other member is clipped. Its larger steps help this short run, so the loss says nothing about the rule.

**A dominant member is clipped during the warm-up, which misses the goal in short runs.** In `dominant`, the largest member has 69% of
the examples:

| Round | 1 | 2 | 3 | 4 | 5 | 6 | 7 to 12 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Its clip factor | 0.49 | 0.62 | 0.96 | 1 | 1 | 1 | 1 |
| Masked against FedAvg | +1.1% | +14% | +11% | +2.7% | +1.0% | +0.3% | -0.3 to +0.4% |
| Plaintext against FedAvg | +0.9% | +3.0% | +1.8% | +0.6% | +0.2% | +0.3% | +0.2 to +0.6% |

Round 1's `initial_bound` is the same for every size, and this member's norm is twice that. Its norm is also 45 times the median, so
the median rule would have clipped it in that round, and the client applies that last factor to round 2.

The first version of the small test had 4 rounds and members of 400, 40, 8 and 4 examples. It ended 0.58% above FedAvg, and stays as a
known issue. The passing test is the warm-up of `forty`.

## Not tried

Scaling `initial_bound` by the member's size, as the later bounds are, should remove round 1's clipping. It changes a ledger rule, and
gives a liar with a large weight more in that round.
