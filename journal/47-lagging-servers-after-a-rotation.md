# A process that did not answer after a key rotation

## Problem

The membership test once got no status from a process, seconds after keys had been rotated. Storage nodes then followed the
ledger with a pause of up to 4 s. The guess was that a node was reopening its server with its own new key, and the pause went
back to 1 s ([06](06-burst-round.md)).

## Cause

Reading the path gave a likelier one. The test also rotates the *auditor's* client key, and the status probe is a new pool that
starts with the newest key. A node that has not applied that block refuses it. The pool then selected the older key, but failed
the call, and the probe asks once. That window is the node's whole lag; reopening a server takes milliseconds.

Four runs with the 4 s pause put back did not fail, so the original failure was not reproduced. A test that holds one node's
blocks back while the auditor rotates its key gives the same symptom every time: no status from a healthy node. So the shorter
pause had only narrowed the window. `doctor`, the monitor, `cluster status` and `storage status` all ask once, and would have
called the node down.

## Fix

The pool repeats a call with the next key, within the same timeout. Every request is idempotent. A call with a body is not
repeated, because its `on_sent` callback has already run; its callers choose another node.

A server still reports `recovering`, or nothing, for the moment in which it adopts its own new key. That answer is true.

## The same kind: a signature that a rotation outdates

[67](67-rotation-without-lockout.md) made a submission sign again, without a test. Tests now run the rotation at a fixed point,
before the upload and before the commit, and both fail without that code. Writing them showed the same fault in a revocation: it
took the submit key from a possibly stale head, and a rotation or `keys disable-submit` gave it a final `unauthorized`. It now
selects its key again after a read barrier.

## Repeated runs

On a machine with other load, after the fix to the pool:

| Test | Runs | Of them on 2 cores | Failures |
| --- | --- | --- | --- |
| `test_membership.py` | 9 | 4 | 0 |
| `test_governance_changes.py` | 9 | 4 | 1 |
| `test_governance.py`, `test_group_keys.py`, `test_readers.py` | 3 | 3 | 0 |

The failure was the test's. Its load asked for the log of the member to be added, and the history shows that the call ended
before the proposal committed, so "not a member" was right. That refusal is now accepted from a call that began before the
addition was confirmed, and from no other. A second reader agreed.

Reading that call's code did show a fault: `list_records(validator)` took the validator's key from the client's last head, so after
a rotation it failed until another call refreshed the head. It now refreshes the head when it cannot connect, and refuses a name
only after a read barrier.
