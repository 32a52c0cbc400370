# `cluster start` follows the ledger

## Problem

`cluster.json` was written once, at founding. An added node was unknown. The same cause left an added aggregator or member
stopped, started a moved process on its old address, and started processes that the ledger no longer admits.

## Decision

The command updates the list before it starts anything. It needs the config also when the cluster is stopped, and cannot start
the known processes first and then ask: after enough members have joined, the founders' validators are no quorum.

| Source | Verdict |
| --- | --- |
| A read barrier | Used when a quorum of validators is running. Otherwise it would only time out. |
| A validator's database | Not used: a second reader of its files, while a start may be opening them |
| The heads that storage nodes and aggregators cache | Used: verified from the genesis, and rewritten at each new config |

A change that commits less than about a second before every process is killed may be in no cache. The next `cluster start` of the
running cluster finds it. Only processes with a key in the cluster's directory and an address on its own host are taken.
