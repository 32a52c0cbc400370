# 783. Oversized inputs at founding

**Found by** a model that stress-tested the limits.

**Symptoms.** A consortium was founded with 160,000 tensors, and `submit` then refused what `model get` had written. A member could have 65 to 256 nodes, although the limit is 64.
`--config /dev/zero`, a checkpoint given as `--layout`, and a command that ran out of memory ended in a traceback with the exit status of `integrity`.

**Causes.** Only the reader of a file checked the length of its safetensors header. Founding had its own limit of nodes. The size check used `stat`, which is 0 for a device or a pipe, and a layout had none.

**Fix.** Both sources of a spec refuse one whose header would exceed the limit. Founding uses the ledger's limit of nodes. Both files are read only up to their limit, which is 64 MiB for a layout.
`MemoryError` gives one line and exit status 4. A task's layout of 2^29 to 2^30 elements is still allocated before the ledger's rule refuses it.

**Test.** `tests/unit/founding/test_oversized_inputs.py`. **Cost.** None. Existing consortia are not checked again.
