# What bounds a round on one machine, and a leak found on the way

## The burst waits for the disk, whose speed changes from day to day
I sampled `/proc/diskstats` every 0.2 s in five bursts of 2.8 to 3.5 s on machine A. The device's queue was full (256
requests) from 0.3 s until 2.1 s, at about 2 GB/s. From 1.4 s on, up to 29 of the 32 cores were idle. The roofline's own
writer, run in the same minute on the idle cluster, needed 1.79, 1.81 and 1.75 s for a round's shards, where it had once
needed 1.0 to 1.2 s. So the "2.1 times the roofline" that I had reported compared a slow day with a fast one. The roofline must
be measured in the same run.

| Tried | Burst, s | Verdict |
| --- | --- | --- |
| Aggregator workers at nice 10, so that uploads reach the disk sooner | 2.92, 3.06 against 3.16, 2.78, alternating | No gain: the queue is full by 0.4 s either way |
| Larger requests | Ours average 556 KB with 681 flushes, the roofline's 1.7 MB with 100; both move 2 GB/s | Not the limit |

Not built: a limit on writes in flight across the nodes of one host. It would make the 560 `fsync` calls return in order, so
that certification overlaps the writing, for at most 0.3 s. It helps only where 160 nodes share a disk, which is a benchmark.

## Close-to-model is 40 reads
A system-wide profile of one uneven round (413 ms), cut at the events of the timeline:

| From, ms | Step | Busy cores |
| --- | --- | --- |
| 0 | Close, model, encoding, attestations | 10 to 22 |
| 49 | 14 shards sent, verified and made durable | 1 to 11 |
| 109 | The model's block | 6 to 30 |
| 150 | 40 verified reads: 7.1 CPU s | 26 to 31 |

Of the 7.1 s, AES-GCM takes 1.0, BLAKE3 0.55, ISA-L 0.3, OpenSSL's copies 0.7, the kernel 1.9 and the interpreter 1.5. Each of
the 14 holders is also busy for 175 to 237 ms on its one thread, so both limits would have to move together.

- **One `SSL_write` for a chunk instead of one for each record** needs an output BIO that connections share, and the binding
  has no `BIO_up_ref`. By the profile it would save at most 0.3 s of the 7.1. Not built.
- **A first commit that fixes the manifest, so that holders may serve before the receipts commit.** It hides 45 ms and adds a
  block. A round whose aggregators fail between the two commits, with an input lost, could never end. Not built.
- Fetching the ciphertext early was built and measured with the other ways to distribute the model.

## The shards of every submission leaked until a full collection
The first timed burst after the warm-up often took 15 s, and the members used 211 CPU s in it instead of 10: they were touching
new memory. An audit hook on `mmap` showed no such allocation at 4 members, so I read the code. The upload's `send` closure
referenced the `Upload` that held it. The cycle kept the 84 MB buffer of shards until the collector ran. A short upload leaves
it in a young generation, which is why 4 members hid it. A long one promotes it to the oldest, and a training process with
millions of objects collects that almost never.

- The cycle is gone, and `test_client_memory.py` runs a round with the collector off. It failed before the fix.
- The kind is wider. The traceback of each failed transfer references frames that reference a buffer and the exception, in
  asyncio's code too, so no discipline of ours removes those cycles. The pool therefore runs a collection before the bytes in
  use pass their high-water mark by half. A healthy process stops doing so after its first rounds.
