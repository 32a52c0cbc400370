# Vetoes by one member

**Problem.** Every key, address and name in the config had to be distinct, and a member edits its entry alone. So it could take a value
from an open proposal or a pending record first. Before the fix, `tests/unit/ledger/test_vetoes.py` printed, for example,
"member-06-storage-0 and member-07-validator have the same address".

| Value | Rule now |
| --- | --- |
| Signing key | Distinct, since it identifies a TLS peer. An own edit needs the key's signature of the organization and the key name. |
| X25519 key | Distinct only in the genesis. A copied key opens nothing. |
| Address | Distinct within a member, and in the genesis. TLS pins the server's key. |
| `MEMBER-storage-N` | No admission may use such a name for anything else. |

Reserving the values of open proposals was rejected: it leaves pending edits unprotected, and a proposal is itself signed by one member.
The proof binds the key name, or a thief of the admin key could register the replacement as the `client` key. `keys create` prints key and
proof as one string, so scripts that pass its output on keep working.

**Cost of one record.** A refused record is charged to no budget. These are single runs of `Ledger.check_record` with 40 members, in CPU
time, on a shared machine.

| Record | Before | After |
| --- | --- | --- |
| One edit | 2.3 ms | 1.4 ms |
| 128 changes of 128 edits | 148 ms | 14 ms, refused |
| 40 changes that add 62 nodes each | 703 ms | 5 ms, refused |
| 100 members of 64 nodes, invalid | 588 ms | 26 ms, refused |
| 7 members of 64 nodes, near the new limit of 64 KiB | 48 ms | 43 ms |
| An edit of 128 keys with proofs | | 15 ms |

The 128 x 128 edits were not the worst case: adding nodes was, because each one rebuilt the config's node index. Edits now change one
organization, only changed organizations are validated, and a proposal has a size limit. A member registers at most 128 nodes, lost ones
included. It can give a lost node a new key and address, so that limit never keeps it from replacing a disk.
