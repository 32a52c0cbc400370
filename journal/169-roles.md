# Roles

## Problem

In 0.1 every member trains, validates and stores. A hospital that cannot open a port could not join, a neutral party could not
aggregate without also being awaited in every round, and each further trainer added a validator to an all-to-all protocol.

## Choices

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Where a role is stored | `Member.roles`, whose default is not encoded, so existing configs keep their digests | Inferring it from the registered servers and the submit key. A member adds nodes and enables its submit key alone, so it could give itself a role. |
| The aggregator role | Only `Config.aggregators` has it. The configuration file and the commands present it as a fourth role. | A second copy in `Member.roles`, which every change of the aggregators would have to keep equal |
| Becoming a validator | The member registers an endpoint with a proof of possession, which has no effect until a proposal adds the role | The key inside the proposal: approvers would compare a key that the member's admin key can already vouch for |
| The client key of a member that does not train | The identity `operator`. Access checks list the identities that they admit, so it is refused wherever it is not named. | `member` with a check of the role at each handler, where a forgotten check leaks. `admin`, which may not scrub the organization's own nodes. |
| Keys of a member that does not train | It still has submit and decryption keys, which nothing accepts or wraps to | Optional keys: one more registration step before it can train |
| `roles` has `aggregator`, and no list is given | Exactly those members aggregate | Filling the list to 5, which gives plaintext to members that nobody named |
| Losing the storage role | The nodes drain, and the proposal states the redundancy that remains, as for a removal | Refusing until the member has drained them, which would let it block the change |

A member can sign three things that could have been a role: a new storage node, the reinstatement of a draining one, and a
restart record under a registered validator key. `tests/unit/ledger/test_roles.py` checks that each is refused. These tests were
written with the rules, so none was seen to fail first.

A local cluster no longer repeats every member's check of the genesis. Each check wraps the secrets to all readers again, which is
quadratic in the trainers. Members with a validator or aggregator still run it when they install.
