# 1244. Two ledger rules and a pause had no test

**Found by** a model that compared the fixes with their tests. No product code changed, and the new cases found no bug.

`tests/simulation/test_node_records.py` adds [empty starts](900-receipts-of-an-emptied-node.md) and
[early reinstatements](1057-early-reinstatement.md) to 20 generated scenarios each, with 4 and with 7 validators. The generated seeds are unchanged.

| Disabled rule | The check that fails |
| --- | --- |
| Receipts sign the count of empty starts | No certificate has a receipt that was submitted before its node's latest empty start |
| Only early votes end the wait | A record with ordinary votes never commits |
| Only after the validators' declaration | An early record of a node that declared itself lost never commits |
| Early votes end the wait at all | The reinstatement finishes |

The validators' probes before an early vote are outside the simulator; `test_early_reinstatement.py` covers them.

`read_barrier` pauses when a quorum of an ended epoch answers. `test_barrier_pauses_between_the_answers_of_an_ended_epoch` fails without that pause.
