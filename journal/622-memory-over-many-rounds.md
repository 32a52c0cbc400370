# 622. Memory over many rounds

## Problem

A healthy aggregator kept 15 models instead of 7, because ended rounds waited for a full run of the cycle collector.

## Causes

I disabled the collector in each role, and listed what it then found. `tracemalloc` gave the rest.

| Cause | Change | Gain by itself |
| --- | --- | --- |
| A cancelled task keeps its exception, whose traceback references the round's frame, which references the task through its task group | The round drops its tasks and its group | Without the collector, at 4 MB: 66 to 126 MB in ten rounds before, and 61 to 61 after |
| A finished task is served for a minute, and the process never returns freed memory ([179](179-aggregator-threads.md)) | `malloc_trim` when a task is dropped | 219 MB after 20 quick tasks before, and 75 after |
| A closed `Client` kept its idle buffers | It frees them | Not measured by itself |
| The cache of checked receipts had 2,000 whole records as its keys | Its keys are digests | Not measured by itself |

Dropping only the tasks changed nothing: the group references its parent task too. In one of twelve runs, a ledger query that was cancelled with its task still kept
that task's rounds, through a cycle of its own. So the task also releases each dropped round's slices explicitly, and the test counts those, not the rounds' small objects.

## Result

`python -m benchmarks.memory --megabytes 2`, with 4 members. The cells are MB of anonymous and shared memory. The last row is from a second run, with 5 rounds before the tasks.

| | Four clients | Validator | Storage node | Aggregator | Its workers |
| --- | --- | --- | --- | --- | --- |
| Round 5 | 83 | 27 | 40 | 47 | 45 |
| Round 100 | 85 | 32 | 43 | 51 | 45 |
| Round 200 | 86 | 37 | 45 | 51 | 46 |
| 20 finished tasks | 111 | 33 | 44 | 75 | 45 |

The target of 10% is missed by the validator and the storage node after 200 rounds, and by most roles after the tasks. The Python objects that grow are bounded caches, which four members
fill slowly: 4,096 signatures, 40 configs, and a vote log until it is compacted. I did not separate SQLite's page cache from the rest.

After ten tasks the aggregator fell from 164 to 56 MB, and rose to 69 in the next round, whose buffers land in other holes of the trimmed heap. Trimming after every round would
return those too, but would put page faults before each model.
