# Optimizers that keep a copy of the weights

## Problem

The callback loads each parent into the model's parameters. Anything that keeps a copy writes the old weights back.
Release 0.1 refused `args.deepspeed` and `args.fsdp` by name, and certified these:

| Case | Distance of the update from its parent |
| --- | --- |
| `accelerate launch --use_deepspeed`, learning rate 1e-9 | Norm 9.76, and 5.9e-08 from the local initialization |
| `test_schedule_free_optimizer_trains_from_each_parent` | Root mean square 0.00014 in the first round, 0.011 in the second |
| `test_lookahead_trains_from_each_parent` | 0.00023, then 0.011 and 0.012 |

## Options

The first four were rejected by reasoning and not built.

| Option | Outcome |
| --- | --- |
| Refuse an update that is nearer to the replaced weights than to the parent | Honest training on the same data leads back there, above all after a round without a model |
| A trial step with a zero learning rate | It changes the optimizer's state, and Lookahead writes only in every kth step |
| A marker parameter in the optimizer | The Trainer could not load the optimizer's checkpoint |
| Clear the optimizer's state in each round | The docs promise that it continues |
| Three checks by value (chosen) | Below |

1. An entry of `optimizer.state` within 25% of the weights is a copy. It moves with each load and keeps its offset, so
   the optimizer works. Refusing it would reject Prodigy, whose copy only sets the step size.
2. An optimizer that lists none of the adapter's parameters trains other tensors. That refuses DeepSpeed before a step.
3. A copy elsewhere shows as one step that is far longer than all others. 256 elements per tensor are sampled after each
   step. Checkpoints store the measurements; otherwise a resume would clear the fault.

## Measurements

With a stub for the consortium, each parent got a random offset, and we measured how much of it the next update kept.
114 optimizers of pytorch_optimizer 4.1.2 run under the Trainer with default arguments.

| | Keep at least 90% | Keep less | Refused |
| --- | --- | --- | --- |
| 0.1 | 99 | 15 | 0 |
| Now | 107 | 5 | 2 |

FTRL and SRMM are refused: their first step pulls the parent toward zero. AdaShift, AdaTAM, CAME, Kate and Nero keep less
before and after, and no copy is found in their state. The measure is no proof of a copy: torch's RMSprop at a learning
rate of 0.03 keeps as little as 2%.

236 honest runs have no refusal: 7 optimizers, learning rates 1e-4 and 0.03, rounds of 1 and 5 steps, two schedules, peers
that cancel, copy, reverse or perturb the update, and bfloat16, DoRA and embedding adapters. Nor do TRL's `SFTTrainer` and
`DPOTrainer`, an iterable data set, or ten further kinds of adapter.

## Wrong guesses

- "A step of 25% of the weights' norm and 4 times any other is an overwrite" refused 3 of the 236 runs during warmup.
  Without a matching direction, the ratio is now 20.
- Applying that rule to a run's first step refused LAMB and Nero.
- Submitting a schedule-free optimizer's evaluation weights looked right. But SPlus's `eval()` installs an average over
  earlier rounds, and its updates then kept only 34 to 50% of the offset. The training weights are submitted.

## Limits

Check 3 misses a copy outside `optimizer.state` that is mixed in gradually, or that is within 4 steps of the parent.
Nothing ran on a GPU, and the cost of the sampling was not measured.
