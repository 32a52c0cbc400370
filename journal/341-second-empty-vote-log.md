# A second empty vote log

## Problem

`found install` works once for each home, but a backup from before it is another home. Its empty log counted as intact. The restart probe
discards such a log only if a peer still has a vote of that validator, in memory or in its highest certificates. After a restart of the peers,
none need have one. In `test_second_empty_log_is_discarded_although_no_peer_has_a_vote`, the validator kept the log.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| `found install` asks the validators | Founding is offline, so silence must mean "go on", and a firewall gives silence too |
| No first log: a validator creates one when all report an empty chain | The first round needs every founder, and the loss of all disks silently starts a second history |
| Discard an empty log once any block exists | A late founder then needs a quorum of the others. With 4 members, one fault halts the ledger. |
| **Discard it if the ledger has a restart record of its key** | Chosen. Every first start already submits one, so there is no new message or format. |

The rule alone has a false positive: a first start that commits its record and crashes before any vote still has an empty log. So the first
start writes its floor before it sends the record.

## Result

1,500 new seeds of the simulator with 4 validators and 400 with 7 passed. Its faults do not include a second installation, so they show only that
the rule breaks nothing.

If the first start's record never committed, or committed under version 1, which has no counter, the second log is an old log. It counts as
one of the f faults until its own record commits, as promise 9 says.
