# 1007. False exit statuses with closed standard streams

**Found by** a model that tested the client.

**How it showed.** After it had saved the update, `submit` aborted if its input or output was closed, and exited with 1 for a closed pipe.

**Cause.** libuv took the free descriptor, and asserts that it closes none below 3. click turns `EPIPE` into status 1.

**Fix.** Free standard descriptors are opened on `/dev/null` before a loop is created. A closed pipe exits with 4, like a full disk.

**Tests.** `test_event_loop_closes_in_a_process_without_a_standard_descriptor`, `test_closed_pipe_exits_with_4`.
