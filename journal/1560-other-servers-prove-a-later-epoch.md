# 1560. A restored quorum saved an update, although reachable servers knew a later epoch

Revises [937](937-holders-prove-a-later-epoch.md), and tries what [1246](1246-second-reading-of-the-impossibility-arguments.md) left untried.

**Found by** a model that checked the argument of 937, and reproduced by another on a local cluster.

**Symptom.** Three of four validators and their nodes resumed an ended epoch. The fourth member's node, or an aggregator, ran and knew the later epoch. `fedvault submit` reported the update as saved.

**Cause.** Only the update's holders were asked. A node with later state is seldom one: it takes no shard if the round has ended in its epoch, or while it is recovering.

**Fix.** When a submission starts, it asks every storage node and aggregator of its config for the proof that the epoch has ended. They answer also while they recover. The calls run in the
background, have no timeout, and are cancelled when the submission ends. So a silent server delays nothing, and a forged proof fails its verification. After a valid proof, the submission needs the later validators.

**Tests.** `test_update_is_not_saved_in_an_epoch_whose_end_only_another_server_knows`, and `test_silent_servers_and_forged_epoch_proofs_do_not_block_a_submission`. The first orders the reply before
the commit. Without that ordering, `fedvault submit` got `no_quorum` in 12 of 12 runs on one machine, and saved the update in 2 of 2 runs without the fix.

**Cost.** A new request, sent once to each node and aggregator machine for each submission: 165 with 40 members. A command must first connect to them; a long-lived client already has those connections.
The time that this takes with 40 members was not measured. In `test_round_costs.py` with 14 members, it adds 28 storage and 5 aggregator requests for each update, which gives 279 of the allowed 400, and 50 of 140.

**Open.** The reply must arrive before the holders have confirmed the update. A member's nodes are asked in turn, so a silent one hides those after it. Reads do not ask.
If no reachable server has later state, the argument of 937 applies, and its expected failure stays.
