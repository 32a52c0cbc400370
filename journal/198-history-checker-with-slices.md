# 198. The history checker with slices

## Problem

The checker's 16 KB payload had one slice, so it would have run one partition and no relay. Its fingerprint was the
version 1 hash.

## Decisions

- The default payload is 0.6 MB: five slices, the last one shorter. Relays need 8 MB of downloads for each aggregator
  machine and half again as many members as aggregators, which the 4 members of the quick tests never have. So lying
  relays take effect only in runs with `--update-megabytes`.
- The fingerprint is computed without the product's code, like the rest of the reference. It was written from that code,
  because the documented recipe did not exist yet, so it is no independent check of the documentation.
- With `--members-aggregate`, no single aggregator can be removed. The honest members replace the whole list instead, and
  then restore `"members"`.

## The redundancy scan

`test_promises_hold_with_a_lying_member` passed its repair check before storage nodes paced audits, and then failed it with
`timeout after 240 s`. The scan read one shard at a time for each blob of a round, as an auditor, while rounds never
stopped. Even before any fault, 16 blobs took 38.6 s.

| Option | Result |
| --- | --- |
| A longer timeout, or no load during the scan | Rejected: both weaken the check. |
| The same reads, on all nodes at once | Chosen. The test passes with the same timeout. |

The pacing also shows in the load: with 60 MB updates, 20 of 157 calls of `get_update` reached their 8 s timeout, in a run
that had faults too. The checker permits timeouts.
