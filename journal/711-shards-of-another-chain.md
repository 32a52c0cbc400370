# 711. Storage nodes hung on, or deleted the shards of, another chain

**Found** by models that tested the runbooks and disk faults. After `recover --absent` had lost blocks, every node was
`ready` and refused each upload, so rounds never resumed. A node without its database followed the second chain, and
moved the first one's certified shards to the trash.

**Cause.** A node's catch-up compared heights, not blocks. The collector took "this chain has no such blob" for "never
certified".

**Fix.** A replica that the read barrier's head does not reach is rebuilt. The collector deletes an uncertified file
only if the database records its upload, and otherwise keeps and reports it.

**Tests.** `test_rounds_resume_and_the_shards_of_the_lost_round_stay`.

**Cost and limits.** Uploads that were abandoned but not yet collected when a database was lost stay on the disk. A node
that runs through the recovery notices only once the new chain passes its height, so the runbook restarts it.
