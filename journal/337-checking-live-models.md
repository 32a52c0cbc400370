# Checking live models

## Problem

Only the Trainer callback saw a `PeftModel`, and it checked the base only against a digest. A Flower client with a doubled
`lora_alpha`, a changed base weight, or two layers in the other order was saved: four tests printed `DID NOT RAISE`.

## Flower

| Option | Result |
| --- | --- |
| An argument for the model | An unchanged script stays unchecked, and a `ClientApp` often builds its model inside the call |
| Search the client's attributes | Misses the same apps |
| Compare the arrays alone | Finds a reordered result, since each `lora_A` has its own random values. Kept, for any framework. It misses a client that loads and returns in the same wrong order |
| A global forward hook of torch during the call | Chosen. It sees the model at its first pass with gradients, when it must hold the received tensors, and then removes itself |

The hook also sees a compiled model, for which torch prints a warning about global hooks. One passing model suffices, so a teacher or
a personal model is no fault. A client that trains on another thread, in another process or without PEFT gets only the checks of arrays.

## A mapping of tensors

A mapping has no `lora_alpha`. Finding its model among the garbage collector's objects would be a guess, and refusing mappings would
break the API of 0.1. So `submit_update` now takes the `PeftModel`, which is also shorter, and the quick start passes that. A mapping
remains unchecked.

## A base without a digest

| Option | Result |
| --- | --- |
| Refuse to found or to create a task | Breaks the commands of 0.1 on a machine without the checkpoint, and helps no upgraded consortium |
| Download the checkpoint | Founding is offline, and a base can be private |
| The first trainer pins it | A new record, by which one member decides for all |
| Each member compares its live weights with the checkpoint that model 0 names | Chosen. It covers upgraded consortia too |

If the member lacks that checkpoint, another hub name is refused, and a local directory is compared only with what was loaded from it.
Nothing then identifies the right weights. `found approve` also ignored the approver's own digest if the draft had none. It now refuses,
so a genesis is unpinned only if no founder has the checkpoint.
