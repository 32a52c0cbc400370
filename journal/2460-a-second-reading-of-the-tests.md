# A second reading of the tests, after masks became the default

A model that wrote none of the changes read every modified or deleted test since d7447a6b. The harness's default had
become masked, so a test could also lose its subject without a changed line. It read the new test files only by name,
or where an old test relied on them.

## Weaker, and now restored

Each restored case passes without a change to the product.

| What was weaker | Now |
| --- | --- |
| All of `test_faulty_members.py` ran only in plaintext. `test_masked_attacks.py` was named as its counterpart, but has no forged key, replayed statement, missing receipt, corrupt shard, conflict, revocation or stalled announcement. | 19 of its cases also run masked. |
| A node's failed `fsync` or full disk, invalid and abandoned uploads, and inconsistent blobs ran only in plaintext. | Both |
| So did the full store, the search for plaintext on the servers' disks, a true and a false exclusion as `corrupt_payload`, and the race for a home's reservation. | Both |
| A killed, paused or stalling relay, the roles that may read a new model, and its refusal before the decision had no case for deltas. | `test_model_deltas.py` has them. |
| The tests of crashed submissions, lost disks and a damaged outbox had compared the saved bytes with the adapter. Masked, they compared only `adapter_fingerprint`, which is the sender's claim. | The sender also unmasks the update. |
| The power loss after a signature had silently become masked. A plaintext submission has another order. | Both |
| The consensus simulator's blocks are too small for an outline: 52 seeds had none among 946 proposals. Its equivocating leaders also expand theirs. | `simulation/test_outlines.py` makes outlines of correct and faulty proposals. |

## Changed with the product, and as strict

| Change | Verdict |
| --- | --- |
| `test_masked_submission_needs_no_read_barrier` is deleted | The barrier is now required before seeds leave, and a new test has that. |
| `known_issues/test_slow_links.py` is deleted | All three issues have passing tests. |
| `test_declarations_below_the_aggregator_threshold_extend_no_request` is deleted | Pulls no longer use declared rates. Its successor has one liar among 3 shards, and so misses the bug below. |
| `test_striping.py` cancels its call instead of expecting `unavailable` | The pool now repeats it. `test_call_is_not_repeated_while_no_body_advances` has the error. |
| `submit_until_uploaded` disables the early reservation | `test_submission_overlap.py` has the crash after it. |
| A slow holder's read is extended if most peers are as slow; standbys read by other rules; servers share an address | New behavior, with a test on each side of the limit |
| A masked model is compared within its rounding | The check fails if its tolerance could hide an input. |
| The tests of faulty storage and coalitions compare `adapter_fingerprint` | They also check the model against the true updates. |
| Masked, an erasure reaches another upload of the same adapter only when its round ends; a recovered home needs a rollback or the next round | Weaker behavior of the product, which the tests state |

## Still only in plaintext

`test_model_pulls.py` crafts plaintext manifests, and `test_round_costs.py` counts a plaintext round's costs, so no test
bounds those of the default. `test_requests_need_their_role` and the trainer behind a plain proxy have no masked case.

## A bug that no test had

`PullProgress` replaces no holder that claims progress until half of a model's shards are stored, and assumes that the
tolerated liars hold under half. With at most 3 data shards, they do not. With 2 + 4 shards and 10 idle nodes, four such
holders left a round without a model for the 120 s of the run. Without the false progress, it ended after 11.5 s.
