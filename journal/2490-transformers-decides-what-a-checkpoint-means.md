# Transformers decides what a checkpoint means

## Problem

Three rules guessed what Transformers does at load, and each had counterexamples.

- Flower and `submit_update(model.state_dict())` refused ViT, DINOv2, Swin and Pythia, whose tensors it renames.
- The tied tensor was taken to be the largest embedding. That chose the positions of a small BERT, and after a fix for
  those, a table of token types.
- Two configs were compared on their shared fields, with one special case for `rope_theta`. An update from another version
  passed with `rope_scaling`, or without a field whose default differs from model 0's value.

## Decision

The installed library answers all three, and without it the client refuses.

| Question | Choice | Rejected |
| --- | --- | --- |
| Names and ties | Create model 0's class on the meta device, and apply the loader's `rename_source_key` to the spec's names. Parameters that are one object are tied. | A mapping in the spec depends on the founder's version, and ViT has 192 renamed tensors for 32 KiB. The saver's direction misses a published checkpoint without the base model's prefix. |
| Configs that differ as files | Load both, and compare the results | A table of renamed fields and defaults would follow each release of Transformers. |
| `Model.tensors` | It keeps the checkpoint's names and warns, and `Model.load_into` loads a module | Keys that depend on what is installed. With both names, an edited mapping has two values for a tensor. |

Accepting a renamed state dict made the warning necessary: the refusal had been the only sign that
`load_state_dict(strict=False)` had skipped most of the parent.

## Measurements

For 27 architectures with their default configs, the mapping agreed with the saver's `revert_weight_conversion` in every
tensor that it mapped. It left out only Mixtral's 64 fused tensors, and took at most 0.4 s after the import.

Comparing two different configs imports Transformers and torch, which took 3.1 CPU seconds and 290 MB (one run). Equal
configs import nothing.

## Not done

- A Flower client gets arrays by name, so it cannot have a fused tensor, or one that the checkpoint leaves out.
- An environment without Transformers refuses an update whose config another version wrote, even if both load alike.
- The fields that name another file are a list, from the sources of PEFT 0.22 and Transformers 5.27. A later release can add
  one. timm was not installed, so its `checkpoint_path` and name prefixes are refused without a reproduction.
