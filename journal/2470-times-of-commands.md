# 2470. Times of commands on masked tasks

`python -m benchmarks.command_costs` times one member's commands and `Client` calls, and an auditor's commands, on models that nothing was tuned for.
The audits have no public Python interface. The figures are CPU seconds of the client, on 3 cores of a heavily loaded machine, with compiled bytecode.
Each is one or two calls, and equal calls differed by up to 50%. The servers shared those cores, so wall times say little.

| Model, members | `submit` | `submit_update` | `model get` | `wait_for_model`, `save` | `update open` | `open_update`, `save` | `audit replay` | `audit verify` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 20 kB, 4 | 0.48, 0.59 | 0.11 | 0.43, 0.52 | 0.04 | 0.51, 0.39 | 0.02 | 0.77, 0.62 | 0.41, 0.36 |
| 20 kB, 12 | 0.56 | 0.18 | 0.42 | 0.03 | 0.46 | 0.02 | 0.81 | 0.36 |
| 8,000 tensors of odd shapes, 13 MB, 4 | 2.04, 1.96 | 1.17 | 0.68, 0.63 | 0.13 | 0.65, 0.73 | 0.13 | 1.64, 1.54 | 0.82, 0.95 |
| The same, 12 | 1.55 | 0.75 | 0.62 | 0.14 | 0.58 | 0.27 | 2.62 | 1.43 |
| bfloat16, 39 MB, 4 | 3.86, 4.39 | 2.64 | 1.18, 1.11 | 0.41 | 1.55, 1.43 | 0.70 | 6.38, 6.49 | 4.07, 4.19 |
| The same, 12 | 2.97 | 2.29 | 0.88 | 0.52 | 1.08 | 0.85 | 9.50 | 6.86 |
| A float32 checkpoint, 296 MB, 4 | 10.06, 9.76 | 8.97 | 2.18, 2.70 | 2.09 | 3.60 | 3.01 | 14.20 | 9.93 |

The rows with 4 members precede the change below, and those with 12 follow it. The checkpoint's run reached its time limit in the third round.

## Limits

One of those cores hashes 7 GB/s, encrypts 12 GB/s and writes 3 GB/s to the page cache. It projects a masked word in 15 ns, and an unmasked one in 10 ns.
The limits are estimates from these rates, for the checkpoint's 74 million values and a code of 2 + 4 shards.

| Command | Work that it cannot avoid | Limit, CPU s | Measured over the limit |
| --- | --- | --- | --- |
| `submit` | Two projections, the masks, and the hashing, encryption and copies of 3 times the payload | 3.3 | 3.0 |
| `model get` | Read and hash the parent, receive the delta, hash the model and write it twice | 0.9, with imports | 2.7 |
| `update open` | Receive, decrypt and hash the update, subtract its masks, read the parent and write the result | 1.1, with imports | 3.3 |
| `audit verify` | One projection of each update, the masks, and a hash of each file | 5.2 | 1.9 |
| `audit replay` | The same, and the downloads | 6.3 | 2.3 |

With a tiny model, imports are nearly all of a command's time. They are spread over hundreds of modules, of which none takes much over a tenth.
With a large one, the projection's matrix product is the largest item in the profiles of `submit` and both audits. No other line of them has more than 7%.

## Changes

**A payload's header is built once for each spec and dtype.** With 8,000 tensors, a submission cost about twice as much for each value as the other large models. It built the header nine times.
In eight calls of `submit_update` each, the CPU time fell from 0.80 s (0.69 to 0.92) to 0.52 s (0.43 to 0.57), and the headers' part from 0.27 to 0.01 s.

**Not kept:** projecting masked words as two 16-bit halves in float32. For 2 million words, the outer matrix took 10 to 13 ms instead of 6 to 12, and the inner one 40 ms instead of 26 to 37.

## Other benchmarks

`repair`, `tasks`, `round_cases`, `slow_requests` and `momentum` ran with masks, at small sizes, and needed no change. In one run of `round_cases` with 12 members and
`--scale 60`, `stall-sender` lengthened close-to-model from 1.9 to 20.8 s. Its cause was not examined.
