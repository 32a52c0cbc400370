# 330. Review of the round with lying members

A model that had not written the protocol asked whether one member, or f validators with 4 holders and 2 aggregators, can lose data,
leak an update, get a correct party accused or halt rounds. It made one pass, and found no loss, leak or false evidence. Nothing was timed.

## Fixed

| Fault | Before the fix | Fix |
| --- | --- | --- |
| Each `ReadInitialModel` for a missing model read every candidate again, under one lock for all tasks. One aggregator could hold up any new task's round 0. | 50 requests caused 50 reads, and another task's model did not load | Concurrent calls share one read for each task |
| The limit on forwarded reads was for a shard root and size that the sender chose, and ignored tables. The sender's own node answers for any blob. | 5,000 requests got 44 to 1,650 times the bytes of a correct sender | One limit for each sender and round, from the ledger's sizes |
| An error in pickling a worker's call, or in loading its result, left calls pending. No peer's input is known to cause one. | Both cases timed out | The error fails only its own call |

Rejected: caching a missing model, because each write of the liar would invalidate it. Checking a forwarded blob on the ledger costs a query per read.

## Tried without a finding

`test_faulty_coalition.py` runs one round in each of four combinations of 2 faulty validators of 7, 4 holders of 14 and 2 aggregators of 5.
The model is right, every update is readable, the auditor confirms, and there is no evidence.

## Wrong guesses

All but the second were refuted only by reading.

- **Two aggregators frame a third.** A correct one signs rows and manifests only for the committed decision. The claim determines the rows,
  and any 3 witnesses include a correct one.
- **Four holders cause a dispute.** Wrong chunks fail their hashes, and a failed read gives `incomplete`. Five that return after an
  exclusion do cause one ([270](270-continuous-audit.md)).
- **An auditor blocks tags or reads.** It blocks only tags that require an audit, until a proposal suspends it and dismisses the dispute.
- **A decryption key of low order stops rotations.** The config's rules refuse it.
- **An aggregator overwrites another's shard permit.** The node checks the permit against the peer.

## Left

These come from reading.

- **One auditor can mask `audit_lagging`,** because the state has only the highest round of any auditor. It cannot hide a dispute. A round for
  each auditor in the state would change the format. The monitor could instead query the results of the last 128 rounds.
- An aggregator without model 0 asks its peers in turn, so a liar can delay it by a transfer timeout for each part.
- `GetModelTable` has no read limit.

## Coverage

Read: `coordination`, `services.aggregator`, `transfers`, the client's reads, relays, model pulls, the ledger's rules for rounds, evidence,
audits and group keys, and the live replay. In `consensus`: the pool, quotas, closing, ticks, forwarding, the tally and the failure detector.

Not read: `simplex`, `replica`, `restart`, `voter`, `sync` and `block_tree`, the network layer and the client's submission. No cluster run
had lying relays, extended committees, a second task, a key rotation or large updates. No simulator ran, and nobody reviewed the fixes.
