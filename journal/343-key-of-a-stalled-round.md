# The key of a stalled round

## Problem

An aggregator that is added during a round gets that round's generation of the `updates` key if the round is still unfinished 30 s after its
close ([86](86-readers-that-change.md)). A round that is only slow counts too. The generation also opens up to 143 earlier rounds.

Storage nodes refuse it those rounds' blobs. But its member's own nodes hold shards: at 10+4 and 40 members, a data shard, which is a tenth, of
about a quarter of the updates. The approvers have given it every future update, but not these. That is a leak under default settings. It is
not inherent, and it is not fixed.

## Options

None was built.

| Option | Verdict |
| --- | --- |
| A generation for each round | `key_rotation_rounds = 1` ends the leak. As the default it costs a stored config a round, and 105,000 shares a year for a new auditor ([100](100-verifiable-group-keys.md)). |
| Never share, and end the round when an aggregator is added | A decided round's inputs may never be used again, so all members train again. With `aggregators = "members"`, every admission ends a round. |
| Never share, and let the round wait for a rollback | Promise 5 says that rounds resume once 3 aggregators work |
| Share the round's content keys | The right scope. But a wrong key from a liar looks like a sender's invalid one, and HPKE's wrapping cannot be checked without the private key. It needs a proof of decryption, a new record and its own budget. |
| A public key for each round, in each generation | Also the right scope, and a share is checkable. It adds 4.6 kB to a generation, and a rotation that is late runs out of keys. |

The last two change version 2's formats and the path of every update, which was too late to check for this release. The last looks simpler.

A proposal with `--rollback` ends the stalled round without sharing, at the cost of that round's training.
`test_rollback_ends_a_stalled_round_without_giving_its_key_to_the_new_aggregator` shows it, and the manual names it.
