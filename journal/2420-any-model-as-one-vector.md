# Any model as one vector

## Problem

Only LoRA was accepted. A ResNet's state dict failed twice: on its integer counters, and on a variance that moved by 650.
Submitting 2 GB took 12 GB of memory.

## Decision

The reader and the writer know the kind of model. Everything between them sees one flat float32 vector.

| Question | Choice | Rejected |
| --- | --- | --- |
| Where is the format? | A JSON field of `adapter_config`, absent for a plain adapter, so stored specs and fingerprints are unchanged | A fourth field of `AdapterSpec` changes every digest. |
| Integer, boolean and infinite tensors | Compressed in the spec, so no liar can change them | In the payload, every kernel would have to skip them. |
| Scales | The payload has `value / scale` | Scales in the masked kernels leave plaintext's limit of 128 in place. |
| Mixed dtypes | Updates are float32, and only a saved model is cast | A dtype for each tensor saves nothing once words are masked. It would halve a 16-bit plaintext update. |
| `--parent` of a rounded file | Its metadata names the fingerprint | The rounded values cannot give it. |
| Cloned tied weights in model 0 | Only one output layer that equals an embedding | Equal content alone also matches `nn.TransformerEncoder`'s copied layers, which training separates. |
| Side files | Two fixed names, as parsed JSON, without fields that select code | Arbitrary files would need a path check and could be Python. |
| Output shards | One file | Several files cannot be replaced atomically, and Transformers loads either. |

A first rule took any `x.var` beside `x.mean` for a statistic, and any 4-dimensional `attn.bias` for a mask. Both can be
parameters, so the first now needs `batch_stats` in its name, and the second values of 0 and 1.

## Measurements

A sharded float32 checkpoint and a masked cluster of 4 members, on 3 shared cores with the files in memory-backed storage
(`benchmarks.checkpoint_memory`, one run each):

| Command | 60 MB: peak MB | CPU seconds | 2,000 MB: peak MB | CPU seconds |
| --- | --- | --- | --- | --- |
| `cluster init` | 77 | 1.0 | 97 | 8.7 |
| `model get` | 187 | 1.1 | 163 | 8.3 |
| `model verify` | 133 | 0.9 | 101 | 4.1 |
| `submit` | 393 | 2.2 | 244 | 47.8 |
| `update open` | 254 | 1.2 | 199 | 14.8 |

`update open` first took 6,169 MB, because it read two mapped files and wrote to memory. The integrations hold several
copies of the model, as the training does.

A full fine-tune of distilgpt2 through `Trainer`, with 3 members, 12 masked rounds of 2 steps and the published checkpoint as
model 0 (`benchmarks.full_fine_tuning`, one run): the held-out loss fell from 5.6347 to **4.18167, and under FedAvg to 4.18176.** No
update was clipped.

## Not done

- The callback cannot load tensors that Transformers fuses, such as a mixture's experts. It is written to refuse them; no test has such a model.
- PEFT saves no trainable state for P-tuning, CPT or a projected prefix, so the integrations refuse those.
