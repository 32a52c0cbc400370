# An independent check of the membership test

`test_consortium_changes_while_rounds_run` compared every model's inputs with the certificates that the members received. It
was changed to accept an input without a certificate if that submission ended with an unknown outcome
([68](68-leaving-in-mid-request.md)). This review did not write that change or the code under test.

**The relaxation is right in kind.** Promise 1 says that a saved update is never lost, not that every certified update is
reported as saved, and `UnavailableError` means that the request may have taken effect. A refusal still counts as final.

**It was weaker than the promises in two ways.**

| Gap | What would have passed | Now |
| --- | --- | --- |
| The exemption was by (round, member) | Any fingerprint in that slot, such as a swapped update: promise 6 | The fingerprint must be the one that was sent |
| It applied to everyone who was "not admitted" | An unknown outcome for the new member in its first round, in any number | Only an inactive member; at most one, of the removed member |

An exempt update could also have been certified and then left out of its model unnoticed, since the comparison used only
manifests (promise 4). The test now requires that the inputs equal the ledger's certified updates. Its workload and
timeouts are unchanged.

## The history checker across the same changes

`tests/history/test_governance_changes.py` runs the checker's load (retries, conflicts, revocations, invalid updates) while
the consortium grows from 7 to 8, removes a member, replaces an aggregator with two of three killed, and rotates all 9 keys
of a member, the auditor's 3 and both group keys. The first run had 23 ended rounds and 152 updates, and every check passed.

The checker has no rule for a removed member, so the test judges that member's `unauthorized` errors itself: none precedes
the removal, no later round has its update, and an update that was refused at its only attempt is not certified.

## Found by the further cluster tests

- After `update_readers` went back from `members`, a member that still had the key retried `get_update` until its timeout,
  because each holder's refusal counted as an outage. It is now refused at once.
- `get_model` raised `ValueError` for a certified model that is shorter than the layout, and returned tensors for one with
  another header. Both are now an `IntegrityError`.
- `found member` always creates aggregator keys, so `register-aggregator` matters only for a public file from another tool.
