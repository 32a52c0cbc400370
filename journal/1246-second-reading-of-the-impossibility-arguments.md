# 1246. A second reading of three arguments that no fix exists

A model that wrote neither checked [937](937-holders-prove-a-later-epoch.md) and [939](939-what-no-recovery-or-verifier-can-know.md) against the code and the expected failures. All three hold. No code changed.

| Issue | The run that it cannot be told from | Remedies that were considered |
| --- | --- | --- |
| A restored quorum resumes its epoch | The same servers after an outage of any length, which promise 5 requires to resume | An expiry of idle epochs breaks that promise, and makes a clock decide what is true. Requiring every validator of the old epoch gives up all fault tolerance. |
| A recovery loses a block whose finalizers are lost or lie | The third finalizer is correct, and the block never had a quorum | The lagging validator has no byte of the block. Nodes keep state, not records, and the state cannot rebuild the records that a header commits to. Waiting longer brings no copy. |
| Former keys forge a bundle | The test's forged bundle is the honest export of a consortium with the same genesis | The verifier is a function of those two inputs. An expiry of the genesis would refuse every old honest bundle, and the forger chooses the times in its own. |

The first argument is narrower than its README row in one point. It assumes that every reachable server has old state, but a client asks only the validators and its update's holders.
A reachable node that holds no shard of that update, or an aggregator, can know a later epoch and is not asked. Asking all of them would add a connection to every server for each update,
and would only move the limit to the servers that answer in time. It was not tried.
