# 1264. Three tests that stay weaker, and five refusals that stay open

A model that wrote none of these changes checked their reasons against the code and the tests. It tried no fix in code for them.

## Weaker than in release 0.2

The other entries of [1070](1070-second-reading-after-the-last-fixes.md) are restored by [1260](1260-credit-for-repair.md), [1261](1261-early-loss-of-a-vote-log.md) and [1262](1262-copies-in-global-variables.md).

| Test | Verdict |
| --- | --- |
| Three aggregators falsely exclude an update as `unreadable` | The reason holds. The auditor's only input is a later read, which also succeeds if the holders have returned. So 0.2's dispute marks correct models after an ordinary outage. The false exclusion is still never confirmed, and alerts every member |
| A node keeps only its hash tables | The reason holds. An update's chunk is checked only by parity, and every group of the accused can include a tolerated liar, so 0.2's rule let liars have correct nodes declared lost. 0.2's test passes through a model's shard. A node that discards only updates raises an alert, and is one of the tolerated holders |
| An update from an abandoned model that names the current parent | The reason holds. Correct training can give the same bytes, and 0.2's distances both refused correct updates and accepted wrong ones |

## Known issues

| Issue | Why it stays |
| --- | --- |
| An aggregator's member cannot replay a round | Its client key has no right to others' updates, and nodes serve its aggregator key only blobs in use. A replay needs ended rounds, so a stolen aggregator key would then fetch and open its whole term. That is worse than the refusal |
| A home without a sketch waits for its earlier input | It has neither that update nor anything derived from it, so it cannot exclude a near copy. Continuing could disclose an update. The wait ends when the holders return or have lost it |
| A member's reserved update is revoked | The member has signed a request for it, and anyone can pair that with a second one. An exception would need a ledger rule that refuses evidence for two conflicting signed updates, against promise 3. It costs one round, after a rollback, a crash and a revocation |
| A holder below 5 kB/s | Every minimum has a rate below it, and without one a liar stalls a round for good. `tests/unit/network/test_slow_bodies.py` requires the timeout at the same rate |
| Memory for decoding | Refusing by length would admit only 2 MiB, but a correct validator's envelope can have several blocks of 1 MiB. Counting items first needs a second parser on the event loop, and a limit below the densest valid blocks would let a liar get correct validators' messages dropped |
