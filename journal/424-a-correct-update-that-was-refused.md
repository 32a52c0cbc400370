# 424. A correct update that was refused

## Problem

At 91e6d99, a history run with 40 members and power loss (seed 43003) failed `errors`. Two honest members got `replay` for an update that they had made from the
latest model. Both were saved again in the next round, and every other check passed.

I first suspected that a power loss had reverted their unsynced training logs. It had not mattered. Each member's reader thread had fetched an abandoned model
after its last submission, so by [336](336-inferring-the-parent-and-the-task.md) the distances decided about its next update. Both updates had also drawn the load's rare
noise of 50 times the usual size. With only 7,500 elements, such noise has a larger component along the difference of two models than that difference itself, so
the comparison is nearly random. That component shrinks with the square root of the element count.

The checker knew only the earlier rule, that the home's last read is an abandoned model. 336 added the second rule and accepted its false refusals, but did not
tell the checker, and the manual named only a restart as their cause.

## Options

| Option | Verdict |
| --- | --- |
| The client accepts an update if the distances differ by less than chance | It would then also accept large updates that do start from a poisoned model. A refusal loses nothing, and `--parent` overrides it |
| The load names each parent, or reads no abandoned model | A lighter workload, which no longer runs the inference |
| The checker accepts `replay` after any read of an abandoned model | A client that compared wrongly, or never stopped comparing, would pass |
| **It also requires that no new update was saved since that read, and recomputes both distances** | Chosen |

The recorder now keeps a refused update. The manual names the cause.

I regenerated both updates from the seed, and their fingerprints matched. They were 4.05558 and 4.12029 from the parent, and 4.05548 and 4.12025 from the named
models, which were 0.026 and 0.034 from the parent. With them, the failed history passes `errors`.

## Second reading

A model that wrote neither change read this one and f70fdae.

**The test was wrong, not the client.** Both homes had read an abandoned model since their previous update, and the client did what 336 chose. One had read model 5
and was refused for model 4, because the client also compares the four newest abandoned models. The run's second task has a third such refusal, also with the large
noise: 3.01587 from the parent, and 3.01496 from model 13, the home's last read. The earlier rule had accepted it without any distance.

**The replacement was not as strict as it could be.** With these corrections and the three regenerated updates, both tasks' histories pass every check.

| The checker accepted | Correction |
| --- | --- |
| In `durability`, a refused update's payload as proof that the final read had returned it | The recorder stores it under another name |
| Any `replay` if the last read was an abandoned model | The load reads the parent first, so the distances must always hold |
| Any abandoned model as the nearer one | Only one that the home has just read, or one of the four newest |
| A model that a later rollback had restored | It follows the rollbacks from the last one |
| A comparison after an intervening update that was refused | Only a timeout or another retryable error leaves the read pending |
| Such a refusal with `skip_checks` | A violation |

**f70fdae gives no wrong result and blocks nothing.** It changes only the draft, `--accept-risks` overrides it, and the settings that a refusal suggests never lower
`parity_shards`. The runbook for leaving passes, and the changed test keeps its assertions. A proposer with a modified client can omit the `RISK` line or sign one with
false numbers, because nobody recomputes it for a new code. It cannot hide the change: `governance list` prints both shard counts from the signed proposal.

It missed one sequence. With caps of 2, a change from 2+3 to 2+2 is no risk. If another proposal raises the caps to 3 in the same round, only 2+3 counts as stored,
so neither had a `RISK` line, although new blobs no longer survive the loss of a member. The previous code is now rated with the previous caps.
