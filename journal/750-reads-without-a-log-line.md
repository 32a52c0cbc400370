# 750. Blobs were served without a line in the access log

**Found by** a model that read the journal and the manual.

**Symptom.** A server whose log had no reader, a full disk or a full backlog dropped the line and sent the blob.

**Cause.** [533](533-a-blocked-log.md) preferred rounds to the log in every case.

**Fix.** A line that cannot be written stays in the backlog. While that is full, or the pipe has no reader, the server refuses reads as
`unavailable`. A repair's reads continue, because a failed log must not cost redundancy.

**Test.** `test_only_repairs_read_while_the_log_would_lose_their_line`, `test_line_that_a_full_disk_refuses_is_written_later`.

**Cost.** A server with a failed log counts as down for readers. A kill still loses the backlog, and a repair's lines beyond it are only counted.

**Review.** A model that tested this fix found that such a node still took shards and showed as healthy, while 7 of 8 saved updates were unreadable.
The disk check of every server now reports the log. A storage node refuses uploads, is not ready and does not reinstate itself, so the validators
declare it lost and repair reads its shards. `test_node_whose_log_has_no_reader_is_reported_and_takes_no_shard` shows it.
