# PCCL as a peer

## Problem

PyTorch's `all_reduce` is built for a data center. PCCL is an all-reduce for the internet, and so a fairer comparison.

## Decision

`benchmarks/peers/pccl_round.py` times it. `pypccl` 1.0.0 has one Linux wheel, for Python 3.12. Its library needs glibc 2.38 and
`libcuda.so.1`, also without a GPU. `install.sh` therefore starts it with conda-forge's glibc and the CUDA driver's stub.
The Python binding offers no option for the ports on which it listens.

8 hosts x 60 MB on the `stock` test network, on 3 cores of a shared machine; seconds until the slowest host has the checked mean:

| Concurrent buckets, each with a connection | Three rounds after a warm-up |
| --- | --- |
| 8 (the default) | 4.67, 5.60, 6.61 |
| 32 | 7.53, 7.52, 7.73 |
| 64 | 12.60, 13.06, 12.47 |

More connections should help on these links, so the cores probably bounded these runs, and they are no result for PCCL.
`--optimize-ring` was not run, and neither were separate machines.
