# Writing shards: rename, huge pages and buffer lifetime

## Problem

A burst writes 560 shards of 6 MB, and each receipt waits for two syncs. The guess was that a temporary file and a rename would
cost a second journal commit, and that writing to the final name would be clearly faster.

## Measured

A prototype with one process for each node, `O_DIRECT`, `fsync` of file and directory; 32 cores, ext4 without a journal. Wall
seconds of three alternating runs:

| Variant | 160 nodes, 560 shards | 14 nodes, 14 shards |
| --- | --- | --- |
| Temporary file and rename | 1.16, 1.32, 1.38 | 0.041, 0.057, 0.138 |
| Final name | 1.25, 1.44, 1.48 | 0.040, 0.049, 0.053 |
| **Rename, buffer in huge pages** | 0.98, 1.07, 1.09 | 0.032, 0.033, 0.038 |
| Final name, huge pages | 1.04, 0.96, 1.15 | 0.031, 0.040, 0.034 |
| The same with `posix_fallocate` | 1.42, 1.07, 1.14 | 0.032, 0.029, 0.028 |

The guess was wrong here: the rename costs nothing measurable, so it stays, and a crash never leaves a partial file under a real
name. A filesystem with a journal was not measured. Huge pages gain about 20%, probably because the kernel pins 3 pages and not
1,468. The prototype touched its buffers before the timer started, which hid their first-touch cost on a virtual machine (journal/52).

## Buffer lifetime

One buffer can be in the cache, in a socket's queue and in a thread of a cancelled request at once. With an explicit release, one
mistake would send another shard's bytes. So the pool hands out views of a wrapper object, and takes the memory back when that
object is destroyed.

## Faults found by reasoning, each now a test

- A directory that exists may not be durable: another thread, or a killed process, created it and has not synced its parent. Each
  process syncs the parent once for each directory.
- Some filesystems accept `O_DIRECT` in `open` and refuse the transfer. Both fall back to buffered I/O.
- `EMFILE` is not damage. Counting it would start repairs on a node that is already overloaded.
- A reader names the blob, so a member could put its own name in the header of a competitor's shard root. A shard is served only
  if its root commits to the header in the request.
