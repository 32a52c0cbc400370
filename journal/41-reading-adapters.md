# Reading adapters: one copy, then check the copy

## Problem

Members save adapters with many PEFT versions, wrappers and dtypes. Equal tensors must give one fingerprint, a wrong
adapter must be refused before it is signed, and the read is on the path of every submission.

## Decisions

- **Own header parser.** The safetensors library allocates each tensor it returns, so using it means two copies, and
  fresh pages are the main cost: a first 60 MB buffer took up to 250 ms on the test machine, against 14 ms to fill and
  check a reused one. The parser is one msgspec decode plus the library's offset rules, and `preadv` writes into the
  payload. A mutation test checks that whatever it accepts, the library reads identically. Memory mapping was rejected
  because a file truncated by a concurrent save raises SIGBUS.
- **Check the copy.** Finiteness is checked on each tensor in the payload, while it is in cache. A trainer that keeps
  writing its tensors cannot change a checked value. A file whose size or modification time changes is refused.
- **Finite 16-bit values** are found by comparing integer bits, which numpy vectorizes.
- **`--skip-checks` never rounds.** Rounding would make a valid update of tensors that the member did not train. The
  payload keeps the wider dtype, and the aggregators exclude it.
- **Saving into an existing directory** replaces only the two adapter files. Swapping the directory would delete
  whatever else is in it, and fails for `--output .`. With an equal config it is one atomic rename; otherwise the old
  weights are removed first, so that weights never appear beside another adapter's config.
- **Synthetic updates** add random windows of one noise table, at random scales, to the parent.

## Measurements

Wall time in ms for 60 MB in 448 tensors, range of 5 runs into a reused buffer, on a loaded machine.

| Operation | float32 | bfloat16 |
| --- | --- | --- |
| `build_payload` from arrays | 14-17 | 12-15 |
| `build_payload` from a cached file | 16-18 | 13-15 |
| `generate_update` | 14-17 | 66-69 |

A bfloat16 update has twice the elements, and each is rounded from float32.
