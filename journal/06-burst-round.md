# Overlapping a round's phases

`benchmarks/timeline.py` prints when each step happens in every process. The baseline on machine B (entry 04) ran its
phases one after another: uploads and `fsync` until 1.8 s with half the cores idle, aggregation for 2.7 s with the disk
idle, 0.2 s for the model's certificate, and 0.5 s for 40 reads.

## Each change by itself
Machine B, one switch at a time against the same commit, eight variants in rotation, three passes. Each run has two
bursts and one uneven round. The first 11 of the 24 runs had a starved host, so the table leaves them out, except the
eleventh (the first two figures of the second row). Standbys are in entry 05.

| Variant | Burst, s | Burst close-to-model, s | Uneven close-to-model, s | CPU s, burst |
| --- | --- | --- | --- | --- |
| Default | 2.78, 7.31 (disk stall) | 0.54, 0.53 | 0.60 | 77, 86 |
| No reads before certification | 5.49, 3.69, 4.27, 3.76 | 3.04, 2.00, 2.06, 2.01 | 0.55, 0.58 | 79-95 |
| Model read whole, with chunk hashes | 3.21, 3.05, 3.20, 4.75 | 0.55-0.57 | 0.57, 0.56 | 82-85 |
| One update per pass over the sums | 3.27, 3.08, 3.67, 3.34 | 0.49-0.68 | 0.55, 0.61 | 87-95 |
| Page cache instead of `O_DIRECT` | 3.49, 3.42, 3.62, 2.80 | 0.50-0.72 | 0.52, 0.64 | 80-96 |
| 1 MiB chunks instead of 256 KiB | 3.12, 3.32, 3.04, 3.32 | 0.51-0.66 | 0.65, 0.60 | 86-92 |
| Votes through the leader | 3.03, 3.54, 3.07, 5.32 | 0.48-0.72 | 0.57, 0.60 | 79-86 |

Only one row is outside the noise.

**Reading before certification** takes 1.5 s off a burst's close-to-model time and about 0.7 s off the round. A client
tells the aggregators when its shards have left; the nodes serve them from the receive buffer while they write them. The
update is added at once and subtracted if it is never certified, which integer sums make exact. My first idea, to announce
at the first receipt, would have gained nothing: in a burst all 560 `fsync` calls return within 30 ms of each other,
because each waits for a journal commit behind everyone's data.

**Streaming the model and skipping its chunk hashes** saves 0.5 to 1.5 of the members' 17 CPU s, and no measurable time on
B. I had expected 30%. The read is limited by the 14 holders, each encrypting 171 MB on one thread. It is kept because it
also cuts a reader's buffers from 60 MB to 33 MB, whatever the model's size.

**Batching** saves about 3 of the aggregators' 37 CPU s. **`O_DIRECT`** saves about 4 CPU s on the storage nodes (up to 12
in the first pass), far less than the design's prototype suggested. **Chunk size** makes no difference. **Votes through
the leader** save 7 to 14 CPU s in an uneven round, and no time; entry 11 keeps them off for their extra message delays.

An earlier single run with 8 workers, and one with 11 MB read windows and half the slots, were within the noise too.

## Page faults (machine A)
On A the same code took 2.98-3.09 s in a burst and 0.48-0.63 s close-to-model. The timeline showed two things that the
totals hid. These were timed one after the other on an idle machine, not alternated.

1. *One* of the three aggregators finished 0.6 s after the others. Each of 12 workers may write to each of 21 slots of
   shared memory, which has no huge pages, so new (worker, slot) pairs kept costing 15,000 faults each for many rounds.
   Workers now touch all slots at start. Bursts: 2.39, 2.88, 2.47, 2.10, 2.52, 2.28 s.
2. *Some* of the model's 14 shards took 200 ms to store, and the others 25. Their nodes needed a fresh buffer, and this
   virtual machine gives freed memory back to its host, so a first touch costs 5-10 ms per MB. A node now keeps 64 MiB
   instead of 20, and prepares one spare buffer after each upload. Uneven close-to-model went from 0.55, 0.46, 0.54 s to
   0.39, 0.38, 0.43, 0.36 s.

The same effect makes the *first* round on A take 8 to 16 s, while 25 GB are touched for the first time.

## What is left (machine A, a 2.25 s burst)
| Until | Step | Bound by |
| --- | --- | --- |
| 0.13 s | Copy, hash, encrypt, code | CPU |
| 1.5 s | 560 shards durable; aggregation ends at about the same time | The disk: 1.0-1.2 s by itself |
| 1.85 s | Updates and close committed | 600 signatures, checked by the leader and then by everyone |
| 2.0 s | Model computed, stored and certified | Two `fsync` waves and one block |
| 2.25 s | 40 verified reads | CPU: 7 s on 32 cores |

## Considered and not built
- **Members fetch the model's ciphertext before it is certified.** It would hide one block, about 45 ms of 360. Every
  member can derive the key from a proposed manifest, and two candidate models that differ by one input reveal that input.
- **Sending each update record to all validators at once** would overlap the two signature passes, an estimated 70 ms.
- **Splitting one aggregator over machines.** The workers already split by stripe and by element range, but through shared
  memory. Across machines the fingerprint is the obstacle: the BLAKE3 binding cannot combine subtrees, so one machine
  would still have to see every byte.
- **An integrity-only TLS suite for shards**, which are ciphertext already. It would save 11 of the 15.8 AES passes, but
  the headline is to include TLS as users know it.

## Taken back: slower following on storage nodes
To save signature checks, a node paused 4 s instead of 1 s after a block with updates. I never measured that by itself. Late
on, the membership test failed once because a process did not answer a few seconds after its member rotated every key. No
process had crashed. The likely cause is that a node learned of its new key up to 4 s late, and was reopening its server
just then. The pause is 1 s again, and the test is unchanged.

## Late measurements (machine A, commit 0405514)
The disk was slower than in the runs above, for the peers too: bursts took 2.57-2.83 s, and MinIO's 4.30-4.54 s against
3.81-3.89 s an hour earlier. Only ratios within one run compare.

- With the earlier hedge (entry 07), a paused holder took 4.01 s against a healthy 2.56-2.90 s.
- A paused aggregator took 6.35 s, where an earlier run had 4.01 s. I did not get a timeline. My guess is that a standby's
  read buffers are first touched at that moment.
- One aggregator on 8 cores reached 1.3-1.9 GB/s. Its CPU time in a burst (7.2 s for 2.4 GB) had made me expect 2.7.
