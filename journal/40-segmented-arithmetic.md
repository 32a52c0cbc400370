# Bit-exact aggregation over ranges, in few passes

## Problem

A round accumulates 40 updates of 15 million elements on each active aggregator, in numpy, and every aggregator and
auditor must get the same bits. Workers split the flat array into ranges. The starting design defined the norm by
4,096 lanes that run through the whole payload in index order. A lane's sum is a chain of rounded additions, so it
cannot be computed per range and merged.

## Decision

The norm is defined per segment of 32,768 elements: square, add the upper half to the lower until 32 values remain,
then `math.fsum`. `fsum` over the segments is exact, so ranges merge in any order. The model uses int64 sums, which
are associative and invertible.

Three consequences save passes:

- The square of a float32 difference cannot overflow float64. So a segment's sum of squares is finite exactly if
  every element is, and a sum below 128^2 proves the range. Only a segment that fails this is inspected.
- numpy's float64 to int64 cast is scalar: 6.3-8.4 ms per update in cache, against 1.4-2.2 ms for a vectorized pass.
  Adding 1.5 * 2^52 rounds to even and leaves the integer in the low bits, for magnitudes up to 2^51. The sum of
  squares bounds the magnitude, so this is a fast path with identical results, and the cast remains for larger
  deltas. The offsets are removed by one wrapping subtraction per segment and batch.
- Rounding to even is symmetric, so subtraction is accumulation with the negated multiplier. A bad segment is
  skipped both times, which makes the inverse exact for updates with NaN too.

## Measurements

Thread CPU time in ms per 60 MB float32 update, median (range) of 5 alternating runs, numpy 2.4.6, on a 32-core AMD
EPYC virtual machine with other light load. Each row changes one thing from the first.

| Variant | One update per call | Eight per call | Norm only |
| --- | --- | --- | --- |
| Chosen | 36.7 (29-52) | 25.0 (22-34) | 21.3 (19-29) |
| `rint` and cast, with a maximum per segment | 45.9 (40-56) | 35.2 (33-48) | 25.9 (25-33) |
| Segments of 8,192 | 50.4 (43-66) | 31.9 (29-34) | 35.1 (27-39) |
| Segments of 16,384 | 37.0 (36-46) | 25.2 (24-28) | 25.6 (23-31) |
| Segments of 65,536 | 31.2 (26-37) | 23.5 (22-25) | 18.2 (15-20) |
| Scratch arrays not aligned to 64 bytes | 35.5 (29-48) | 24.8 (23-31) | 24.2 (21-30) |
| Scratch arrays in huge pages | 36.3 (30-43) | 23.8 (22-28) | 22.0 (20-31) |
| Copy each segment before converting it | 32.4 (30-37) | 22.7 (21-24) | 19.7 (18-23) |

The second row's switch also forces the per-segment maximum, so it overstates the cast's cost by about the 4.6 ms that
its last column shows. `finalize_mean` takes 27 ms, and a bfloat16 or float16 update of as many elements 37 or 46 ms.

The passes, timed alone in cache: convert 2.4, subtract 2.0, square 2.0, fold 4.2, `fsum` 0.4, multiply 1.5, round 1.4,
add 2.7. That is 16.6 ms, the floor of this formulation. Converting from DRAM takes 7.5-9 ms, although a vectorized
read of the same bytes takes 2.2 ms; that explains most of the rest.

## Rejected, and wrong guesses

- Four ways to prefetch a segment (a copy, a maximum, a strided maximum, a strided copy) were within the noise of 9
  alternating runs. None is kept.
- The first guess was that the operands must fit in the 1 MiB L2 cache, which meant 16,384 elements. Larger segments
  were no slower on one core. 65,536 was the fastest there, but needs over 2 MiB per worker, and this machine's 32 cores
  share a 32 MiB L3. That case was not measured; 32,768 is the compromise.
- A scale of 2^44 would make the fast path unconditional, but raises the absolute error from 1e-17 to 3e-14 per
  input, more than float32 rounding for elements below 1e-6.
- `np.dot` for the norm is one pass, but its order of additions depends on the BLAS and the CPU.

## Checks

The tests compare sums and norms with an implementation in Python floats. The pinned answers are equal under numpy
1.26.4 and 2.4.6, and with AVX2 and AVX-512 dispatch disabled. No other architecture was tested.

## Trimmed mean

It drops `n // 3` values from each end. `(n - 1) // 3`, the ledger's formula, would drop nothing from the 3 inputs that
a consortium of 4 closes with. It is unweighted: with weights, ties between equal values would need an order, and one
heavy member would dominate whichever elements it survives in. The sum starts from +0.0, because a sort may order -0.0
and +0.0 either way. 40 inputs of 60 MB take 2.0-2.2 CPU s, all after the close.
