# Files keep their directory's owner, and a server outlives an unreadable key file

## Problem

`keys rotate validator` as root replaced the key file with one of root's, and the validator exited when it read the file
after the commit. Under 0.1, `test_files_that_root_writes_belong_to_the_owner_of_the_home_or_data_directory` found 26 paths
of root's in one member's home and data directories, so the key file was one case of many.

## Owners

| Option | Result |
| --- | --- |
| Refuse to run as another user than the home's | Breaks `sudo fedvault`, and the service user has no login |
| Drop privileges at start | The command could no longer read root's adapter or write its output |
| Each writer passes an owner | The next writer forgets it |
| **`disk/files.py` gives each new file the owner of the one that it replaces, or of its directory** | Chosen |

The owner is set on the descriptor before the rename, so no server sees the wrong one. Root counts as no owner, so the next
write also corrects a file that 0.1 left. Exported plaintext opts out: root's `update get` into another user's directory must
not hand that user the update.

## Unreadable key files

A server uses the secrets that it read last. That alone is not enough: once the ledger has replaced its key, its peers refuse
it, so no further commit makes it read the file again. It therefore polls the file each second while its key is not in force.

The fallback is a subclass for servers. In `Home` itself, a command that edits a key file could write back an outdated list
and lose a secret.
