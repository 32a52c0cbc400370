# Erasure

Nothing could be erased, which fails a privacy review. Deleting the files by hand got correct nodes declared lost.

| Option | Result |
| --- | --- |
| Destroy the content key | It is wrapped on the ledger, to a group key that opens other updates too. |
| A retention period | Every old model loses its proof, also where nobody asked. |
| A parameter that allows erasure | Two thirds of the members could withdraw the guarantee under which the others joined. |
| **A proposal for one update, if the genesis allows it** | The consortium id commits to the choice. |

## The ledger

The blob's row stays, with no holders. Repair, relocation, the validators' checks of a node and the admission of moves all start from the holders,
so they ignore it without a special case, and a pending relocation is outdated. Only the health count and a challenger's suspects needed a line.

An erasure is an entry in the hash chain of revocations. A bundle already proves that chain up to its anchor, so an exporter can neither hide an
erasure nor invent one to leave out a payload. The entries now have the reason, cut to 200 bytes: one member can revoke a year's 52,560
updates, an export has every later entry, and its proof may have 64 MiB.

An update of an unfinished round is refused, unless the same proposal ends the round. A decided round would wait for its input forever, since no
exclusion may follow the decision. The rule also covers the aggregators: their slices and unnamed spill files end with the round.

A round without a model, or a rollback, lets a member certify the same bytes again as another blob. The command finds those between the parent and the
named or the latest use. It misses a copy in a third task that starts from the same model.

## The nodes

The change contains the whole `Blob`, because a node replays blocks without history, and a former holder has no row. A node acts only on a block that
it has verified, and keeps the shard root for good. The collector then deletes any file with that root: the assigned one, spare copies, and what
its inventory finds after a restored backup. The trash is purged between two of the collector's passes, so that no move to the trash races with it.

Nobody can prove a deletion. `data_shards` lying holders and a reader's key still recover the update.

## Reports

Failing the audit would block every range that contains the round, and passing it would be false. The exit status is 0, `matches` is null, and each erasure lists
what is no longer verifiable. Under `clipped_mean` that includes every clip factor, since they depend on the median norm. The other inputs and exclusions are still checked.
