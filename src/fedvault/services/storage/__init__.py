"""The storage node: uploads, reads, repair, scrubbing and garbage collection."""
