# The cost of a read from disk

A client reads a 60 MB blob in about nine requests to each holder. For each, the node read and hashed the 40 kB table again, and mapped new
memory for 670 kB of chunks. Nothing that came from disk was cached.

CPU milliseconds for one whole shard of 6 MB through `Reads.read_shard`, without TLS. Each figure is the mean of 100 reads, and the three
runs alternated, on a loaded machine. Each row adds to the one above.

| Change | First read | Repeated read |
| --- | --- | --- |
| None | 20.8, 23.0, 18.4 | 21.4, 22.9, 21.5 |
| Verified tables are cached | 18.6, 20.3, 19.1 | 16.9, 18.5, 17.3 |
| Reads from 256 KiB use pooled buffers | 12.0, 14.8, 15.8 | 11.1, 9.6, 12.7 |
| Chunks are cached at their second read | 10.8, 14.1, 16.0 | 0.6, 0.5, 0.6 |

I expected the table to matter most, but the page faults cost more. With TLS, on the cluster of journal/195, the nodes' CPU seconds were:

| 20 reads of 60 MB | Before | After |
| --- | --- | --- |
| Of 20 updates | 5.0, 6.4, 5.8 | 4.8, 5.1, 5.0 |
| Of 2 updates | 4.7, 6.3, 6.4 | 3.5, 2.8, 3.3 |

The cache's unit is a request's range, not a shard: all clients use the same ranges, and no read waits for a whole shard. It takes at most
64 MiB of what the round's shards leave of the node's 128 MiB. Scrubs, challenges and repairers use neither cache, so they still find damage,
also in a file's table.
