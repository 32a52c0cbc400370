# Masks by CBC decryption, and the limit of the kernels

## Problem

Inspectors set the pace of the large consortium ([2221](2221-masked-rounds-on-separate-machines.md)). An inspection expands one
stream for each trainer, adds them, and projects the sum. On one Zen 5 core, that was 35 ns a value for 100 streams and 17 for the projection.

## The streams

GB/s of one call with 768 KiB. Numpy adds at 45 GB/s from the second-level cache.

| | CTR, ECB | GCM | XTS | CBC decryption |
| --- | --- | --- | --- | --- |
| cryptography 51, with OpenSSL 4.1 | 7.6 | 15 to 18 | 23 | 28 |
| cryptography 50, with OpenSSL 4.0 | 7.3 | 14 | 22 | 7.2 |

CBC decryption of counter blocks is counter mode with the inverse permutation, XORed with a public value. It keeps AES-256, and has no GHASH or tweak.
At these rates, the limit for 100 streams is 14 ns a value for AES and 9 for the additions.

| Nanoseconds a value for 100 streams, in slices of 2 MiB; medians of 15 | cryptography 51 | cryptography 50 |
| --- | --- | --- |
| GCM | 35.7 | 34.7 |
| CBC, one call for each slice | 28.2 | 68.0 |
| CBC, calls of 256 KiB | 25.4 | 65.0 |

In two noisier runs, XTS took 33 and 34 where GCM took 38 and 44, and CBC 27 and 29. On 3 threads, calls of 256 KiB took 31 ns against 13 for whole slices,
because of the interpreter lock. So only inspectors, which have processes, use the short calls.

| CPU seconds of one inspection, alternating | GCM | CBC |
| --- | --- | --- |
| 40 trainers, 15M values | 0.54, 0.51, 0.59 | 0.42, 0.42, 0.51 |
| 100 trainers, 168M values | 9.2, 9.2, 9.5 | 7.6, 7.1, 7.4 |

I chose CBC. **It costs Flower's trainers,** because flwr 1.47 requires cryptography 50: their masks take twice as long, most of it during training.
A single mask costs 0.5 instead of 0.3 ns a value, for its counters. No CPU without VAES was measured.

## The projection stays

It takes 16.5 ns a value: 11.4 for `dgemm`, 1.8 around it, and 3.4 to 4.5 for the outer matrix. The environment pins OpenBLAS to AVX2. With its
AVX-512 kernels, the inner product took 8.4 instead of 13.3.

| Attempt | Result |
| --- | --- |
| Blocks of 128 to 1,024 rows | Within 3% |
| Outer entries as the top two bits of a float32, with 16-bit limbs | 2.8 against 4.5 ns with a new bit order, and 3.8 with today's. A tenth of the projection at best. |
| Two outer entries in one float64; four | 3.4; 6.5 |
| ONNX Runtime's int8 product | Not run: its official builds send telemetry by default |
| Numba | Not run: it installs 208 MB, and the systemd units forbid a JIT with `MemoryDenyWriteExecute` |

A trainer that has prepared its pair masks needs 1.6 ns a value for the norm, 2.7 to 3.1 to mask, and 30 for its two projections. At 168M values,
that is 0.8 and 5 core seconds, and the projections run beside the upload. So the projection is what stands in the way, in every role.

## Calculated, not built

- **One expansion of a pair's stream for both senders.** An inspector has 67 of 100 senders, so it would save a third of AES and no addition: 5 of 43 ns.
  That needs the whole burst in one batch, whose approvals would all come at its end.
- **Pair masks before the burst** would leave 17 of 43 ns, but need 45 GB at each inspector of the large consortium. In the main job they would save 38% with 1.6 GB.
  [Worker machines](2522-worker-machines-of-an-inspector.md) need no state.
