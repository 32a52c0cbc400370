# 755. A read-only directory of release 0.1 ended its node at each start

**Found by** a model that tested the operator's tools.

**Symptom.** A node on a read-only disk exited with `Read-only file system` if its directory had a file in `trash/` and no `owner` file.

**Cause.** Before it adopts such a directory, the node moves the trash back, and one failure ended that.

**Fix.** The failure is logged, and the file stays. The `owner` file cannot be written either, so the next start tries again.

**Test.** `test_file_that_cannot_leave_the_trash_stays_there`.

**Cost.** None.
