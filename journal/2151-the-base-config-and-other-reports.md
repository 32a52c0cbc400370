# The base model's config, and other reports about the integrations

## Another `config.json` was averaged in silently

A member with the pinned weights, whose config had lost `rope_theta`, computed logits that differed by about 100%. Its update was
included without a warning.

- **A hash of the file** would refuse every copy that another version of Transformers has saved.
- **A list of important fields** (RoPE, activation, epsilon, window) misses each architecture's own, such as
  `query_pre_attn_scalar` or `num_experts_per_tok`.
- **Pin the file's fields, and compare all but a list of harmless ones.** Chosen. The member loads the pinned fields with its own
  config class, so defaults and renamed fields apply to both sides. Founding needs no Transformers.

The risk is a false refusal. The default config of each causal, classifying and image-to-text architecture of Transformers 5.27
that could be built offline (403) was saved, loaded into a model and compared. Seven failed at first. Six have an infinite
value, which only the loaders of files decode, and Longformer expands one value into a list. Both kinds are fixed and tested. Six
published checkpoints pass, also with other heads, dtypes and attention kernels. Their specs have 1.9 to 3.6 kB of config, and a
comparison takes 1 to 6 ms.

The pin is one more field of the spec's `adapter_config`, so no format changes. A spec without it compares the loaded config with
the member's own file, and only warns, because its members may have agreed on an override. **Such a task still cannot detect
another file.** The tokenizer remains part of the contract.

## A transfer of over 300 s started again for ever

Rank 0 cancelled each attempt after 300 s, so that it could send the other ranks a heartbeat. Now an attempt gets the whole
`timeout`. Under DDP the request runs on a second thread, while the calling thread broadcasts every 60 s. That also covers the
check of a large base model, which had no heartbeat. With a model of 32 MB on 0.7 Mbit/s, a Flower client got it after 476 s and
41 MB, and `Client` after 474 s and 41 MB. A slow upload was not timed.

The optional read of the model that gives the momentum still ends after 60 s, because a lost model would otherwise block the round.
It is needed only after a restart or a missed round, and that round then starts without momentum.

## Smaller reports

- **Storage formats.** Reading `pytorch_model.bin` would mean unpickling at founding, with torch installed. The error names the file
  that it found and the conversion instead, or the cache directory that it searched.
- **The placeholder length** of 10^9 rounds was in `TrainingArguments`, and so in the model card and the throughput. Now only the
  loop gets it. The Trainer's log line `Total optimization steps` still shows it.
- **Flower's named actions** have the arguments `train_action` and `evaluate_action`. `ClientApp` has no public list of them.
- **Model 0's config** must have PEFT's types, and the ranks of its tensors. `"use_dora": "false"` had meant true.
- **Opacus.** With Opacus itself, on a masked task, its wrapper, its prefixed tensors and the inner model got one certificate, and a
  `Trainer` completed two rounds with and without the wrapper. The suite imitates the wrapper, since Opacus is no dependency.
