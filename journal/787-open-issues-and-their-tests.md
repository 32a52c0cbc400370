# 787. The open issues and their tests

A model ran the reproductions of release 0.2's reviews again on ledger version 3. What still showed is either fixed in [780](780-passphrase-from-a-pipe.md) to
[786](786-a-servers-ip-address-changes.md), or has a strict expected failure in `tests/known_issues` and a line in the README. Such a test raises `KnownIssueError` only for its own
symptom, and most first run the same case without the trigger.

## Measured again

- A round whose decided input is lost while the aggregators restart still had no model at the end of a cluster run of 398 s.
- Silent holders delayed a round by 41.5 s on a cluster. The 149 s of 13 stalled updates were not measured again.

## Did not reproduce

A key generation's shares no longer exceed the message limit: [510](510-keys-of-finished-tasks.md) continues them in further rows, and `tests/unit/ledger/test_auditor_access.py`
reads over 6,144 of them in replies below 512 KiB. No consortium of 300 was run.

## Fixes that were rejected, on paper

| Issue | Obvious fix | Why not |
| --- | --- | --- |
| A revoked update counts toward the close | Count only the others | With one of four members down, one honest revocation would hold the round open until a rollback |
| A reader submits another member's revoked update | Refuse a fingerprint that any member has revoked | A change of one bit evades it, and a reader could block an update by certifying and revoking it first |
| Former validators forge a history | None | With only the genesis, both histories are equally valid ([552](552-temporary-files-links-and-trusted-epochs.md)) |
| A decided input is lost | A second decision | The two models would reveal the input ([541](541-aggregators-serve-what-they-have-read.md)) |
| A node has its shard only for a challenge | | See [521](521-forgeable-evidence.md) |
| Near copies in a second task | Refuse them | That refuses the first round of every comparison of two settings ([511](511-rollbacks-that-delete-nothing.md)) |
| The Python API leaves core dumps on | Disable them in `Client` | It would change the caller's process, which has the plaintext anyway ([342](342-swap-and-core-dumps.md)) |

No fix of the other issues was attempted here.
