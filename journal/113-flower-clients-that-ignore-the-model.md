# Flower clients that ignore the global model

## Problem

`model.load_state_dict(state, strict=False)` with PEFT's tensor names loads nothing and raises nothing. Release 0.1
certified such a client's updates: `test_client_that_ignores_the_parameters_is_refused` printed `DID NOT RAISE`.
The integration sees only the client's input and output.

## Options

| Option | Outcome |
| --- | --- |
| Refuse an update that is nearer to the previous one than to the parent | An honest client that repeats its direction looks the same; a test has one |
| Add a random offset to every parent, and subtract it afterwards | No update would start exactly from its parent |
| Always train a second time from an offset parent | A script that makes one call per round would take twice as long in every round |
| The first as a trigger, and the third, once, as the verdict (chosen) | The second result is never submitted |

The trigger compares with zero, which stands for an unknown initialization, and with the previous update. A new process
uses model 0 and the member's input to the parent instead.

The verdict is the fraction of the offset that the result keeps. We ran AdamW, RMSprop and SGD at 1e-4 and 0.03 for 1, 20
and 300 steps on the 12 KB test adapter. The 18 clients that load keep 91 to 113%, and the 18 that do not, -3 to 4%.
The threshold is 10%, which leaves room for strong weight decay.

## Limits

A client that loads only some tensors passes. So does one that adds noise without training. One that starts from an
older checkpoint of its own may pass until its second round.
