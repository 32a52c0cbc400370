# A second reading of the round keys

## Problem

[350](350-round-keys.md) changed who gets which secret, and edited four tests' expectations. Its author had no reader.

## The protocol

I found no leak, halt, split verdict or false evidence.

| Case | How it was checked | Result |
| --- | --- | --- |
| Re-admission, two machines, a key rotation in the stalled round | New cluster test | Opens rounds 1, 2, 4 and 5. Before 350 it also opened 3. |
| A member joins a paused task, with `aggregators = "members"` | New cluster test | Opens rounds 2 and 3. Before 350 it also opened 1. |
| Wrong `round_keys` in a generation or a genesis | Two new tests | An honest aggregator refuses to sign. |
| Rollbacks | Reading, and 350's test | Only `end_round` opens a later round, and always with the next number. |
| The upgrade | Reading, and the compatibility tests | The next round awaits new keys, and has no secret to share until then. |
| A missing share | Reading | The read waits for it, which does not count towards an exclusion. |
| Share rows | Reading | A slot takes one share, and `SHARE_BYTES` bounds each signer. |
| A client that wraps to `public_key` | Reading | Its update is a `corrupt_payload` for every aggregator. A 0.1 client's blob has a format that version 2 refuses. |

One oddity is left. If a suspended auditor has copied a member's decryption key, adding that member as a reader does not rotate
`updates`. As an aggregator, it is then entitled to each round's secret until the next rotation, as a run on the ledger in memory
showed. As a trainer with `update_readers = "members"`, it reads no update until then. Nothing leaks, so the rule stays.

## The edited tests

All are at least as strict. The fixtures' comparison used to ignore any added key, and now ignores only named ones.

The first day's ledger growth went from 73,175,847 to 76,779,465 bytes. The round keys take 4,654 bytes when encoded:

| Cause | Bytes |
| --- | --- |
| 754 configs | +3,509,116 |
| 16 generations, each as a record and a row | +148,928 |
| 134 fewer shares | -54,426 |

The sum is exact. With 16 tasks, round keys take 74 kB of a config, and a message may have 16 MiB. But each stored config has every
task's keys, so the limits page now says that the ledger's cost grows with the tasks.

## The benchmarks

- `history catch-up` started 4 of 8 nodes for a code of 6 shards, so the product rightly kept retrying model 0. My first fix, 4 nodes a
  member, failed with 4 members: the default code grew to 12 shards. The count now follows from the largest default code.
- The synthetic history now ends with another config than the genesis, but its storage checkpoints had none. Every node discarded its
  database and replayed the ledger, which `year` and `relocate` are meant to skip. The checkpoints now have the configs.
