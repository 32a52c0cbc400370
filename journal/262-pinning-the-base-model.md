# Pinning the base model

## Problem

The callback accepted a randomly initialized base. That member's update had an honest norm, so clipping did not react.

## What to hash

| Option | Outcome |
| --- | --- |
| The hub's name and revision | Says nothing about a local copy, or about what was loaded |
| The live parameters, rounded to bfloat16 | Founding would need torch. Rounding through float16, quantization, PiSSA, a new head, added tokens and a renaming in Transformers each change it |
| The checkpoint's files | Changes with the division into files and with metadata |
| The checkpoint's tensors, and then a comparison of the live weights with them (chosen) | Independent of all of these |

The digest alone would miss the original fault, because `from_config` keeps the checkpoint's name. So the callback also compares the first 16 rows of each live parameter
with the file, within 16-bit rounding. It skips what loading may change: quantized weights, layers that PiSSA or OLoRA rewrite, resized or renamed tensors, and the adapter's own.
A 4-bit bitsandbytes base passed with TRL on a CPU. Its embeddings and norms are still compared.

The price: a copy that was saved again in another dtype, with other names, or already quantized is another base. `config.json` and the tokenizer are not covered.

## Where to store it

msgspec encodes an array's trailing defaults even with `omit_defaults`, so a new field of `AdapterSpec` would change the id of every version 1 consortium. The digest is
therefore a field of the spec's `adapter_config`, and statements and task proposals bind it with no new code. A saved model omits it, because PEFT warns about unknown fields.

Founding pins the base that model 0 names whenever it is on the machine, and otherwise says that it did not. Refusing would break the scripts of 0.1. A local path as the
base's name gets a warning and is not rewritten, because every approver must derive the same spec from model 0.
