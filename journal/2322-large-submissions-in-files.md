# Large submissions in files

## Problem

Submitting 2 GB took 12 GB of memory: the update, its parent, the masked payload, the pair masks and the shards were each whole in it.

## Choice

Each is a `Spool`: a buffer up to 128 MiB, and otherwise a file that is read with `pread`. Every check and kernel takes ranges, so both sizes run the same code.

- The caller's files are read once, into a hidden file of the outbox. It gets its header and the round's name once the checks have passed. Reading the
  caller's files twice would let them change between the fingerprint, which the salt covers, and the masking.
- The shards are a file without a name, and a restart encodes them again. Computing a shard's ranges on demand would expand each slice's masks 14 times.

`python -m benchmarks.large_submission`: the command, with 4 members, 6+2 shards and all servers on 3 cores. One run each, without cached bytecode.

| Update | Seconds | Client's CPU seconds | Client's peak, MB | Inspector's processes, MB |
| --- | --- | --- | --- | --- |
| Masked, 60 MB | 1.8 | 2.1 | 322 | 219 |
| Masked, 600 MB | 8.9 | 13.6 | 286 | 229 |
| Masked, 2 GB | 27.8 | 45.1 | 238 | 230 |
| Plaintext, 60 MB | 1.2 | 1.1 | 274 | |
| Plaintext, 2 GB | 12.9 | 16.5 | 166 | |

A plaintext update that a home without its outbox file reads back from the holders is still whole in memory.
