# 543. Who chooses a model's holders, and who can end an upload

This revises [132](132-signed-holders.md), [175](175-committees.md) and [361](361-members-with-many-nodes.md).

## One aggregator chose the holders

With the nodes of five members it could lose every model, and with four leave none a spare shard. The table has the share of 3,000 rounds in which such a coalition gets all its
members among the holders, for 40 members with 2 nodes each and 10 + 4 shards.

| The ledger accepts | 5 members | 4 members | 5 members with 64 nodes each |
| --- | --- | --- | --- |
| Any holders, as before | 100% | 100% | 100% |
| The 28 best ranked nodes | 5.5% | 10.2% | 97.1% |
| The best nodes within the caps | 0.2% | 0.8% | 99.6% |
| The 28 best ranked members | 13.4% | 21.0% | 13.4% |
| The 20 best ranked members | 2.5% | 5.3% | 2.5% |
| The best members within the caps: chosen | 0.3% | 1.0% | 0.3% |

Any window that leaves room for a failed region leaves the same room to a liar. And a ranking of nodes needs no lying aggregator at all, since a member registers nodes alone. So models
rank members. Updates still rank nodes, which spreads their bytes by capacity. The ranking takes 0.25 ms.

Any other holder is a substitute, and needs three approvals. Signatures of the exact holders would cost a round trip, and three aggregators with different records of slow nodes might never
agree. So each signs the *prefixes* of the substitutes up to the last one that it uses itself. Prefixes are nested, and the correct aggregator with the shortest has everyone's approval.
They travel in the existing reports: for the planned holders while those pull, and for later replacements when the upload ends. Default holders need none. In the simulator, which
approves only at the end, a publisher waited 48 to 71 ms in 20 rounds with two members down.

Approving every node that was merely asked was rejected, because one outage would approve all. An aggregator that gets no approvals in 5 s asks the default holders again. A liar can still
lengthen the prefix by making holders late, and choose within it.

## Refusals

An upload ended after five refusals, which is the store's tolerance for one blob's holders. But any f members can refuse: in a review, 13 members with 64 nodes each failed all 2,959
attempts of an hour. Counting f + 1 members instead would still conclude something from unproved replies, so the count is deleted, and the first attempt now succeeds. For a trainer, a
refusal starts a read barrier beside the upload, which ends it only with the ledger's own reason. Without that, a late update would go to every node.

I first gave aggregators no check, since their job ends with the round. A cluster test's log showed the mistake: after an attester had replaced its key, the outdated table went to every
node. A refusal now makes the aggregator check the attestations against its head.

## A model record without a decision

175 accepted one, since it added no risk. It was a second path that no correct aggregator used, but most ledger tests did, so they did not test what production runs. Version 3 refuses it.

## Later: updates too

Ranking nodes by capacity left the same fault in updates. With 4 tolerated liars that each registered 64 nodes, 1,918 of 2,000 updates had all four among their holders, so
the liars could leave nearly the whole history without a spare shard. For each blob, a member now enters with at most the median member's number of nodes, and its other nodes
rank last. That gives 24 of 2,000, where a uniform draw of members gives 1.1%. Ranking members, as for models, would have overloaded a member with fewer nodes than the others.
A member with more nodes now spreads the same share over them, and takes more only when others fail or are full.

The upload tests with 64 faulty nodes then no longer met those nodes, and six of them failed on that precondition. They now rank such nodes first, which is worse than before.
