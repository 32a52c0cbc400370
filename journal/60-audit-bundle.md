# What an audit bundle holds

## Problem

A bundle has to convince someone who has only the genesis file that a model follows from exactly the round's input set.
The hard part is absence: an inclusion proof shows that a certificate is on the ledger, but not that no revocation is.

## Options

| Option | Ledger data for one round | Why not |
| --- | --- | --- |
| The model record and one inclusion proof for each input | About 4 KB a record (estimate) | Shows no absence. It trusts the quorum's check of the manifest entirely |
| The whole ledger from genesis | About 4 GB after a year (estimate) | Too large for one round, and tens of minutes to verify. Kept as a separate export |
| **The state at the round's opening, and every block up to its end** | One round's blocks and one config | Chosen |

Every header commits to a small `State`, so the block that opened a round proves a starting point. From there the verifier
runs `ledger.chain.execute_block`, the function that validators run, with every signature. No rule has a second
implementation in the auditor that could drift. Governance and repair records were added after the verifier, and it needed
no change for them: a test verifies rounds across three epoch changes, a rollback and a governance revocation, each round
alone and in ranges, and gets equal reports.

The price: a bundle has no history tables, so the rules skip what needs earlier rounds, such as the replay check. One
skipped check matters inside a range: a rollback names its target's fingerprint, and only history confirms it. The
`parents` check restores that when the target is in the range. A bundle that starts at round 0 skips nothing.

## Details that were not obvious

- **History peaks.** Executing a block recomputes its `history_root`, which needs the Merkle peaks of all earlier headers,
  and no request returns those. They are the left siblings on the opening header's path in any later tree, so the ordinary
  block request suffices. A validator whose head is the opening block itself sends an empty path, so the exporter asks the
  next one.
- **Two passes over the blocks.** The first checks only hashes and the quorum's signatures; the second runs the rules. So no
  rule runs on a forged config, and the failed check says who is at fault: `inclusion` for a damaged bundle, `rules` for a
  quorum that signed an invalid block. The second pass must end at the same header, in case the file changes.
- **Payloads are named by fingerprint.** A member's name never becomes a path, equal updates share a file, and `b3sum`
  checks any of them. The README maps them to members.
- **An update of the wrong length has no payload in the bundle.** Its signed length proves `spec_mismatch`. Aggregators
  exclude it without reading it, so it need not be readable, and requiring it would let one member make a round
  impossible to export.
- **`export` does not recompute the model.** If it did and refused a mismatch, the one bundle that matters could not be
  made. A review found the same fault in a weaker form: the export read models through the client call that also parses
  them, which fails on a certified model of the wrong length. It now reads the bytes only.
- **`unreadable` and `corrupt_payload` are attested.** Reproducing `corrupt_payload` would need ten shards and the content
  key in the bundle, and nothing can reproduce that a read failed in the past. The report says so for each one.

## Plaintext left behind

A staged export and a replay's temporary directory hold plaintext. Ctrl-C unwound the stack and removed them; SIGTERM
did not, which a reread found. SIGTERM and SIGHUP now act like Ctrl-C, and a cluster test terminates an export while the
storage nodes are paused. All file output is on the calling thread: a write on a pool thread could have recreated the
staging directory after its removal. SIGKILL still leaves a directory with mode 0700.
