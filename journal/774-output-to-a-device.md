# 774. `update get --output` replaced a device with plaintext

**Found by** a model that tested the client.

**Symptom.** As root, `--output /dev/null` replaced the null device with a file that had the update. A FIFO was replaced too.

**Cause.** An atomic write renames over any path.

**Fix.** Every such write refuses a path that is not a regular file. A link's target was already handled.

**Test.** `test_write_does_not_replace_a_fifo`. **Cost.** One `stat` for each write.
