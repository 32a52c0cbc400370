# An erasure includes enough inputs to hide each

Entry 271 erased one update. The model, its parent and the other inputs then gave it back: a review computed it from a later bundle with a relative
error of 9e-6.

| Option (none but the last was built) | Result |
| --- | --- |
| Nodes refuse the round's other inputs to all but their senders | Nothing else is destroyed, but the data stays determined by what is stored. A node also cannot tell that a blob of an earlier round is a copy of such an input. |
| Erase every input of the model | One withdrawal destroys 39 saved updates of others, and 1,000 do not fit in a proposal. |
| Erase any three | A weight of 60 beside two of 1 is 97% of their sum. |
| **Erase until the sum of the erased inputs exposes none** | Three with similar weights, and all only if one member outweighs the rest. |

The bound is that of 140, which a model itself must meet: a reader of updates learns no more about an erased one than a member learns from a model of
the smallest permitted size. `propose` adds the inputs that are nearest in weight, each as a line that the approvers see, and the ledger refuses fewer.
A model counts from its decision, as for replays (232). An update that no model used is erased alone.

The cost is that two other members' updates are erased, and so also read as revoked. The round could not be recomputed after the first erasure anyway.
For a round of version 1, the tables lack the exclusions for invalid content, so such an update may be counted among the three.

No rule reaches a copy that a reader submitted as its own update, since a perturbed copy has another fingerprint. The promises state that assumption.
