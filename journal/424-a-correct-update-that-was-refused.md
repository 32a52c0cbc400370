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
