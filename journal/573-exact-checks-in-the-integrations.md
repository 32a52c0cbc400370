# Exact checks in the integrations

Supersedes check 3 of [110](110-copies-of-the-weights.md).

## Problem

Five thresholds on cosines and step lengths decided whether a callback or optimizer had overwritten the global model. They had already been retuned twice
after refusing correct runs. Flower had three more, and trained a second time on shifted weights. Yet a client without PEFT, with names in the order
0, 1, 10, 11, 2, changed layer 10 when it trained layer 2, and `model.forward(x)` escaped the check of the base model.

## Decision

| Mistake | 0.2 | Now |
| --- | --- | --- |
| An overwrite before the first step | Farther than the longest step | Any difference in the sampled elements. Under a schedule-free optimizer, whose `eval` rounds them, the start is loaded again |
| A callback restores the old weights | Cosine and length of a step | The adapter equals them, and the optimizer did not put them there |
| An optimizer's copy outside its `state` | The same | Not detected |
| A Flower client ignores its parameters | Distances, then a second training run | Its `PeftModel` has other tensors at the first step |
| It returns another order | Nearer to another `lora_A` | A returned array equals another tensor of its model. A mod that adds noise hides that |
| It trains no `PeftModel` that can be seen | Accepted | Refused without `allow_unchecked_model`, and with names that are sorted as text |
| The update is out of range | Certified, then excluded | Refused by the aggregators' own function, before it is signed |

The order of anonymous arrays cannot be checked, so the caller must state that it is right. A warning would have left the wrong update in the model.

The hook that finds the model now reacts to any module with adapter layers. A module does not know its parent, so the `PeftModel` comes from the garbage
collector's list of objects, only if the client bypasses it. Replacing `PeftModel.forward` instead would still miss `model.model(x)`.
