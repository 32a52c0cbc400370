# Rotating a TLS key without a lockout

## Problem

A rotation writes a key file and commits a record, and can stop between the two. For a signing key the config says which secret
to use. A TLS key is needed to fetch that config.

## Options

| Option | Result |
| --- | --- |
| Make the new secret current, then commit | Locked out if the commit never happens |
| Commit, then make it current | Locked out if the process stops in between |
| Alternate between the known and the newest key on restart | Storage nodes did this. A running node was refused before it had read its own rotation, and never restarted. |
| The connection pool tries each key, per server | Chosen. It also covers servers at different heights, and long-lived clients. |

The choice is per server, so one lying validator cannot make a client use a wrong key elsewhere. Secrets are never deleted.

A client that knows only the genesis may also find that every validator has another key. It then takes a head from whichever
server has the address, verifies it from the genesis, and ignores that server's refusals.

## Bugs

The test rotates all 9 keys of all 4 members, interrupts each rotation, and then deletes the caches and three data directories.

- Storage nodes stopped following the ledger, as above.
- The fallback for outdated validator keys never ran: the transport converted the specific error to a general one. Nothing showed
  until the fourth rotation, because one unchanged validator is enough to learn the rest.
- By reading: a storage node found its id by its public keys. After losing its key it would not have recognized its data
  directory or its earlier shards. It now uses its name.

## A submission that spans the rotation of the submit key

The history test under governance changes failed once with a final `unauthorized`: the key was rotated between a statement's
signature and its commit. Nothing was lost, but the refusal was wrong, since the home had the new key. The client now signs the
same fingerprint again. The window is under 100 ms, and that test reaches it only by chance; [47](47-lagging-servers-after-a-rotation.md)
forces it.
