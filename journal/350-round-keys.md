# A key for each round

Supersedes [343](343-key-of-a-stalled-round.md), and the stall timer of [86](86-readers-that-change.md).

## Problem

An aggregator that was added during a stalled round got the whole `updates` generation, which also opened up to 144 earlier rounds.
A test that required it to have only the next generation printed `assert [0, 1] == [1]`.

## Design

An `updates` generation lists 145 public keys. The secret of round `r` is a keyed hash of the generation's secret and `r mod 145`, and
senders wrap their content keys to its public key. The ledger lets nobody but an auditor be given an existing `updates` generation.
An aggregator that the round's generation lacks gets the round's secret, in the existing record, with `round_number` set.

- **A share is checkable.** The recipient compares it with the round's public key, which the confirming aggregators have recomputed.
  So all honest aggregators unwrap with one private key, and agree on an invalid `wrapped_key`. A liar's share displaces none.
- **No two rounds of a generation have the same key.** `updates` rotates at each multiple of 144, whatever `key_rotation_rounds` is or
  was. A round that opens while a rotation is due waits for it, so a late rotation cannot run out of keys, as 343 feared.
- **The timer is gone.** Holders share at once, so a round that needs the new aggregator no longer waits 30 s.

## Options

| Option | Verdict |
| --- | --- |
| 144 keys | My first count. A round at a multiple that awaits a rotation adopts the new generation, which lasts through the next multiple: 145 rounds. The test reaches that span. |
| As many keys as `key_rotation_rounds` | The setting has no useful bound, and can change during a generation |
| Let keys repeat if the setting exceeds 144 | Leaks every 145th round. And a change from 144 to 100 in round 101 stretches a generation to 200 rounds. |
| One public key, blinded for each round | A blinded private key reveals the original one |
| Share each statement's Diffie-Hellman value, with a proof | A sender could copy an earlier update's ephemeral key into its statement, and so have that update opened |
| Put the round's secret in the generation's share slot | No new field. But an auditor that copies the new aggregator's key would find the signer's slot used, and the ledger would refuse that signer's whole record. |

## Cost

- Each task adds 4.6 kB to the config. One member's most expensive first day grows the ledger by 76.8 MB; the documented bound was 75 MB.
- `key_rotation_rounds` above 144 now applies only to `models`. The synthetic history relied on a config that never changes, and now
  has a generation every 144 rounds.
- The new aggregator can read the round's updates from before its appointment even if the round would have ended without it. It is that
  round's aggregator, and storage nodes already served it those blobs.
- Version 1 generations have no round keys. No round after the upgrade uses one, and no aggregator is given one.
