# The admin key authenticates

**Problem.** The admin key signed records, but only the `client` key could connect. Before the fix, both tests of
`tests/cluster/test_key_recovery.py` got exit status 3, "is not authorized": `keys rotate client --public-key`, and `keys list` in a new
home after the vote for its admin key.

| Option | Result |
| --- | --- |
| Accept the old client key for a while | Rejected: a stolen key must stop at once, and an old backup still fails. |
| Give the admin key the role `member` | Rejected: it would read and upload blobs without a record on the ledger. |
| Use the admin key only in governance commands | Rejected: the stolen-key runbook also runs `audit signatures` and `revoke` on that machine. |
| A role `admin`, offered after the client keys | Chosen. The connection pool already tries each key until a server accepts one. |

Storage nodes and aggregators grant each request by role, so the new role gets none (`test_requests_need_their_role`). Validators no longer
refuse a home with an outdated client key, while a blob transfer retries its holders until the timeout. Reads and submissions therefore
compare the home's client key with the ledger's, and refuse at once.

A suspended organization's admin key does not connect, because suspension is how a thief of that key is stopped.

My first version had one connection pool. On rereading it I found that a storage node that lags behind a rotation refuses the new client
key, accepts the admin key, and then refuses every blob on that connection. I did not reproduce that; blob transfers now have a pool
without the fallback.
