# Masking kernels

## Problem

Each of 40 updates of 15M values is masked once and projected twice by its sender, masked and projected by 3 inspectors, and
projected by 3 aggregators. With the prototype's figures that adds about 130 CPU seconds to a burst of 148.

The limits on one core of this machine (Zen 5, shared, OpenBLAS with AVX2): 40 streams of 60 MB take 0.18 s at 13 GB/s, and the
inner product's 7.7 GFLOP take 0.22 s at 35 GFLOP/s.

## Measurements

Seconds on one core, for 40 trainers and 15M values. Each is the best of three runs on a machine that others used.

| Step | First port | Now | What changed |
| --- | --- | --- | --- |
| Sender | 1.52 | 0.77 | All of the below. The words are quantized twice instead of three times. |
| Inspector | 0.77 | 0.46 | |
| Projection of a payload | 0.42 | 0.25 | Slices are batched into 256 segments, and the arrays are reused |
| Projection of 6 slices; of 2 | 0.033; 0.011 | 0.020; 0.008 | |
| Unmasking all slices with 114 seeds | 1.42 | 0.69 | One AES-GCM call for each slice and seed |
| Applying a delta | 0.09 | 0.015 | Reused arrays |

**Streams.** For 256 KiB a call, AES-CTR gave 5.7 GB/s, a streaming GCM context 10.1, and `AESGCM.encrypt_into` 13.1. A context
costs 8.6 us to create, and an `AESGCM` 1 us. The one-shot call cannot seek, so the format's nonce is now the slice's index, and no
caller needs to. The prototype measured CTR as 1.7 times faster on a CPU without VAES. Choosing at startup would need a clock in a
pure package, so that is not built. Both give the same bytes.

**The unmasked words are small,** so their projection is exact in float32 whenever no magnitude in a batch exceeds 2^15. That check is
exact, and sgemm ran at 75 to 90 GFLOP/s against 35.

## What failed

- **An integer matrix library.** Four byte planes times an int8 matrix need 15.4 G multiply-adds. NumKong 7.8 reached 80 to 97 G a
  second with AVX-512 VNNI and 35 with AVX2, which is 0.17 and 0.44 s, plus 0.014 s to split the planes. That is no better than
  BLAS, for a 44 MB dependency without a wheel for Python 3.15.
- **Threads.** A call takes about 60 us, so threads mostly hand over the interpreter lock.

  | Threads | 1 | 2 | 4 | 8 |
  | --- | --- | --- | --- | --- |
  | 40 masks | 0.22 | 0.16 | 0.11 | 0.34 |
  | Projection | 0.28 | 0.19 | 0.15 | 0.28 |

  Blocks of 2,048 rows instead of 512 gave 0.21 with 8 threads, but 0.38 with one. With a multi-threaded OpenBLAS, 4 threads gained
  nothing. So a process uses at most 4 threads, and more cores need processes.
- Calculated, not built: tables of the 81 combinations of 4 rows need 84 integer additions for each value instead of 256
  multiply-adds, but numpy's gather runs at a quarter of the rate of BLAS.

## What remains

Both kernels are within 1.2 times their limit. A sender's 39 pair masks do not depend on its update, so computing them during
training would take 0.2 s out of `submit`.
