# 772. Calls outlasted their timeouts

**Found by** models that tested the client and the trainers.

**Symptom.** A call that began during `close`, a second `close`, and a call from `on_progress` never returned. An integration with `timeout=3` waited 120 s to report metrics.

**Cause.** `close` marked nothing until the event loop had stopped, and the callback runs on that loop.

**Fix.** `close` first refuses new calls, under a lock. Running ones raise `UnavailableError`, and a call from the callback raises `InvalidInputError`. The integrations' `timeout` limits the report, and `submit_update` no longer grants its timeout twice.

**Tests.** `test_close_ends_running_calls_and_refuses_those_that_start_during_it`, `test_call_from_the_progress_callback_is_refused`, `test_timeout_also_limits_a_report_of_metrics`. **Cost.** None.
