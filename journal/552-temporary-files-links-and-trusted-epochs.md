# Temporary files, symbolic links and trusted epochs

Revises [126](126-file-owners-and-unreadable-keys.md) and [253](253-metrics-and-releases.md).

## A killed command's plaintext

After SIGKILL, `audit export` left four plaintext payloads of 20 MB in a hidden directory, which a second run did not remove. `update get`, `model get` and
the key commands staged their files in the same way. In an existing output directory, the remainder also made the second run fail as "not empty".

| Option | Result |
| --- | --- |
| `O_TMPFILE` | It has no directories, and NFS and macOS would need a second path. |
| A process that cleans up when its parent dies | A killed container or a power loss ends both. |
| One fixed temporary name for each output | A retry with another name leaves the first. |
| A process id or an age in the name | Containers reuse ids, and an export can take hours. |
| **The writer locks its temporary file, and the next writer in the directory removes the unlocked ones** | The kernel releases the lock exactly when the writer is gone. |

A directory is locked through a file beside it. A log's entries skip the search, because listing a year of them would delay each submission. Until the next
output in that directory, the files stay, readable by their owner only if the output is private.

## Links

`keys encrypt` replaced a link with a file, and left the plaintext key on the key volume. Every replacement now writes the target. Following any link would let a
server's user make `sudo fedvault` replace any file, so another user's link must lead to that user's own regular file. A dangling link is refused: its volume
is probably not mounted.

## A trusted epoch

Three of four founders could sign another history forever. A short digest of the epoch would be easier to pass on than a file. But a client adopts epochs
page by page, and could adopt forged ones before it reaches that digest. With a file of all epoch proofs, the verifier starts there, and its existing rule
never to go back does the rest. A copied `cache/head` has the same proofs, but its errors are ignored by design, and a trusted file's must not be. An export from
an earlier epoch is refused, as a former quorum could have signed its anchor.

Validators at first ignored the file, since they accept an earlier epoch's anchor while they catch up. They now make that exception only from the trusted epoch
on. That alone was not enough: former validators could also finalize a block by consensus messages. So a validator commits no such block of an earlier epoch, and
counts as catching up until its head has reached the trusted one.

No default can replace the file. Liars keep their old keys, so a party with only the genesis sees two histories that are equally valid. A forgery needs a quorum of
one epoch, which exceeds that epoch's own tolerance, and the promises now state that assumption. I considered trusting the home's cached head in a server with an
empty disk. It would not help a new home or a verifier, and a cache that the operator never chose could then stop a validator.

## Withdrawing an evaluation

Only the admin key signs a withdrawal, or a thief could remove a member's whole curve. It is final: a second report would let one member grow the ledger without
limit, and anyone could replay the withdrawn one.
