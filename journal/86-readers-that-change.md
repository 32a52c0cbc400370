# Two leaks when the aggregators change

## Problem

The governance page had two caveats, and both were leaks under default settings.

1. A replaced aggregator could decrypt new updates until the key rotated, and the rotation waited for an auditor to run
   `keys sync`. Auditors run no server, so that could take months.
2. A new aggregator got the generation in force, which opened every round since the last rotation: by default, all history.

## Options

| Option | Verdict |
| --- | --- |
| Storage nodes serve an aggregator only the current round's updates | Done, but not enough: the same member's storage nodes may fetch any shard for repair |
| Refuse those storage nodes too | Rejected. A node repairs its own damaged shards by reading 10 others, so a new aggregator's nodes could never repair history |
| A generation for each round | Rejected. The config keeps every generation, and there are 52,000 rounds a year |
| Peers hand a new aggregator the content keys of the current round | Closes the second leak fully. Not built: a wrong key from a lying peer looks like a corrupt update, so it needs its own agreement |
| Never share the old generation | Rejected. With too few old aggregators alive, the round never ends |
| Rotate without an auditor | **Chosen** for the first leak |
| Rotate for a new aggregator, and share the old generation only when the round stalls | **Chosen** for the second |

The auditor's confirmation had guaranteed that an auditor can open every generation. Without it, a lying generator can wrap
an invalid secret for the auditors. The threshold of confirmations includes a correct aggregator, and the existing rejection
makes it share a valid one. The generation is lost to auditors only if every correct holder leaves before any auditor runs
`keys sync`. That needs a lie and neglect; the leak needed neither.

Whether a round is stalled is a matter of clocks, so the ledger still permits the share and the readers withhold it. That
gives up nothing: a lying reader can disclose the key outside the ledger anyway. The delay is a twentieth of the deadline
(30 s by default), above the 19 s that a 1 Gbit/s link needs for a round's updates.

## Cost, and what remains

- When the round needs the new aggregator, it ends 30 s later. Until the next round, the model tolerates one failure less
  without that delay.
- A new aggregator that ends a stalled round holds that generation. Storage nodes refuse its aggregator key the earlier
  rounds, but not its storage nodes' keys.
- A former aggregator can read the rest of the current round in the same way, and the next round if that opens before the
  rotation is confirmed.

`tests/cluster/test_readers.py` shows that, with no auditor involved, the replaced and the new aggregator share no generation.
