# 522. Full, read-only and unmounted disks

## A full disk

A node had to commit each block to SQLite before it was ready. In a review, full nodes stayed `recovering` after a restart, were declared lost with all shards
intact, and kept 12.7 MB of trash. Without a restart, `storage status` called 6 readable blobs unreadable.

| Option | Verdict |
| --- | --- |
| A reserve file, deleted when the disk fills | The other writer takes that space too, and a read-only disk gains nothing |
| Serve from the last checkpoint | It would answer with outdated permissions |
| Start again with an empty database in memory | Replays the whole ledger, during which the node counts as down |
| **Copy the database to memory at the first failed statement** | Chosen. It is derived data, and its commits were never synchronous |

`DatabaseFile` keeps the open transaction's statements, and repeats them on the copy. So no caller sees a full disk, and four handlers for that error are gone. Every 5 s,
the node empties its trash if the disk is full, and tries to write the copy back. A database that cannot be opened for writing is read with `vfs=unix-none` if it has a log,
and with `immutable=1` if not. The latter alone would ignore the log.

On a full tmpfs, a read took 0.04 s both before and after restarting all 8 nodes, a node stayed active for 50 s with `lost_after_seconds` = 20, and the trash was deleted.
After a read-only remount, stopped and killed nodes all became ready, also one with a corrupt database. That one needs a restart to use its disk for the database again.
I did not measure the copy for a year's 189,000 rows.

The node had also discarded its database for every `sqlite3.DatabaseError` but one subclass, so a wrong statement would have caused endless rebuilds. Only the base class,
which `sqlite3` raises for a damaged file, does that now.

## Loops that restart at the item that failed

One file with `EACCES` stopped the scrub for good. The scrub now stores its position first, the inventory takes a bucket that it cannot list as empty, and the collector
postpones a file that fails. Every read error but `EMFILE`, `ENFILE` and `ENOMEM` starts a repair.

I nearly made all of those errors `DamagedShardError`. But the collector deletes a damaged spare copy on the holder's mere word, and a file with the wrong owner may be the last
intact one. So they have a base class that only the repair catches.

## An unmounted disk

An empty directory must recover unattended, and nothing in it tells a new disk from a bare mount point. A server cannot write to its home, so it cannot remember the device there.
It therefore refuses only where the host states the fact, in `/etc/fstab`. Otherwise it logs an error, and raises `storage_data_lost` for a day.
