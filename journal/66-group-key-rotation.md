# Rotating and sharing the group keys

## When a key rotates

The first idea needed no state: rotate when the key is wrapped to someone who is no longer a reader. It conflicts with repair.
The ledger cannot verify a ciphertext, so a reader must be able to delete a wrap that does not open, and a member about to be
removed could delete its own and prevent the rotation. The rules set an explicit `needs_rotation` instead. A new generation is
accepted only then, so readers cannot grow the config by generating keys unasked.

## Who acts

Aggregators always run and read both groups, so they generate, confirm and share, staggered by 0.5 s. Members do not generate
keys. An auditor has no server: its confirmation needs `keys sync`. Confirming as a side effect of audit reads was rejected.

Each author has one pending key per group. A reader that can unwrap none of the pending keys generates its own, so a bad key
delays nothing. A cluster test submits an invalid generation and an invalid share, and both are replaced.

## Between a removal and the rotation

A removed member's draining nodes are still storage identities, and storage nodes may read shards. With the old `models` key
the member could have decrypted later models. Two fixes were written: refuse such nodes every read, or record the round of the
exit and refuse only later blobs. The second lets the leaving nodes help with repair, but adds a field and a rule. The first
was kept.

## What remains

- A member that only stops aggregating can read through its storage nodes until the rotation.
- A generation covers every round since the previous one, so a new aggregator can open those. Sharing single content keys would
  close this, at the cost of a record for each update of the round.
- The config keeps every generation: about 6 kB each for `models` with 40 members (estimated).
