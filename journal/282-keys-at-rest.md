# Keys at rest

## Problem

All 11 keys of a member were hex files in one home, and the systemd units gave every role the same user. Any compromised process had
the admin key and the aggregator's decryption key. The monitor, the only process that serves HTTP, used the trainer's `client` key.

## The format of an encrypted key

| Option | Result |
| --- | --- |
| PKCS#8 from cryptography 51 | PBKDF2 with 2,048 iterations (read with `openssl asn1parse`), and the library has no setting for more. Too weak for a passphrase. |
| Argon2id and a secret box from PyNaCl | Strong, but a format of our own that no other tool opens |
| **OpenSSH private keys** | Chosen, at the price of the dependency bcrypt. 64 rounds took 0.73 s of CPU time in one call; the files have 32. |

The format also has the public key in the clear, so `keys list` and `doctor` need no passphrase. A file has one block for each rotation, and a
process derives each block's key once.

A prompt inside `load_secrets` would run on the event loop, under the spinner and within `--timeout`. A prompt before each admin command needs a list
of those commands, and misses the client that falls back to the admin key once its own is refused. Instead, a command that fails for lack of the
passphrase is run again after the prompt. That is safe because each loads the admin key before it changes anything; a test compares the key files.

## Servers

A variable names the key directory, so every command and the Python API accept credentials without a new option. Creating a home refuses it:
`cluster init` would otherwise append all of its members' secrets to the real key files.

Credentials alone do not separate roles, since processes of one user read each other's mounts through `/proc`. So each role has a user.
`DynamicUser` was rejected, because it moves the state directory, at which operators mount disks. `systemd-analyze security` went from 4.0 to 1.6.

No systemd ran. A test executes each unit's command with only its credentials, a read-only home and `PR_SET_MDWE`. One `strace` of that test, with
pytest itself, showed 98 system calls. Only `fchown` is outside the filter, and it was a call that gives a file to root, which the units do not run as.
The Dockerfile's installation steps run in a test; no image was built.

The `monitor` key is optional and added by a rotation, so the public file, the founding and release 0.1's homes are unchanged.

## Backups

A backup from before the rotation of eight keys, with old disks for two servers and empty ones for the rest, restores a member whose validator and
aggregator the next round needs. It loses only the ability to open its own updates from after the backup.

A backup from before `found install` lacks the genesis, and `doctor` advised that command, which writes an empty vote log. The advice changed. The
command cannot refuse by itself: it is offline, and a founder that installs late must still get a log, or fewer than a quorum could never start.

## Left

PKCS#11, a KMS, key expiry and certificates from an organization's CA. The TLS layer and the receipts use the raw seed, so an external signer is a redesign.
