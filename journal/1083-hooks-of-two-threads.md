# 1083. Two Flower clients in one process slowed down, and then crashed

**Found by** a model that tested the fix of journal 992.

**How it showed.** With two calls of `run_flower_client` on two threads, each step took longer, until one raised `RecursionError`.
The end of one call could also raise "OrderedDict mutated during iteration" in the other's step.

**Cause.** Each call registered a global step hook, and wrapped the other call's hooks and wrappers again at every step.

**Fix.** One permanent global hook calls the hooks of the current thread. A user's hook gets one wrapper, which all monitors share.

**Tests:** `test_monitors_of_two_threads_share_one_wrapper` and `test_call_of_another_thread_can_end_during_a_step`.
