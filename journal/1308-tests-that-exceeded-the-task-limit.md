# 1308. A module's tests exceeded the limit of 16 tasks

**Found by** a full run, in which three tests of `test_optimizer_copies.py` could not create their task.

**Cause.** The tests of a module share a cluster, and many leave their tasks running. That module had grown, so it failed whenever one worker got enough of its tests.

**Fix.** At the limit, the task factory of every integration test first finishes the oldest task. No assertion or product code changed.
