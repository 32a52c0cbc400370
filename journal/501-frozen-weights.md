# 501. Every frozen parameter must come from the checkpoint

## Problem

The check of the base model compared a parameter only if the checkpoint had the same name and shape, and skipped the others. A review showed three silent
wrong results:

- Transformers renames the parameters of Gemma 3 and LLaVA on loading, so none of their language model was compared, and a merged adapter passed.
- A BERT checkpoint without a pooler gave each member another random frozen layer. Every member reached accuracy 1.00, and loads of the release scored 0.19 to 0.81.
- Without a pinned digest, the check compared a member's weights with that member's own files.

## Options for renamed parameters

| Option | Result |
| --- | --- |
| Match by shape and sampled values | Not built. It cannot match fused experts or split attention weights, so it must either skip them or refuse correct work. |
| Load the checkpoint again, with `output_loading_info` | Not built. It is exact, but copies converted weights on every rank, and consumes random numbers of the training script. |
| Undo the conversion as `save_pretrained` does | **Chosen.** `revert_weight_conversion` knows the conversions that this model's loading used. |

The function is not exported at the top level of Transformers, so a test changes every frozen parameter of four architectures in turn, and expects a refusal
each time. Names and shapes are converted on the meta device, which copies nothing. Values are converted only for fused or split parameters, one layer at a
time. Under FSDP those are checked for presence only, because a rank has a part of each.

## The rule

A frozen parameter that is in neither the adapter nor the checkpoint is refused. Three cases look like that and are correct, so they are exact exceptions: a
tied parameter that is stored under another name, PEFT's unused `original_module`, and added embedding rows that trainable tokens replace. Quantized
weights are still checked only through their files.

## An unpinned base

The choice was between refusing at founding and refusing at the trainer. Founding cannot fix the consortia that exist, and a consortium that only exchanges
files needs no checkpoint at all. So the trainer refuses: it needs either the hub model that model 0 names, or an explicit `base_model_directory`. A local path
in model 0 no longer counts, because each member can have other weights there. The comparison of similar names is deleted.

## Typed values

The same kind of fault was in the settings. `learning_rate = "2e-5"` stayed text until a trainer failed on it, after everyone had signed the plan. Converting
every quoted number would have turned the run name `"007"` into 7. So the known numeric names are converted and checked before signing, and any other value
with two readings is refused, as are `0,0005` and `125MBps`.
