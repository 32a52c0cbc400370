# Telling a torn write from corruption

## Problem

After a power loss at every member, many logs end in a partial write. Treating those as corrupt would lose more than f
logs and halt the ledger. Treating a corrupt last record as torn would forget a vote that was sent.

## Options

| Option | Why not |
| --- | --- |
| Length and checksum per record | A bad last record is ambiguous. |
| A commit marker after a second `fdatasync` | Exact, but doubles the syncs on a block's critical path. |
| Every record twice | Survives one flipped bit, but damage to both copies still looks torn. |
| **A checksum in every 512-byte sector of a zero-filled file** | Chosen. |

A disk writes a sector whole, so a power loss leaves each sector either zero or valid. Anything else is corruption. Each
sector also names its position, its frame and the file size, which exposes misdirected writes and truncation.
Preallocation means that `fdatasync` has no metadata to write. Only the chosen option was built; its tests try every
subset of a batch's sectors, and flip a bit in every sector.

Damage that zeroes whole sectors of the last batch looks like a power loss. That is an old log, which the restart
rules already cover.

## Related faults, found by reading the code

- Loading the log rewrites it. A second process on the same directory would have replaced the file under the running
  validator, whose later votes would have gone to an unlinked file, before failing to bind its port. The directory is
  now locked first.
- SQLite has no checksums, and a damaged history row would have raised the same error as an invalid record. Rows now
  have a CRC-32, and the error is of a type that no record check catches.
- The first block that contains a restart nonce is not a safe floor for a new log: its view may also have been
  nullified before the crash. The floor is a view with a finalization of its own.

## A bug found by a test

`GetStatus` put a `bool` into a map of floats. The reply failed to decode, the transport reports that as "unavailable",
and a client that polls for readiness waited forever on validators that were ready.
