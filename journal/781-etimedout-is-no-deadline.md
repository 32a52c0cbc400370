# 781. `ETIMEDOUT` is not the caller's timeout

**Found by** a model that checked the code's assumptions about libraries.

**Symptom.** An operation that failed at once with `ETIMEDOUT`, as on a soft NFS mount, gave "timeout after 600 s", or a `TypeError` without a timeout. `keys sync --watch` would have taken it for its normal end.

**Cause.** Python raises `TimeoutError` both for that errno and for `asyncio.timeout`.

**Fix.** `run_with_timeout` and `wait_at_most` raise `UnavailableError` with the system's message if the error has an errno. The other handlers of `TimeoutError` enclose only waits for events and network calls.

**Test.** `test_etimedout_of_a_system_call_is_not_the_callers_timeout`. **Cost.** None.
