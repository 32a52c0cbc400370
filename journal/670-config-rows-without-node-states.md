# 670. Config rows without the nodes' states

## Problem

Since a node returns by itself ([520](520-nodes-return-by-themselves.md)), one member with 128 nodes can have each declared lost and reinstated about a thousand
times a day in all. Every change stored a whole config, which that member can enlarge to 108 kB. The most that it could add to a validator's disk rose from 77 to
292 MB on the first day, and from 33 to about 200 MB on later ones.

## Options

| Option | Verdict |
| --- | --- |
| A slower refill of the nodes' budget | Tried in [593](593-long-runs-and-the-cost-of-the-fixes.md): no gain in the first four days |
| One budget for all nodes of a member | Not built. One node's stolen key could keep the others lost, and any added budget exceeds the limit of 0.2 |
| An admin's reinstatement keeps the doubled wait | Not built. By the waits, the first day would still have six cycles for each node |
| The states leave the config | Not built. Every reader of a config, and the digests of 0.2, would change |
| Each row is a difference from the previous config | Not built. A read would follow a chain, which needs a limit |
| **The row of the config with every node in its initial state, and a small row with the actual states** | Chosen. A read needs two rows, and no digest, record or message changes |

Configs of versions 1 and 2 keep their single row, so a replay writes the tables that 0.2 wrote.

## Results

The strategy of `tests/adversary/expensive_member.py` is unchanged. In MB:

| | Day 1 | Day 2 | Day 3 | Day 4 |
| --- | --- | --- | --- | --- |
| The limit of 0.2 | 77 | 33 | 33 | 33 |
| Before | 292 | About 200 | About 200 | About 200 |
| Now | 54.8 | 29.1 | 29.4 | 29.0 |

It is below 0.2 because the validators' declarations, which no budget charges, store no config either. Clients still fetch a whole config after each change.
