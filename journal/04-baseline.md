# The baseline, and what the machines can do

The first complete system is commit `a835ea9a0339e0fe96ade39a6b4d1b7845ca449f`, tagged `baseline`. Its decisions are in
entries 01-03 (state, keys, aggregator), 10-13 (consensus), 20-24 (transport), 25-26 (code and integrity proofs) and 40
(arithmetic).

Two kinds of 32-core virtual machine appear in entries 04 to 07. **Machine A** is an AMD EPYC with AVX-512 and VAES.
**Machine B** is an older EPYC with AVX2, on a host with other tenants. Everything is 40 members x 60 MB on loopback.

## Baseline figures (`fedvault bench`, machine B)

| | Rounds |
| --- | --- |
| Burst round | 5.05, 5.41, 5.60 s |
| Burst close-to-model | 3.43, 3.54, 3.80 s |
| Uneven close-to-model | 0.74, 0.84, 0.69 s |
| Time to saved, burst | median 1.77 s, maximum 1.87 s, 120 samples |
| Time to saved, uneven | median 0.55 s, maximum 1.71 s, 120 samples |
| CPU s in a burst round | members 19.8, storage 39.2, validators 8.6, aggregators 62.9 |
| Tiny updates | 0.58-0.69 s (6 rounds) |
| MinIO in the same run | 3.11, 2.86, 2.92 s, of which 1.17-1.30 s follow the last upload |
| Flower in the same run | 4.62, 4.56, 4.60 s |

130 CPU seconds, where the design estimated 40 to 54.

## The design's roofline was measured on idle cores

My wrong guess was that the gap was Python overhead. `benchmarks/roofline.py` runs each library step on all 32 cores at
once, and the steps themselves are 2 to 4 times slower than alone. Milliseconds per 60 MB:

| Step | Design, one core | A, all cores | B, all cores |
| --- | --- | --- | --- |
| Copy | | 22 | 44 |
| BLAKE3 | 12 | 14 | 30 |
| Encrypt, code and hash | 31-37 | 56 | 100 |
| Decrypt with the consistency check | | 45 | 78 |
| Add to the sums | 21-35 | 62 | 108 |
| Floor of a burst round, 3 aggregators, no ledger | | 1.29 s (disk 1.0-1.2 s) | 1.73 s (CPU; disk 0.56 s) |

A second wrong guess: seeing the copy at 44 ms, I took B for purely memory-bound and planned a rewrite around cache
residency. A scaling test showed two separate limits. A copy goes from 7 ms alone to 42 ms on 32 cores (about 90 GB/s of
memory traffic in all), but AES-GCM *in cache* also goes from 17 to 32 ms, and an empty Python loop from 5.4 to 8.4 ms:
the 32 virtual cores behave like hyperthreads. A system-wide profile of B agreed: AES-GCM and BLAKE3 were the top symbols
in members and aggregators, and the interpreter was 12-18% of those roles and of the storage nodes. So the way forward was
fewer passes and more overlap, not cheaper Python.

A round needs 15.8 passes of AES-GCM and about 12 of BLAKE3 over 2.4 GB. On B that alone is 30 CPU s, nearly all that
MinIO's whole round takes (34). On B we cannot be 1.5x faster than MinIO; on A we can.
