# 1460. An unreachable node exhausted its budget of state changes

**Found by** a model that tested the fix of [1400](1400-a-lost-region-stayed-unrepaired.md).

**Symptom.** In a small store with one dead node, a firewall rejected connections to a second node, which still reached the validators. It was
declared lost and reinstated itself 32 times in a minute. With its budget exhausted, it could not return when rounds needed it. That breaks promise 5.

**Cause.** The ledger waives the wait of a node with a spare slot, and nothing checked that the node was reachable. The validators keep an outage's
timer across a reinstatement, so each cycle took one probe interval, not `lost_after_seconds` as 1400 states.

**Fix.** Until the unwaived wait of a node that the validators declared has ended, a validator signs its reinstatement, early or not, only if the node
answers its own probe as ready. That is the probe whose failure causes a declaration. The ledger's rules are unchanged.

**Test.** `test_validator_votes_during_the_wait_only_if_the_node_answers_its_probe`.

**Cost.** One status request for each such vote. A node that no validator quorum reaches serves its whole wait, and asks for votes once a probe
interval meanwhile.

`test_declared_nodes_return_at_once_when_another_node_is_down_or_full` required the return within the 0.5 s between a submission's two attempts on
a full store, although the documented limit is a minute. Under load it failed 3 of 16 runs with the probe, and 0 of 8 without. A wait that was
added to the test hid a bug of the client. [1500](1500-no-capacity-before-a-reinstatement.md) removes the wait, and fixes the bug.
