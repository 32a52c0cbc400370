# Initializers of model 0

## Problem

Release 0.1 refused only `pissa_niter_N`. With `lora_ga`, a member's logits differed from the founder's by 51%. With
`corda`, loading model 0 raised a `ValueError`.

## Decision

A longer deny-list would miss PEFT's next initializer, so founding has an allow-list. PEFT 0.22 runs the initializer again
at each load (`LoraLayer.update_layer`):

| Initializer | Effect on the base weights | Allowed |
| --- | --- | --- |
| `true`, `false`, `gaussian`, `eva`, `orthogonal`, `nora`, `mica` | None | Yes |
| `pissa`, `olora` | Subtracts a deterministic decomposition | Yes |
| `pissa_niter_N` | Subtracts a randomized one | No |
| `corda`, `astra`, `lora_ga` | Depends on the founder's data | No |
| `loftq` | Quantizes them with bitsandbytes on the member's device, with options that the spec does not compare. Read, not run. | No |

`test_member_reproduces_the_logits_of_the_founder` runs every allowed value against the installed PEFT.
Only the creation of a spec is checked, so a consortium that 0.1 founded with `lora_ga` still starts and accepts updates.
