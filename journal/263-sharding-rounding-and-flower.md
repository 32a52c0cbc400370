# FSDP, 16-bit adapters, added tokens and Flower's private names

## FSDP

Tried with two ranks on CPUs and gloo, with torch 2.13, Transformers 5.27 and Accelerate 1.16.

| Way | Result | Decision |
| --- | --- | --- |
| `TrainingArguments(fsdp=True)`, version 1 | Accelerate raises: `sync_module_states=True` is not supported on CPUs | Refused |
| The same, version 2 | It silently runs as DDP, so a passing test would prove nothing | Refused |
| `from_pretrained(distributed_config=DistributedConfig(fsdp_size=2))` | The base is sharded, and each rank has the whole adapter | Supported and tested |

Wrong guess: the adapter would be sharded too. The code that gathered it for each check never ran, so it was removed, and a sharded adapter stays refused.

## A 16-bit adapter under a float32 spec

TRL casts a QLoRA adapter to bfloat16. Loading rounded the global model, so even a learning rate of 0 gave a changed update, and small changes of the model were undone in
every round. Refusing would exclude QLoRA, and casting back would override the script. The callback now submits the unrounded start plus the trained change.

## Added tokens

After `resize_token_embeddings`, PEFT saves some tensors under two names and loads one. The callback treated the other as a missing tensor. It now accepts a skipped name whose
storage a loaded name shares. Comparing the values instead would let one lying member stop all others, by making the two copies differ.

## Flower

`ClientApp._call` told whether an app wraps a `client_fn`. The public `app.query()` raises exactly then, and has no effect otherwise. The converters of `flwr.compat` gave way to
the record keys that a Flower server sends, such as `fitins.parameters`. Sending both formats in one message would not work: Flower's clipping mod requires a single `ArrayRecord`.
