# 370 A reading of the goals and the manual

## Problem

A second reading of [347](347-design-review-before-release-0-2.md) listed seven possible simplifications. Also, no reader
had compared the acceptance criteria of release 0.2 with the tests of one commit. A model that wrote none of the product
did both.

## Simplifications

| Item | Decision |
| --- | --- |
| 347 says that `formats/config.py` has one job. | That was wrong: it also had the quorum and default arithmetic, which uses none of its types. That is now `formats/thresholds.py`. |
| `Client` and `Participant` each resolved the default task. | One function |
| `Origin` took positional booleans. | Named arguments |
| An audit query had a tuple assignment over several lines. | A search found about 20, and each is now one statement for each name. |
| `Observer._fetch_field` resembles `fetch_optional`. | Left. It also names a stage and records the error, and two more parameters would be longer than the three shared lines. |
| `find_parent_task` imports late. | Left, with a comment. The import loads numpy, and `client.api` does not ([52](52-command-start-up.md)). |
| A paragraph of the training page had uneven lines. | Rewrapped |

None was timed.

## Checks

| Run | Commit | Result |
| --- | --- | --- |
| All tests but the integrations, with a browser, a proxy and Prometheus | 6d0a6c5 | 4,031 passed. The 4 installation tests were skipped. |
| The integrations | b0a0db3 | 141 passed |
| The tests of the CI jobs for conda-forge's Python 3.15 and for the lowest versions | b0a0db3 | 451 and 1,343 passed |
| 11 scripts that had reproduced faults of release 0.1, unchanged | 6d0a6c5 | All saw the right behavior. Those for DeepSpeed and QLoRA were not run. |
| `examples/tasks/run.py` with its defaults | 6d0a6c5 | The slow member was in all 8 models, every loss fell, and every script exited. |

The last run matters because the example's test sets `min_updates` to 4, so it cannot lose the slow member.

In one script, `doctor` said that a validator which others could not reach "is recovering: it lacks 0 blocks". It now
says that the server has the latest block.

The manual's `fedvault` commands name only options that exist. Its glossary lacked the three servers, trainers, model 0,
proposals, bundles and epochs. 347 read only the source's docstrings; about 60 in tests and benchmarks also did not
begin with what the class is.

## Left

The repository has no license, no software bill of materials, and no hashes in `constraints.txt`.
