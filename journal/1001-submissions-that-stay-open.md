# 1001. Three submissions that stay open

**Found by** models that tested the client. Each has an expected failure in `tests/known_issues`.

| Case | Why it stays |
| --- | --- |
| An update from an abandoned model that has only ever named the current parent | The client gets bytes and a false statement. Training from the restored model on the abandoned rounds' data can give the same bytes, and the home has read both models in either case, so any refusal also hits correct work. Release 0.2 tried distances, which main replaced for that reason. The integrations name the parent themselves. |
| A member misses a round after it loses its home, or its adapter and the shards, after the reservation | A copy of the home may have signed a request that is still in transit, and a second request is evidence. No answer of the validators excludes that. It costs one round, and nothing that was saved. |
| A job that always starts from a fresh copy of its home uses up its upload quota | The nodes [cannot release](761-retries-and-the-upload-quota.md) uncertified shards, and such a job has no place to keep its earlier adapter. Any bounded quota ends after enough different uploads. It returns with the next round. |

Two leads were examined by reading, and need no change. After `replay` for its revoked update, the callback trains one more interval, gets `conflict`, and clears the optimizer's state for the next round; it signs no second request. `audit watch --once` exits with 4 for an incomplete round as its help says, and `--first-round` skips that round.
