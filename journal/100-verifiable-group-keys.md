# Group keys that a holder can verify

Supersedes [66](66-group-key-rotation.md), except for the explicit `needs_rotation`.

## The problem

A review of 0.1 found four faults in the group keys. Its tests, run again on a4e2dce before this change:

| One member | Result |
| --- | --- |
| Wraps secrets that differ in the bits that X25519 ignores | "round 2 is still closed after 60 s"; or `conflicting_attestation` against two honest aggregators; or a certified model that no member decrypts |
| Registers a pending generation's public key as its own | "member-04 was replaced in round 1 and decrypted an update of round 5" |
| Shares random bytes faster than the victim may reject them | "'auditor-1' may not read updates"; a round that stays closed |
| Rotates its decryption key 32 times a round | 199,116 bytes of config a round; every client fails after 85 rounds |

Those tests use records that no longer exist, so the project's tests repeat each attack with the new messages.

The faults have two causes. Only the recipient could check a wrapped secret, so the ledger needed pending generations, confirmations,
rejections and limits on rejections, and each of those was something to attack. And the config held all history.

## The design

A generation is a pure function of its secret and its readers: the ephemeral key of each wrap is a keyed hash of the secret.
Whoever unwraps one copy computes all the others again and compares. An aggregator signs only then, the threshold includes an
honest one, and so every reader has a valid copy. That removed the pending state, the rejection record and its limit. A share for
a later reader is checked the same way: a holder looks for the right ciphertext in the table, and adds it if it is absent.

- Confirmations travel between aggregators, and one record carries them all. Confirming keeps no state.
- The config has one generation per group. The others are table rows, keyed by task, group and generation.
- A round that opens while a rotation is due takes no update, and adopts the new generation. The same mechanism serves a
  rollback with a suspension, rotation by age, and the upgrade.
- The ledger keeps one share per signer and recipient, so an invalid share displaces nothing.

Building or checking a generation takes 5 ms for 46 readers (6.5 kB) and 32 ms for 306 (43 kB); one run each.

The protocol is smaller: two record types instead of three, no state, and 169 lines of rules instead of
182. The code as a whole is not: 584 lines against 469, because of the history query, the call between aggregators and the
code that moved in from `Session`. Another 88 lines execute stored version 1 records.

## Options that lost

| Option | Why not |
| --- | --- |
| Clamp the secret, as the review suggested | It was my first version. But the scalars `s` and `8L - s` also have one public key, and both are clamped when `s` is just above 2^254. No random secret of 2,000 had such a twin, but a liar chooses its secret. The private key is now a hash of the secret. |
| Secrets on request over TLS, with no share record | Auditors run no server, so they could not give history to each other or to a wholly new set of aggregators. |
| An archive key for auditors, to which every generation is wrapped | Whoever generates it can read all history, and only an auditor, which is usually offline, could rotate it. |
| A generation for every round | It would end the special case of a stalled round, but costs a stored config (28 to 44 kB) a round, and 105,000 shares a year for a new auditor. The default is 144 rounds; `key_rotation_rounds = 1` works and is tested. |
| Refuse updates under the old generation from the moment of a removal | A reader could then void every upload in progress by rotating its own key. Storage nodes already refuse a former reader, so the key alone opens nothing. |
| Accept shares only from holders | A non-holder's share is harmless once it displaces nothing, and a former aggregator is exactly who can rescue lost history. |

## Mistakes on the way

- The first signature covered only the generation. An aggregator that expects its removal could set its decryption key to another
  reader's, collect signatures for a generation whose wraps stay valid without it, and submit that afterwards, knowing the secret.
  The signature now covers the readers' names, and a reader that leaves forces a rotation even if its key stays.
- Aggregators first shared all history with every auditor key. An auditor that rotates its key could have spent their share
  budget, which a stalled round needs. They now share only the generations in use, and `keys sync` does the rest.

## History without a holder

0.1 gave no sign when no auditor could read old rounds. The ledger cannot know that a home is lost, so `doctor` compares the
table with the auditors' keys, and really unwraps in an auditor's own home. A removal is final, so `propose` and `approve` refuse
one that leaves no auditor with every generation. A liar's invalid share can hide a gap from other homes, but not from the
auditor's own `doctor`.
