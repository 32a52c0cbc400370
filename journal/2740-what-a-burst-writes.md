# 2740. What a burst writes

On one machine, most bursts stalled for up to 40 s ([2661](2661-the-large-consortium-by-change.md)), and the clients' new files were the suspects.
**The outbox file doubles a burst's disk time. It does not reproduce those stalls here, and their cause remains unproven.** No write was removed.

## Bytes and syncs

`fedvault bench --members 8 --rounds 2 --arrivals burst` ran on 5 shared cores. The MB are `write_bytes` of `/proc/PID/io` in the first timed round. The kinds of file and the syncs are from `strace -y` in the second.

| MB of a round; `fsync` and `fdatasync` calls | e177f8dc | 3710c0da, masked | 3710c0da, plaintext |
| --- | --- | --- | --- |
| Storage nodes: shards, with `O_DIRECT` and 2 syncs each | 776 | 776 | 776 |
| Clients: the outbox file, synced and then deleted | 0 | 480 | 480 |
| Clients: the model's copy, not synced | 0 | 480 | 480 |
| Clients: syncs | 48 | 96 | 80 |
| Validators: `pwrite` to the vote log and the database; syncs | 3.5; 562 | 4.9; 534 | 3.8; 540 |
| Aggregators: slices beyond their memory | 0 | 0 | 146, all cancelled |
| Auditor: downloads that last over 3 s | 0 | 120, all cancelled | 0 |

A cancelled write was deleted before it reached the disk. The validators' `write_bytes` are 255 to 368 MB, which [2471](2471-one-machine-against-release-0-3.md) reported. The device wrote
825 MB in that round of e177f8dc, so those bytes do not reach it. They are probably whole large folios, which count for each small write.

Two kinds of write grow when a round is slow, as it was under `strace`. Nodes wrote 182 to 224 shards instead of 127, in both releases. And a model's download that lasts over 3 s writes the model a second time, which was cancelled.

So 40 members sync 5.8 GB in a burst, against 3.4 GB. The benchmark's `sync` writes the copies' 2.4 GB before the next burst. This disk is mounted with `discard`, so deleting both files also discards 4.8 GB.

## What those bytes cost

A script did only the large file operations of 40 members, with a thread for each, in series of three bursts. The variants alternated, and other jobs used the disk.

| Files beside the shards | Bursts | Seconds |
| --- | --- | --- |
| None, as in 0.3 | 9 | 2.6 (2.2 to 3.2) |
| Today's | 9 | 5.0 (3.7 to 7.0) |
| The outbox file with `O_DIRECT` | 6 | 5.4 (4.9 to 7.3) |
| The outbox file deleted after the burst | 6 | 4.3 (3.5 to 5.4), beside today's 4.6 (3.7 to 5.0) |
| The outbox file without its sync | 6 | 2.6 (2.0 to 3.1) |

Writing the models' copies afterwards took 0.2 to 0.9 s. These 36 bursts wrote over 200 GB in four minutes, and none stalled.
So the cost is the outbox's sync. [2584](2584-a-clients-writes-and-a-round-of-2-gb.md) had attributed it to the page cache. On separate machines, it is one sync of 60 MB beside the upload.

| Option | Why not |
| --- | --- |
| No sync of the outbox file | After a power loss, a masked round's reservation would bind the member to an adapter that it no longer has. |
| No sync in a plaintext round | The holders could return the update, as in 0.3. But a power loss together with lost shards would then cost the round, which it does not today. |
| Write the model's copy only when a client closes | A killed trainer would download the whole model. The write is already outside the burst. |
| Rename a slow download's file to the model's copy | The duplicate is cancelled, so the disk would write no less. |

## CPU time

In a profile of masked rounds of 8 members, the projection's BLAS calls had 22% of the samples, numpy 17%, the interpreter 26% and the kernel 16%. I found no cheap saving beyond those that [2520](2520-masks-by-cbc-decryption.md) tried.
These machines' environment sets `OPENBLAS_CORETYPE=Haswell`. With the AVX-512 kernels, one projection of 15M masked words took 0.19 instead of 0.31 s.
