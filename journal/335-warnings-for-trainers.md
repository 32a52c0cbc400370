# The warnings and caveats that a trainer meets

## Problem

A warning can stand in for a fix. A model reread each one in the client, the adapters, the integrations, the training commands and
their seven pages, and asked whether it covers for a wrong result, a loss or a leak under default settings. Five did. Each is now
narrower, and none is gone entirely: tensors do not say where they came from.

## Warnings in the source

| Warning | Verdict |
| --- | --- |
| The base checkpoint is missing, so its digest is not pinned | It covered: nothing checked the base afterwards. Narrowed in [337](337-checking-live-models.md) |
| Model 0 names a local path as its base | Sound. The digest is pinned, and a load elsewhere fails with an error |
| A model may be wrong, because an auditor disputes it | Sound. A wrong model needs more liars than are tolerated, and a refusal would let one auditor stop all training |
| `--at` precedes the first close | Inherent. The ledger has no time for model 0, which is the only possible answer ([305](305-trial-of-tasks-and-monitoring.md)) |
| An unknown number or string in `adapter_config.json` is ignored | Sound for today's PEFT, which enables a method with true, a list or an object. Those are compared |
| A stage lasts long; a request is retried; the time left cannot be read | Sound. They cost time, or at worst the round |
| A round continues without this update | Sound. It was late, conflicting or repeated, and never reported as saved |
| Fewer steps fit before the close (both integrations) | Sound. The update is valid, and the weight does not depend on steps |
| A round starts without momentum | Sound. A new member may not read the older model, and trains from the parent |
| Earlier weights cannot be read | Sound. The stricter check runs instead |
| Metrics are not reported: non-finite, refused, or of replaced weights | Sound. Nothing wrong is published |
| The plan has names that are no `TrainingArguments` | Sound. They are for the script, and the approvers saw them. A misspelled name cannot be told from those |
| Training ended before the plan, or with steps that no update has | Sound. The script asked to stop, and nothing was reported as saved |
| A checkpoint holds no training for this round; nothing is trained yet | Sound. Both prevent a wrong update |

## Caveats in the pages

| Caveat | Verdict |
| --- | --- |
| `--round` can miss an adapter of an abandoned model | It covered. Narrowed in [336](336-inferring-the-parent-and-the-task.md) |
| A forgotten `--task` (only in the journal) | It covered for a leak. Narrowed in 336 |
| Flower: the order, the base model and a partial load are not checked | It covered. Narrowed in 337 |
| A mapping hides `lora_alpha` | It covered, because the quick start used one. Narrowed in 337 |
| Files cannot show their starting model; the checks stop no liar; the ledger cannot check the plan or a metric; bad data is not detected | Inherent. Training is private. Clipping bounds each update |
| A gradual overwrite is not detected | Inherent. It looks like a regularizer |
| `config.json`, the tokenizer and loaded quantized weights are not checked | Left. Libraries rewrite the config, and the callback gets tokens, not text. An edited config is not detected |
| A submission that times out binds the member; two copies of a home may both be refused | Needed for promise 3. It costs a round, and can hold one open ([164](164-operator-check.md)) |
| A revocation after the close changes no model; a finished task, a report and a tag are final | Sound. The model is already disclosed, and the rest is what the command is for |
| Do not train from an abandoned model; an earlier input is refused | Sound. `parent` and the ledger enforce them |
| Aggregators and auditors see plaintext; a named aggregator reads every task | The stated trust model |
| Every member sees metrics and references; `skip_checks` can create evidence; momentum repeats a harmful update; `load_best_model_at_end` replaces the model | Sound. All are off by default |
| Clipping bounds the size only, and can clip an honest member; the mean of factors is an approximation; `trimmed_mean` ignores weights | The specified arithmetic |
| `model get` replaces an adapter in its output directory | Sound. Other files stay |
| A local cluster has all keys in one directory | Sound. It is for trials, on loopback |
| DeepSpeed, some initializers, lossy conversions and secure aggregation are refused; FSDP is tested only on CPUs; links bound a burst; BBR | Refusals, the extent of the tests, or speed |

## The commands

The code blocks and inline commands of the six reference pages ran on a cluster of 7 members, with only names, paths and numbers
substituted. The API's loop, the callback and a Flower app trained one task together. Every listed method, attribute and JSON field
was present, and the fingerprint recipe matched the command. `task upload-model` only gave its refusal there, because the task had
its model. The quick start and the examples ran as tests.

One sentence differed: a new task does not take `min_updates` or the plan from `default`.
