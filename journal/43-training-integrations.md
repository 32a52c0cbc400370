# Resuming a trainer without a conflict

## Problem

A home signs one fingerprint per round, and training does not reproduce its bytes. A trainer that crashes after it
signs can neither sign a new update nor resend the old one. If enough members crash together, as in a power loss, the
round never reaches `min_updates` and never closes.

## Options

| Option | Outcome |
| --- | --- |
| Ask the ledger on restart, and skip the round if the home has signed | No conflict, but the round above stays open for ever |
| Recover the update from a Trainer checkpoint | Checkpoints are optional, and are written after the callback runs |
| Write the payload to the home before signing (chosen) | One more durable write per round. The restart resends the same bytes, which is idempotent |

`Participant` holds this logic once for both integrations, without torch, so its crash tests run in the core suite.
After a round it waits for the ledger to open the next and then reads that round's parent. That one path covers a
normal round, a missed one, a round without a model and a rollback.

## Transformers

- A resumed checkpoint's adapter is replaced by the global model. Keeping it would save part of a round of training,
  but the checkpoint does not record its parent, and an update from an outdated parent would silently undo a round.
- A mapping of tensors carries no config, so the callback compares the live `LoraConfig` with the spec before the first
  step. Otherwise a doubled `lora_alpha` would pass every check.
- Rank 0 may wait for longer than a collective's timeout. It waits in attempts of 300 s and broadcasts before each.
- DeepSpeed and FSDP are refused. They hold their own copy or shard of the weights, so loading into the module is not
  enough, and neither was tested.
- Found by reading the sources: the Trainer runs one step before it reads `should_training_stop`, so a run that starts
  after `last_round` reloads the global model after that step. PEFT's `get_peft_model_state_dict` asks the model hub
  for the base config on every call unless `save_embedding_layers` is given.

## Flower

- Every client kind is wrapped in a `ClientApp` and sent a real `Message`, so mods run as under a server.
- `tensor_names` is required. The payload's order is sorted and a model's is not, and many LoRA tensors have equal
  shapes. A wrong order would train normally, since the permutation is undone in each round, and yield an adapter
  with its tensors under the wrong names.
- flwr 1.47 requires cryptography below 51 and rich below 15, which our first lower bounds excluded. The bounds are now
  50 and 14, and the integration tests run a cluster on those versions.
- The bridge uses `flwr.compat`'s converters and one private attribute, `ClientApp._call`. The tests cover both.
