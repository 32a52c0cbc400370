# Making every byte of an export matter

## Problem

Changing, adding or removing any byte of an export must fail its verification. Hashes and signatures alone do not give
that, because they cover decoded values and because the ledger's verifier is tolerant on purpose.

## Where bytes could have been free

| Freedom | Why it exists | Closed by |
| --- | --- | --- |
| A longer MessagePack form, a default spelled out, a missing trailing field | The decoder accepts them, and digests cover the re-encoded value | Each file must equal the encoding of its decoded value |
| A 28th signature where 27 suffice | A validator keeps every vote that it got | The exporter trims to a quorum, and the verifier requires exactly that |
| A repeated or outdated epoch proof | A client ignores those, since concurrent replies overlap | The anchor must equal its canonical form |
| The finalization of a header that is already trusted | The verifier skipped it for the block that ended an epoch | The same comparison. The ledger's verifier now checks it too |
| An unused config; one history peak in place of several | Looked up by digest; the root of one peak is that peak | The exact sorted list; one peak for each set bit of the height |
| Committed blocks after the last round | They are valid | The last block must end a round |
| Extra files and directories | Never opened | The listing must equal the derived list |

One function builds the canonical anchor. The exporter calls it to write, and the verifier calls it to compare, so the two
cannot disagree.

## Options not taken

- **A checksum list of the files.** Whoever edits a file can edit the list, so it detects only accidents, which the checks
  detect anyway.
- **An exporter's signature.** It would add a party to trust, and a key that the genesis file may not have.

What remains free: someone who holds another quorum's real signatures, or a later anchor, can build a different valid
bundle of the same rounds. It has the same blocks and the same result.

## Test

The tests flip a bit in every byte of `proof.bin`, `blocks.bin` and a record file, in turn, and in every 13th byte of each
payload; they also truncate, extend and double each file. Each such loop takes about a second at 4 members. Structured
changes have their own cases: three ways to hide a revocation, nine changes to the epoch chain, another genesis. A FIFO in
place of a file fails instead of blocking.

## The formats page

`docs/formats.md` has over 80 structures, which would not stay correct by hand. A test renders each encoded type in the page's
notation and requires that text on the page, and likewise every domain tag. A second verifier of about 170 lines imports
nothing from fedvault, and reproduces the fingerprints of all three rules and dtypes, across an epoch change, and of a
real cluster's bundle. It passed on its first run. Its author had read the source, so it shows that the page is correct
and complete for that path, not that a stranger finds it clear.
