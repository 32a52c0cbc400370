# 1085. `--help` and `--version` exited with 1 into a closed pipe

**Found by** a model that tested the exit statuses.

**Cause.** They print while click parses the arguments, and only a command's own `BrokenPipeError` was converted.

**Fix.** They exit with 4, like every command.

**Test:** `test_closed_pipe_exits_with_4`.
