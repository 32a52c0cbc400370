# Recomputing a lost model

Revises [87](87-live-replay.md).

With the shards of model 1 deleted, the replay of rounds 1 and 2 ended as `unavailable`, although model 0 and every input existed. Colluding aggregators
could also keep a wrong model from being disputed by losing it.

| Option | Result |
| --- | --- |
| Keep the recomputed model as the next parent, within a range | The watch and an export take one round, whose parent may be the lost model. |
| Store the recomputed model again | Repair would need plaintext, and an auditor may not write shards. |
| **Search back to the last readable ancestor, and recompute forward** | One function serves replay, export, the watch and `audit suspects`. |

Each recomputed model must have its certified fingerprint before it is used. Three details were not obvious:

- A read used to retry until its timeout. A model is now read once, and then recomputed. Inputs still retry.
- In an outage of the whole store, every model is unreadable, and the search would go back through a year of rounds. So each step first reads one input
  of its round, which waits or fails as any read does.
- If a lost ancestor recomputes to another fingerprint, the audited round may still be right. It is `incomplete`, and only the ancestor is disputed.

Models are now read in the main process, because a failed read stops all workers. The replay also holds one more model, since it used to hash the result
slice by slice.
