# Declaring nodes lost

## Problem

A validator quorum declares a silent node lost. If every validator probed every node, an idle cluster would hold 6,400 more TLS
connections. A node that signs receipts and discards the data is not silent at all.

## Decision

Storage nodes already challenge each other, so they are the detectors, and one probe covers both faults. A failure is reported to
two validators. A report proves nothing: each validator repeats the probe, and votes only after its own have failed for
`lost_after_seconds`. Validators send no probes while nothing is reported. Time for which a validator was suspended does not count.

## What the design lacked

- **A way back.** After a 30-minute regional outage, every node there would have been lost for good, with its data intact. The owner
  can reinstate a node. Loss votes sign the owner's sequence number, so earlier ones cannot be replayed afterwards.
- **A floor.** With most nodes stopped and the validators running, automatic declarations would leave too few active nodes for any
  blob. The ledger refuses a vote that would do that.
- **Lost nodes as sources.** They are tried last. A blob with more than `parity_shards` holders declared lost is repaired if they return.

## A bug

Found by asking what a correct node cannot do. A member can certify a blob whose shards are not one codeword. If a holder later loses
that file, nobody can rebuild it, so it fails that challenge for ever, and would be declared lost again after each reinstatement. A
cluster test reproduced the false declaration. Validators now count only challenges for models and rounds' inputs, whose encoding the
aggregators have checked.

## Known limit

A node can discard its shards and rebuild one whenever it is challenged, since storage nodes may read each other's. That costs it
10 shard reads each time, and is not detected.
