"""The archive: a node moves the shards of old rounds to its member's S3-compatible bucket (journal/2500).

An object is a copy of its shard's file, and a read verifies it like the file. `object_store` sends the
requests, `index` records which shards are where, `shard_archive` reads and deletes them, `mover` moves them,
and `checks` probes and lists the bucket.

A file is deleted only after this process has read its object back. A shard is damaged only if its object is
wrong or missing, or fails while the bucket passes a probe. So an outage starts no restoration.
"""
