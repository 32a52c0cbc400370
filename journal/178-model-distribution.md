# Distributing the model while it is stored

## Problem

0.1 computed, stored, certified and only then distributed the model. Five aggregators alone would need 3.8 s to send 40 models.

## Options

| Relays | Sent by each aggregator | Verdict |
| --- | --- | --- |
| One for each slice in every region, like 0.1's mirrors | 89 MB: 0.7 s | Longer than the download itself |
| One for each slice in the consortium | 29 MB | With 77 slices on 40 links, or 58, some relays send up to a third more than the mean |
| A part of the line of (slice, receiver) pairs for each relay | About 35 MB | Chosen (56f3253): exact shares for any slice count and link rates |

These sizes are calculated. [Entry 209](209-alternatives-and-figures-on-separate-machines.md) has the measurement without relays.

**Members start from the attested table.** They could request slices at the decision and verify later. But relays fetch from the decision on, and have
their first slice at about the time that a member's request arrives after the table. Starting earlier would also make every request late whenever the
computation is slow, and send its duplicates to the aggregators.

**Holders pull.** A shard has a chunk from every partition, so no single aggregator could push it. A pull needs an aggregator's permit for that shard
and node. Otherwise any storage key could collect all shards of a model.

**A member checks plaintext hashes, not chunk hashes.** The slice hashes match the fingerprint, so a second hash of the ciphertext proves nothing more.
A relay has no key, and checks the chunks.

## Measured

On 40 separate machines, members receive 90 to 105 MB/s while the transfer is in full flow. The 35 relays' uplinks allow 109. The median member has
the model 0.7 to 0.8 s after the table, and the last 0.85 to 1.05 s after it. The certificate takes 0.6 to 0.7 s from the table, so it is rarely the last.
