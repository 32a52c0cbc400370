# 1221. A lost log or a kill lost lines of the access log

Revises [750](750-reads-without-a-log-line.md).

**Found by** a model that read the journal and the manual.

**Symptom.** A server whose log had no reader or a full backlog sent shards to repairs without a line. `SIGKILL` lost the lines in its backlog.

**Cause.** The only other place for a line was the process's memory.

**Fix.** A read's line that the log does not take at once is appended to `access-TIME.log` in the data directory, before the first byte is sent. The server deletes its own
file once the log has taken every line, and names earlier files at its start. Repairs continue as before, however many logs are lost.

**Tests.** `test_repair_reads_nodes_whose_logs_have_no_reader_and_their_lines_outlast_a_kill`, and two in `tests/unit/test_access_log.py`.

**Cost.** One file write for each such line, without `fsync`. Operators archive the files that remain.

**Open.** If the data directory refuses the line too, nothing on the machine can record it. Refusing the read would make saved updates unreadable and
unrepairable whenever the disks that hold both logs and shards fill up, so the earlier behavior remains in that case.
