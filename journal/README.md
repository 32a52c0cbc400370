# Design journal

Each entry records a problem, the options with their measurements, and the decision, as they were when it was written. Entries are
not updated, so module names in them may be outdated. [The docs](../README.md) describe the current product.

- The numbers are not chronological. Entries below 100 belong to release 0.1, those from 100 to 499 to release 0.2,
  those from 500 to 1999 to release 0.3, and later ones to release 0.4.
- **Holds:** the decision is in force. **Revised:** a later entry changes a part of it. **Superseded:** a later entry replaces it.
- The entries' authors, testers and second readers are language models, not people.
- Figures apply to the commit that was measured, also in an entry that holds.
- `baseline`, or "the baseline", in entries 04 to 06 is commit a835ea9, the first complete version. Clones do not have that tag.

## The main decisions in force

1. The ledger is Simplex consensus as a pure state machine, and every vote is on disk before it is sent ([10](10-replica-design.md), [11](11-vote-dissemination.md), [2220](2220-records-by-digest.md)).
2. Each block header commits to a small state, so one validator's proof suffices. "Latest" and "not found" need a quorum ([01](01-state-in-headers.md), [640](640-asking-only-a-quorum.md)).
3. Each ledger version has its own rules, and old blocks replay under theirs ([101](101-ledger-version-2.md), [500](500-ledger-version-3.md), [2010](2010-ledger-version-4.md)).
4. Any kind of model is one flat vector, which is hashed, encrypted and erasure-coded slice by slice ([2420](2420-any-model-as-one-vector.md), [174](174-slices.md), [25](25-shard-encoding.md)).
5. The sender signs its shards' holders, and reserves the round before it asks for a certificate ([132](132-signed-holders.md), [2072](2072-reservation-order-and-lost-certificates.md)).
6. A home has one outbox file for each round, and every retry sends it ([2070](2070-one-outbox-file.md)).
7. Updates are masked by default, and settings that cannot be masked are refused, never downgraded ([2000](2000-masked-rounds.md), [2300](2300-masks-are-the-default.md)).
8. Inspectors hold the masks' seeds, and check each norm without reading the update. Only a majority computes, and each can add worker machines ([2000](2000-masked-rounds.md), [2521](2521-a-standby-uses-idle-cores.md), [2522](2522-worker-machines-of-an-inspector.md)).
9. The default rule clips by a bound that knows the members' sizes. With masks, it comes from medians that the tolerated liars cannot set ([570](570-a-bound-that-knows-the-sizes.md), [2003](2003-bounds-that-liars-cannot-set.md)).
10. A client lets no adapter or near copy enter two sums, except as ordinary training repeats itself. Weights that expose an update must be accepted explicitly ([2190](2190-what-colluders-and-inspectors-learn.md), [2623](2623-near-copies-that-passed.md), [2628](2628-ordinary-training-comes-first.md)).
11. A client protects its own update: it adds noise to values on a known grid, refuses a wrong parent, and only warns where a refusal would stop ordinary training ([2621](2621-dither.md), [2750](2750-noise-in-the-client.md), [2620](2620-trainers-check-their-parent.md), [2628](2628-ordinary-training-comes-first.md)).
12. The arithmetic is exact, so aggregators and auditors agree bit for bit ([40](40-segmented-arithmetic.md)).
13. Each slice has a committee of five, of which three must agree. Standbys wait for machines that advance, and a slow machine resigns ([175](175-committees.md), [2090](2090-masked-rounds-in-the-coordinator.md), [2540](2540-standbys-wait-for-progress.md), [2544](2544-slow-machines-resign.md)).
14. After a masked round, members download a delta, of 8 bits for a large model, but whole models are stored, and only then certified ([2110](2110-the-model-delta.md), [2560](2560-8-delta-bits-by-default.md), [2381](2381-the-certificate-still-follows-the-shards.md)).
15. Group keys are verifiable and rotate, and a new reader needs two thirds of a task's participants ([100](100-verifiable-group-keys.md), [2030](2030-one-approvals-rule.md)).
16. Holders repair in turns without a coordinator, and yield to rounds ([28](28-repair.md), [651](651-one-bucket-for-background-work.md)).
17. A quorum's failed challenges move a shard, and after many such moves its node is declared lost. Evidence that the tolerated liars can forge changes nothing ([2440](2440-a-failed-challenge-moves-a-shard.md), [2640](2640-a-node-that-loses-many-shards.md), [521](521-forgeable-evidence.md)).
18. A node deletes a shard only for a reason that stays true in every later state ([27](27-collection.md)).
19. Old shards can move to their member's own S3-compatible bucket, after a verified read-back ([2500](2500-an-archive-for-old-shards.md)).
20. One scheduler limits transfers by the link's queue, and duplicates those that are late. Every transfer continues from its last verified piece ([177](177-transfer-scheduler.md), [680](680-limit-by-queueing-delay.md), [2340](2340-transfers-that-continue.md)).
21. A member has one port, which is also an untrusted gateway. Storage nodes add the parity for a slow trainer ([2400](2400-one-port.md), [2401](2401-gateways.md), [2342](2342-nodes-add-the-parity.md)).
22. A bundle has a round's opening state and blocks, so anyone can replay it offline ([60](60-audit-bundle.md), [2130](2130-replay-of-masked-rounds.md)).
23. Auditors sign each replay. A dispute marks a model, and a false one stops no round ([270](270-continuous-audit.md), [2620](2620-trainers-check-their-parent.md)).
24. A rollback deletes nothing, and an erasure takes a proposal ([511](511-rollbacks-that-delete-nothing.md), [271](271-erasure.md)).
25. The integrations state a contract for optimizers, instead of searching the user's process for copies of the weights ([2150](2150-one-rule-for-optimizers.md)).

## Release 0.4

| Entry | Decision or result | Status |
| --- | --- | --- |
| [2000 Masked rounds](2000-masked-rounds.md) | Trainers add masks that cancel in the sum, and inspectors check each norm from the seeds. | Holds |
| [2001 Masking kernels](2001-masking-kernels.md) | One AES-GCM call for each slice and seed; projections by BLAS, and not by an integer library. | Revised by [2520](2520-masks-by-cbc-decryption.md) |
| [2002 Where a masked round spends its time](2002-where-a-masked-round-spends-its-time.md) | The phases of full-size masked rounds on separate machines, beside 0.3. | Holds |
| [2003 Bounds that liars cannot set](2003-bounds-that-liars-cannot-set.md) | Medians cover all listed norms, no scale follows the parent, and a last clip factor at most halves an ordinary update. | Holds |
| [2004 Bursts on one machine](2004-bursts-on-one-machine.md) | Against 0.3, a masked burst takes 2.5 times as long, bound by CPU time. A plaintext one takes 1.5 times on a stalling disk, and 1.0 in tmpfs. | Holds |
| [2470 Times of commands](2470-times-of-commands.md) | Commands on masked tasks take 2 to 3 times their estimated limit. A payload's header is built once. | Holds |
| [2471 One machine, against release 0.3 again](2471-one-machine-against-release-0-3.md) | A masked burst takes 2.5 times as long as in 0.3, and a plaintext one stalls on the disk more often. A tiny round takes 0.69 of the CPU time, and idling 0.78. | Holds |
| [2010 Ledger version 4](2010-ledger-version-4.md) | The state pins a masked round, and validators recompute its decision. Over f lost logs with a recovery end it. | Holds |
| [2011 Votes that outlived their cause](2011-votes-that-outlived-their-cause.md) | Close votes sign the round's resumes, and loss votes their period. Evidence may name its keys. | Holds |
| [2030 One approvals rule](2030-one-approvals-rule.md) | A proposal that adds a grant to a task, or changes its trainers, needs two thirds of its participants. | Holds |
| [2050 An inspector expands in processes](2050-an-inspector-expands-in-processes.md) | Worker processes take the oldest update's jobs first. Threads were 8 times slower. | Holds |
| [2051 What an inspector stores](2051-what-an-inspector-stores.md) | One append-only file for each round has its seeds, challenges and release. | Holds |
| [2070 One outbox file](2070-one-outbox-file.md) | Every call sends the round's first adapter, and near copies are found in the home's own sketches. | Holds |
| [2071 The steps of a submission](2071-the-steps-of-a-submission.md) | No read barrier, the home's syncs beside the network, and pair masks during training. | Revised by [2072](2072-reservation-order-and-lost-certificates.md) and [2320](2320-the-upload-starts-first.md) |
| [2072 The home reserves first](2072-reservation-order-and-lost-certificates.md) | No validator reserves what the home has not, and a masked adapter whose certificate is missing is refused. | Holds |
| [2090 Masked rounds in the one coordinator](2090-masked-rounds-in-the-coordinator.md) | The square sum follows the attested rows, any committee can report missing seeds, and idle workers expand masks. | Holds |
| [2091 Standbys project on demand](2091-standbys-project-on-demand.md) | A standby projects only after a conflict or timeout, two inputs at a time. | Holds |
| [2092 Projections travel before the close](2092-projections-travel-early.md) | The final report has only the hashes of the projections that were sent before. | Holds |
| [2093 One standby reads ahead](2093-one-standby-reads-ahead.md) | In a masked round, the first standby reads while its machine keeps up, and computes too. The second waits for a timeout. | Revised by [2360](2360-fewer-reads-in-a-burst.md) |
| [2110 The model delta](2110-the-model-delta.md) | A member verifies a delta by the slice that it gives. A home keeps each task's parent in a file that every read verifies. | Holds |
| [2111 The end of a masked round](2111-the-end-of-a-masked-round.md) | Members avoid the aggregators that compute last. A model is still stored before it is certified. | Revised by [2561](2561-reads-from-the-sources-that-are-ready.md) |
| [2130 The replay of masked rounds](2130-replay-of-masked-rounds.md) | A replay needs only the model record's seeds. The history checker recomputes masked models from the plaintext, and found a salt that two adapters shared. | Holds |
| [2150 One rule for optimizers](2150-one-rule-for-optimizers.md) | Adam, AdamW and SGD keep their state, and any other optimizer is rebuilt or refused. Nothing searches the user's process. | Holds |
| [2151 The base config, and other reports](2151-the-base-config-and-other-reports.md) | The spec pins the base model's `config.json`, and no transfer is cancelled before `timeout`. | Holds |
| [2152 Masked learning](2152-masked-learning.md) | 40 unequal members end within 0.001% of FedAvg. A dominant member is clipped during a warm-up. | Holds |
| [2170 Fewer blocks for spread arrivals](2170-fewer-blocks-for-spread-arrivals.md) | Updates share a block until the close is near, and absent keys are remembered. A tiny round takes a quarter less CPU time. | Holds |
| [2171 An idle consortium](2171-an-idle-consortium.md) | Heartbeats and periodic steps share wakeups, and every second idle heartbeat is omitted. | Holds |
| [2190 What colluders and inspectors learn](2190-what-colluders-and-inspectors-learn.md) | A masked task's exposure rule subtracts g members, and a masked model has at least 2,240 values. | Holds |
| [2210 A second reading of the tests](2210-second-reading-of-the-tests.md) | A verdict for each deleted or changed test, with nine findings. The simplifications removed 1,678 lines of code, or 2,092 with those of 2440. | Holds |
| [2220 Records by digest](2220-records-by-digest.md) | Resent records stalled the ledger on slow links. Proposals and repeated forwards now carry digests. | Holds |
| [2221 Masked rounds on separate machines, by change](2221-masked-rounds-on-separate-machines.md) | Stock and jumbo hosts, failures, and members as inspectors. | Holds |
| [2222 A third test of the privacy](2222-a-third-privacy-test.md) | A recovery repeated pair seeds, and few changed values were readable. A sum of 16-bit updates can be separated. | Revised by [2621](2621-dither.md) |
| [2300 Masks are the default](2300-masks-are-the-default.md) | Settings that cannot be masked are refused, never downgraded. Tests run masked unless a marker says why not. | Holds |
| [2301 The masked demo in 24 GB](2301-the-masked-demo-in-24-gb.md) | A node's cache and idle buffers follow its share of the host's memory. | Holds |
| [2320 The upload starts first](2320-the-upload-starts-first.md) | The projection, the approvals and the reservation run beside a masked upload, which leaves 4 round trips and 8 syncs. | Holds |
| [2321 An inspector on standby](2321-an-inspector-on-standby.md) | The third inspector only stores the seeds. The kernels are within 1.5 times their limit. | Revised by [2521](2521-a-standby-uses-idle-cores.md) |
| [2520 Masks by CBC decryption](2520-masks-by-cbc-decryption.md) | The streams take 28% less time with cryptography 51. The projection stays, and is the limit. | Holds |
| [2521 A standby uses only idle cores](2521-a-standby-uses-idle-cores.md) | A standby's jobs come last, and an expansion that nobody awaits pauses. | Holds |
| [2522 Worker machines of an inspector](2522-worker-machines-of-an-inspector.md) | Stateless workers ask for jobs under the inspector's own key. | Holds |
| [2322 Large submissions in files](2322-large-submissions-in-files.md) | A client submits 2 GB with about 250 MB of memory. | Holds |
| [2340 Transfers that continue](2340-transfers-that-continue.md) | The transport sends only a body's missing ranges, and large shards and downloads are kept in files, piece by piece. | Holds |
| [2341 Duplicates on a slow link](2341-duplicates-on-a-slow-link.md) | Behind a slow proxy or gateway, a transfer is not hedged while the process's own backlog explains its time. | Holds |
| [2342 Storage nodes add the parity](2342-nodes-add-the-parity.md) | Any node codes a window of a slow trainer's masked update, and only the holders verify it. | Holds |
| [2343 A storage node's CPU time](2343-a-storage-nodes-cpu-time.md) | A cached read needs no database. The read barriers stay. | Holds |
| [2360 Fewer reads in a burst](2360-fewer-reads-in-a-burst.md) | A standby reads ahead only outside a burst, or for a machine that lags. Early reads are hedged later. | Revised by [2540](2540-standbys-wait-for-progress.md) |
| [2361 Evenly spread holders](2361-evenly-spread-holders.md) | Every member gets the same number of a round's shards, and one of its own update. The fluid model shows no gain by itself. | Holds |
| [2362 An aggregator's CPU time and last steps](2362-an-aggregators-cpu-time-and-last-steps.md) | Projections are over a third of its time. The decision is not signed before the last certificate. | Holds |
| [2363 An aggregator's memory and disk](2363-aggregator-memory-and-disk.md) | The parent, the sums and model 0 go to files, and the memory limit follows the trainers. Summed slices are kept. | Holds |
| [2380 A model delta of 8 bits](2380-a-model-delta-of-8-bits.md) | 8 bits round to nearest and cost no loss. They are a setting, because a model then differs from FedAvg by 0.6% of its change. | Revised by [2560](2560-8-delta-bits-by-default.md) |
| [2560 8 delta bits by default](2560-8-delta-bits-by-default.md) | A large model without running statistics gets 8 bits, which halves every download. | Holds |
| [2561 Reads from the sources that are ready](2561-reads-from-the-sources-that-are-ready.md) | A delta is read once its source has it. The slowest machines still bound the round. | Holds |
| [2562 The substitute of a slow holder](2562-the-substitute-of-a-slow-holder.md) | A slow holder is hedged 0.3 s earlier, by a node that is already connected. | Holds |
| [2381 The certificate still follows the shards](2381-the-certificate-still-follows-the-shards.md) | Certifying first gains the slowest member at most 0.1 s. Members hash their deltas before the attestation, and default holders are always asked. | Holds |
| [2400 One port for each member](2400-one-port.md) | A front hands each accepted socket to the server that its ClientHello names, and exits with its last server. | Holds |
| [2401 Gateways](2401-gateways.md) | Sessions share four connections to a member's port, which forwards only after the target has proved its key. A late echo leaves it. | Holds |
| [2402 Gateways and slow links under test](2402-gateways-and-slow-links-under-test.md) | Every end of a session changes the gateway, and a resumable transfer has a second in flight. | Holds |
| [2420 Any model as one vector](2420-any-model-as-one-vector.md) | Only the reader and the writer know the kind of model. distilgpt2 ends within 0.01% of FedAvg. | Holds |
| [2421 Scales and floors of running statistics](2421-scales-and-floors-of-running-statistics.md) | A fresh variance has the scale 2^10, and each keeps 1/16 of its parent. A liar can still spoil them. | Holds |
| [2460 A second reading of the tests, after masks became the default](2460-a-second-reading-of-the-tests.md) | Forged updates, failed writes and faulty relays ran only in plaintext, and the simulator sent no outline. They now run, and pass. | Holds |
| [2461 A second reading of moved shards](2461-a-second-reading-of-moved-shards.md) | Four rules of a node's state had lost their tests, and have them again. Five faults of the new rules were reproduced. | Holds |
| [2422 The initial bound and the delta of running statistics](2422-the-initial-bound-of-running-statistics.md) | Such a model's default bound is at least 32, and 8 bits are refused. No default suits every adapter. | Holds |
| [2423 Near copies with dominant values](2423-near-copies-with-dominant-values.md) | The radius follows the values that a few outliers dominate. SGD after a rollback stays refused. | Revised by [2623](2623-near-copies-that-passed.md) |
| [2440 A failed challenge moves a shard](2440-a-failed-challenge-moves-a-shard.md) | Only an outage loses a node, which returns without a wait. A quorum's failed challenges move one shard. | Revised by [2640](2640-a-node-that-loses-many-shards.md) |
| [2640 A node that loses many shards](2640-a-node-that-loses-many-shards.md) | After 16 moved shards, a member's next lost shard gets its node declared. A member adds less to the ledger than in 0.3. | Holds |
| [2641 Checks of release 0.4](2641-checks-of-release-0-4.md) | 147 of 149 old reproductions pass, as do a pilot and the history checker with 10 members. Two runs with 40 did not finish. | Holds |
| [2424 The origin of a saved whole model](2424-the-origin-of-a-saved-whole-model.md) | A new task's spec names the model whose files it starts from, so revocations reach it. | Holds |
| [2480 The store's forecast](2480-the-stores-forecast.md) | The growth comes from the ledger, and the room from the nodes' claims, within the caps and limited against f liars. | Holds |
| [2490 Transformers decides what a checkpoint means](2490-transformers-decides-what-a-checkpoint-means.md) | Renamed tensors, ties and differing configs are resolved by the installed library, or refused. | Holds |
| [2540 Standbys wait for machines that advance](2540-standbys-wait-for-progress.md) | A takeover's timeout follows its transfer time and the active machines' counts, and the second standby starts later. | Holds |
| [2541 More reads at once](2541-more-reads-at-once.md) | The limit on unfinished reads grows with the trainers. A holder that was asked before its shard arrived is asked again. | Holds |
| [2542 Reads during a forwarded upload](2542-reads-during-an-upload.md) | Trainers start at different stripes, and aggregators read open uploads. Shards at their readers would save 4%. | Holds |
| [2543 An aggregator's CPU time, again](2543-an-aggregators-cpu-time.md) | Projections are 41% of it. A masked slice is added when it is read, and a worker's share is one request. | Holds |
| [2544 Slow machines resign](2544-slow-machines-resign.md) | A machine at half speed becomes the last standby for five rounds, and readers avoid its member's nodes. | Holds |
| [2580 Forwarders and holders of a slow upload](2580-forwarders-and-holders-of-a-slow-upload.md) | Each gateway's own nodes forward, and a failed holder is replaced during the upload. | Holds |
| [2581 The first shards end first](2581-the-first-shards-end-first.md) | An upload is bound by its link. The last three shards wait, so readers get theirs earlier. | Holds |
| [2582 The rate of a very slow link](2582-the-rate-of-a-very-slow-link.md) | Completed transfers measure it, so waiting ones are not duplicated. | Holds |
| [2583 A large upload on a busy host](2583-a-large-upload-on-a-busy-host.md) | Large shards start at once, and the checks of the values run beside them. | Holds |
| [2584 A client's writes, and a round of 2 GB](2584-a-clients-writes-and-a-round-of-2-gb.md) | The outbox and the model's copy cost no time here. No process needs 1 GB. | Revised by [2740](2740-what-a-burst-writes.md) |
| [2585 Slow uploads and deltas under faults](2585-slow-uploads-and-deltas-under-faults.md) | A stored shard ends its open uploads, a silent forwarder loses all its windows, and a failed delta is requested again. | Holds |
| [2620 Trainers check their parent](2620-trainers-check-their-parent.md) | A trainer recomputes a masked model that is disputed or has moved too far, and submits nothing on a wrong one. | Revised by [2628](2628-ordinary-training-comes-first.md) |
| [2621 Dither](2621-dither.md) | A sender adds noise to 16-bit values and to Adam's first step, so that no sum separates them. | Revised by [2628](2628-ordinary-training-comes-first.md) |
| [2622 Concentrated changes](2622-concentrated-changes.md) | A client refuses a change whose 256 largest values leave under a quarter of its norm. | Revised by [2628](2628-ordinary-training-comes-first.md) |
| [2623 Near copies that passed](2623-near-copies-that-passed.md) | Comparisons ignore momentum, cover exports and restored homes, and integrations randomize a repeated direction. | Holds |
| [2624 Unequal weights](2624-unequal-weights.md) | An absent trainer's bound leaves the others a fine step. Round 1 stays coarse. | Holds |
| [2660 A long repair beside rounds](2660-a-long-repair-beside-rounds.md) | 8 lost nodes were repaired in 647 s on separate machines, at half of the links' limit. Bursts took 17% longer. | Holds |
| [2661 The large consortium, by change](2661-the-large-consortium-by-change.md) | Its burst fell from 216 to about 120 s, and the servers' links are now the limit. Also the main job's tables. | Holds |
| [2730 Paused validators](2730-paused-validators.md) | They delayed each call of their own members by 0.75 s or more. An echo now finds them, and consensus adds at most 1.1 s. | Holds |
| [2662 The history checker with 40 masked members](2662-the-history-checker-with-40-masked-members.md) | It passes, after a fix of its adapter tags. | Holds |
| [2710 The history checker with new seeds](2710-the-history-checker-with-new-seeds.md) | Ten of 11 seeds passed, and one found a bug in the checker. It now has false masks and compares models bit for bit. | Holds |
| [2700 The promises on separate machines](2700-promises-of-masked-rounds-on-separate-machines.md) | They held for 40 masked members with 60 MB, gateways and archives, under faults of whole machines. It lists what was not checked. | Holds |
| [2625 Keyed adapter fingerprints](2625-keyed-adapter-fingerprints.md) | Statements and queries have a keyed hash of a masked adapter, so the ledger confirms no guess. | Holds |
| [2626 Recoveries with absent validators](2626-recoveries-with-absent-validators.md) | Ordinary restarts count toward the end of a masked round, so absent validators cannot keep it open. | Superseded by [2627](2627-every-validator-reports-a-recovery.md) |
| [2627 Every validator reports a recovery](2627-every-validator-reports-a-recovery.md) | Ordinary restarts end no round. The operators order a recovery on intact validators too. | Holds |
| [2628 Ordinary training comes first](2628-ordinary-training-comes-first.md) | Three privacy rules that refused or degraded ordinary training are narrower. All noise is logged. | Revised by [2750](2750-noise-in-the-client.md) |
| [2750 All noise is the client's](2750-noise-in-the-client.md) | The client finds a grid around the plan's momentum itself, and no two sums have the same noise. | Holds |
| [2751 Two holes in the near-copy check](2751-two-holes-in-the-near-copy-check.md) | A restored home allows for a stored update's noise and rounding. A missing parent exempts nothing. | Holds |
| [2752 Round 1 stays coarse](2752-round-1-stays-coarse.md) | The rounding costs part of one round's progress. Each of four remedies costs more elsewhere. | Holds |
| [2753 A near copy off the grid](2753-a-near-copy-off-the-grid.md) | A restored home ignores the direction of each noise that a stored update can have. | Holds |
| [2670 A second reading of the changed tests](2670-a-second-reading-of-the-tests.md) | The benchmark's 16-bit check had become too loose, and 19 of 49 removed rules failed no test. All but one have a test now. | Holds |
| [2780 A second reading of the last changes](2780-a-second-reading-of-the-last-changes.md) | Two cases are restored, and no other test is weaker. A masked submission with momentum now needs the previous model. | Holds |
| [2790 The final tables of release 0.4](2790-final-tables-of-release-0-4.md) | On stock hosts, close-to-model is 1.7 s, and at most 1.1 s more with a fault. The bursts and the large consortium miss their goals. | Holds |
| [2792 Release 0.4 on one machine](2792-release-0-4-on-one-machine.md) | A burst takes 2.2 times as long as in 0.3 when masked and 2.5 times in plaintext, or 1.8 and 0.9 times on a tmpfs. The disk causes the stalls, also those of 0.3. | Holds |
| [2500 An archive for old shards](2500-an-archive-for-old-shards.md) | A file is deleted after a verified read-back. An outage is no damage, and a half-full disk moves shards sooner. | Holds |
| [2501 A false outage of an archive](2501-a-false-outage-of-an-archive.md) | The grace period starts with a failed challenge, and covers only earlier blobs for which the node blames its archive. | Holds; 2760 ends the repairers' wait |
| [2760 A lost node is always repaired](2760-a-lost-node-is-always-repaired.md) | A claimed outage delays no repair after its day. Shards that pass through a disk use the repair reserve. MinIO's full disk is named. | Holds |
| [2600 Where the fixed costs go](2600-where-the-fixed-costs-go.md) | A filter in memory proves ledger keys absent. Messages and signature checks keep both CPU goals out of reach. Slow links no longer stalled a burst. | Holds |
| [2720 A new user's checks of 0.4](2720-checks-of-the-release.md) | The demo lengthens its aggregators' timeouts on few cores. The installations, fixtures and upgrade steps were checked. | Holds |
| [2740 What a burst writes](2740-what-a-burst-writes.md) | The outbox's sync doubles a burst's disk time on one machine, and stays. The long stalls were not reproduced. | Holds |
| [2741 A round of 2 GB with the defaults](2741-a-round-of-2-gb-with-the-defaults.md) | All processes need 6.1 GB together, and each aggregator 18 GB of files. | Holds |

## Ledger

| Entry | Decision or result | Status |
| --- | --- | --- |
| [01 State in headers](01-state-in-headers.md) | Each header commits to a small state. History is in tables, and an answer from it needs f + 1 validators. | Revised by [134](134-retractions-in-exports.md) (retractions are in the state) |
| [101 Ledger version 2](101-ledger-version-2.md) | One set of types and a second rule table execute 0.1's blocks. Rate limits are token buckets. | Revised by [500](500-ledger-version-3.md) (a third version) |
| [500 Ledger version 3](500-ledger-version-3.md) | Each version has its own upgrade record. This one changes no key or fingerprint, so the rounds continue. | Holds |
| [56 Ledger bugs](56-ledger-bugs.md) | A known header's proof is verified too, and a revocation also applies to the current round. | Holds |
| [145 Epoch pages](145-epoch-pages.md) | A reply has at most 256 KiB of epoch proofs, and the cached ones have a MAC. | Holds |
| [530 Bounded lag](530-bounded-lag.md) | A follower asks the next validator in turn for a later head. A node runs a read barrier before it serves a current update. | Revised by [640](640-asking-only-a-quorum.md) (a barrier's cost) |
| [640 Asking only a quorum](640-asking-only-a-quorum.md) | A barrier returns headers and fetches one proof. Barriers and queries ask the validators that answered last time. | Holds |
| [132 Signed holders](132-signed-holders.md) | The sender signs an update's holders, and one aggregator signs a model's. | Revised by [543](543-holders-of-a-model.md) (a model's holders) |
| [133 Evidence against honest parties](133-evidence-and-restored-homes.md) | A client reserves the round during its upload. Only certification requests under current keys are evidence. | Revised by [534](534-evidence-after-a-rotation.md) (earlier keys, reservations) |
| [534 Evidence after a rotation](534-evidence-after-a-rotation.md) | Every key that a party held during a round counts for that round, and reservations are on disk. | Holds |
| [120 Damaged database keys](120-damaged-database-keys.md) | A lookup that finds no row verifies the rows on both sides. | Holds |
| [171 A thousand trainers](171-a-thousand-trainers.md) | The check of a blob's receipts is cached, so a large burst costs no more for each update. | Holds |

## Consensus

| Entry | Decision or result | Status |
| --- | --- | --- |
| [10 Replica](10-replica-design.md) | The replica is a pure state machine that takes a batch of events, with one `fdatasync` per call. | Revised by [14](14-bursts-on-the-ledger.md) (bursts), [143](143-fair-record-pool.md) (the order of records) |
| [11 Vote dissemination](11-vote-dissemination.md) | Votes go to all validators, except the `finalize` votes for a few updates. Sending all through the leader is a switch. | Holds |
| [12 Failure detection](12-failure-detection.md) | The view timeout grows only on evidence, and with the lateness of the validator's own timers. | Holds |
| [13 Vote log](13-vote-log.md) | A checksum in each 512-byte sector distinguishes a torn write from corruption. | Revised by [123](123-nothing-is-discarded-on-a-doubt.md) (read errors), [120](120-damaged-database-keys.md) (database keys) |
| [14 Bursts](14-bursts-on-the-ledger.md) | Updates go to all validators, and the leader collects a burst and its close in one block. Reservations tell it how long to wait. | Holds |
| [15 Relocations and rounds](15-relocations-and-rounds.md) | Validators postpone relocations while a round advances. | Holds |
| [57 Halts at epoch changes](57-halts-at-epoch-changes.md) | Catch-up accepts anchors from the ledger's own epoch, and a validator adopts its new key at once. | Holds |
| [143 Fair record pool](143-fair-record-pool.md) | Background records take turns by authenticated sender, and failed checks drain a token bucket. | Holds |
| [144 Restart budget](144-restart-budget.md) | Each validator key has 64 restart records, and one more per round. | Holds |

## Keys

| Entry | Decision or result | Status |
| --- | --- | --- |
| [02 Keys](02-keys.md) | The first group keys are in the genesis, a peer is its Ed25519 key, and the current config decides signatures. | Revised by [100](100-verifiable-group-keys.md) (later generations), [133](133-evidence-and-restored-homes.md) (evidence) |
| [66 Group key rotation](66-group-key-rotation.md) | Readers confirm or reject pending generations, all of which stay in the config. | Superseded by [100](100-verifiable-group-keys.md) (`needs_rotation` remains) |
| [86 Readers that change](86-readers-that-change.md) | Rotation needs no auditor, and a new aggregator gets the old generation only in a stalled round. | Revised by [100](100-verifiable-group-keys.md) (the protocol), [128](128-who-may-repair.md) (storage keys), [350](350-round-keys.md) (stalled rounds) |
| [100 Verifiable group keys](100-verifiable-group-keys.md) | A generation is a pure function of its secret and readers, so every holder can verify all wraps. | Revised by [158](158-second-reading-of-the-group-keys.md) (three faults) |
| [158 Second reading of the group keys](158-second-reading-of-the-group-keys.md) | A replaced aggregator key rotates both groups, and senders share a restored model's key. | Holds |
| [350 Round keys](350-round-keys.md) | A generation has a public key for each round, so a new aggregator gets only the current round's secret. | Holds |
| [385 A second reading of the round keys](385-second-reading-of-round-keys.md) | No leak or halt was found. The round keys explain the ledger's growth exactly, and two benchmark faults are fixed. | Holds |
| [510 Keys of finished tasks](510-keys-of-finished-tasks.md) | A finished task's participants approve a later auditor. An auditor is removed only after another has confirmed its keys. | Holds |
| [67 Rotation without a lockout](67-rotation-without-lockout.md) | The connection pool tries each of the home's keys, per server. | Holds |
| [47 Lagging servers](47-lagging-servers-after-a-rotation.md) | The pool repeats a refused call with the next key, and a revocation selects its key again. | Holds |
| [142 Admin key](142-admin-key-authenticates.md) | The admin key authenticates to validators, with a role that has no access to blobs. | Holds |

## Founding and governance

| Entry | Decision or result | Status |
| --- | --- | --- |
| [48 Founding](48-founding.md) | Every member signs the genesis, and an auditor generates the group secrets. | Revised by [65](65-config-check.md) (the count of slots) |
| [84 Founding on separate machines](84-founding-on-separate-machines.md) | The documented steps worked on four machines without a change. | Holds for release 0.1 |
| [64 Proposals without history](64-proposals-without-history.md) | Each approval repeats the proposal, and the state keeps only its digest. | Revised by [101](101-ledger-version-2.md) (limits), [100](100-verifiable-group-keys.md) (no pending keys) |
| [65 Config check](65-config-check.md) | The check counts active nodes, and tolerates the previous config's shortage. | Revised by [139](139-redundancy-of-stored-blobs.md) (stored codes), [141](141-vetoes-by-one-member.md) (addresses) |
| [68 Leaving during a request](68-leaving-in-mid-request.md) | A submission ends as `unavailable` if its sender loses access after sending the record. | Holds |
| [138 Rounds that cannot finish](138-rounds-that-cannot-finish.md) | A proposal ends the open round only if that round can no longer finish. | Holds |
| [139 Redundancy of stored blobs](139-redundancy-of-stored-blobs.md) | A proposal states the redundancy that it leaves, and the ledger checks the statement. | Holds |
| [140 Exposed updates](140-exposed-updates.md) | Weights and values of `min_updates` that reveal an update need explicit acceptance. | Holds |
| [141 Vetoes by one member](141-vetoes-by-one-member.md) | A new signing key needs a proof of possession. After the genesis, members may share an address or an X25519 key. | Holds |
| [169 Roles](169-roles.md) | Only the genesis and proposals set a member's roles. A registered server alone has no effect. | Holds |
| [170 Approval by trainers](170-approval-by-trainers.md) | A proposal that yields a new credential for updates also needs two thirds of the trainers. | Holds |

## Aggregation

| Entry | Decision or result | Status |
| --- | --- | --- |
| [03 Aggregator](03-aggregator.md) | Workers share payloads through memory, and each owns the sums of one range. | Superseded by [176](176-round-state-machine.md) |
| [05 Standby aggregators](05-standby-aggregators.md) | A standby does all the work, but yields while every active aggregator is busy. | Superseded by [176](176-round-state-machine.md) |
| [08 Paused aggregator](08-paused-aggregator.md) | A standby replaces an aggregator whose busy reports stop without an idle report. | Superseded by [176](176-round-state-machine.md) |
| [40 Segmented arithmetic](40-segmented-arithmetic.md) | Norms per segment and int64 sums give equal bits for any division into ranges. | Holds |
| [42 Scaled update](42-scaled-update.md) | `clipped_mean` stays the default. Governance handles a member that negates its update. | Revised by [570](570-a-bound-that-knows-the-sizes.md) (the default rule) |
| [88 Scaled update at 10 members](88-scaled-update-at-ten-members.md) | A negated update still misses the 5% target; the docs state that limit. | Holds |
| [570 A bound that knows the sizes](570-a-bound-that-knows-the-sizes.md) | `scaled_clipped_mean` is the default. It learns like FedAvg with unequal members, which equal steps do not. | Holds |
| [44 Splitting an aggregator](44-splitting-an-aggregator.md) | An aggregator stays on one machine. Splitting gains only in bursts and very large rounds. | Superseded by [174](174-slices.md) |
| [45 Threads and chunk size](45-threads-and-chunk-size.md) | Workers are processes, and chunks have at most 256 KiB. | Revised by [179](179-aggregator-threads.md) |
| [75 Stale attestation](75-stale-attestation.md) | The step that handles a new head cancels the outdated publication. | Superseded by [176](176-round-state-machine.md) |
| [174 Slices](174-slices.md) | A payload is hashed, encrypted and coded in about 80 slices, and the fingerprint covers their hashes. | Holds |
| [175 Committees](175-committees.md) | Committees are consecutive aggregators of a ring, and the first one signs for the round. | Revised by [231](231-limits-on-reads-and-absences.md) (idle aggregators), [542](542-committees-grow-by-time.md) (growth), [543](543-holders-of-a-model.md) (the decision is required) |
| [231 Repeated reads, and idle aggregators](231-limits-on-reads-and-absences.md) | An organization repeats a round's read at most 4 times a minute. An aggregator that does no work is replaced after a timeout. | Revised by [542](542-committees-grow-by-time.md) (idle aggregators) |
| [176 Round state machine](176-round-state-machine.md) | A pure coordinator lists the jobs that must run. Standbys read at a lower priority, without heartbeats. | Revised by [620](620-what-standbys-read.md) (standbys), [621](621-cost-of-a-coordinators-events.md) (polls and reports) |
| [179 Aggregator threads](179-aggregator-threads.md) | An aggregator machine is one process with two threads, and keeps its freed memory. | Revised by [220](220-worker-processes.md) |
| [204 Loopback and the interpreter lock](204-loopback-and-the-interpreter-lock.md) | One aggregator process doubles a burst on loopback, and both goals against MinIO are missed. Its threads cost more than they gain. | Revised by [220](220-worker-processes.md) |
| [220 Worker processes](220-worker-processes.md) | Up to four workers each own some slices. A loopback burst takes a third less time, and the event loop is now the limit. | Revised by [610](610-workers-own-their-connections.md) |
| [610 Workers own their connections](610-workers-own-their-connections.md) | Each worker reads a range of the slices, and adjacent partitions share requests. The loop is no longer the limit, but a byte's CPU time fell by only an eighth. | Holds |
| [611 Rounds larger than memory](611-rounds-larger-than-memory.md) | Summed slices are spilled first, and never dropped. Both servers' caches grow with the host's memory. | Revised by [1021](1021-memory-limits-of-release-0-2.md) (the limits) |
| [671 The cost of an upload](671-the-cost-of-an-upload.md) | A client opens its holders' data connections early. Encoding on threads gains nothing. | Holds |
| [192 Faults of the partitioned round](192-faults-of-the-partitioned-round.md) | A standby's complete tally only postpones its work. Seven smaller faults were fixed. | Revised by [199](199-review-of-the-partitioned-round.md) (start of the timeout) and [212](212-independent-check-with-large-updates.md) (stalled reads) |
| [540 Timeout for exclusions](540-timeout-for-exclusions.md) | The timeout never shortens within a round, and a signature needs a failed attempt that began after it. | Holds |
| [541 Aggregators serve what they have read](541-aggregators-serve-what-they-have-read.md) | Aggregators serve each other ciphertext, and forward signed attestations. Probe reads and forwarded reads are deleted. | Revised by [621](621-cost-of-a-coordinators-events.md) (signed measurements) |
| [620 What standbys read](620-what-standbys-read.md) | Standbys read in pauses, or in place of a silent, slow or late machine. With five aggregators, a failure at the close costs 4 s. | Revised by [696](696-standbys-read-again.md) (standbys read ahead again) |
| [621 Cost of a coordinator's events](621-cost-of-a-coordinators-events.md) | A poll visits only running reads, and has no fixed rate. Measurements are signed and sent once. | Holds |
| [622 Memory over many rounds](622-memory-over-many-rounds.md) | Ended rounds are freed without the cycle collector. Bounded caches still add up to 10 MB. | Holds |
| [542 Committees grow by time](542-committees-grow-by-time.md) | An `overdue` record enlarges every committee. An aggregator detects its own hung workers. | Holds |
| [543 Holders of a model](543-holders-of-a-model.md) | The ledger ranks a model's holders, and a substitute needs three approvals. No count of refusals ends an upload. | Holds |

## Transport

| Entry | Decision or result | Status |
| --- | --- | --- |
| [20 TLS library](20-tls-library.md) | TLS uses the OpenSSL binding of `cryptography`, with memory BIOs. | Revised by [119](119-private-openssl-names.md) (certificates and callbacks) |
| [119 Private OpenSSL names](119-private-openssl-names.md) | The certificate is built from fixed bytes, and callbacks use `ctypes`. | Holds |
| [21 Multiplexing](21-multiplexing.md) | Bodies travel in 256 KiB fragments, with a 2 MiB window before acceptance and synchronous cancellation. | Revised by [600](600-data-connections.md) |
| [600 Data connections](600-data-connections.md) | A body is striped over up to 16 connections, by its length and the round trip. | Revised by [842](842-data-connections-through-a-proxy.md) (none through a proxy) |
| [601 The cost of a request](601-cost-of-a-request.md) | A small call takes a fifth less CPU time in the transport. | Holds |
| [22 Socket options](22-socket-options.md) | Sockets have watermarks and a 10 s user timeout, and loopback uses Reno. | Revised by [118](118-sockets-on-ordinary-hosts.md) (no loopback case), [38](38-uploads-between-hosts.md) (receive window), [531](531-end-to-end-ping.md) (dead peers) |
| [531 End-to-end ping](531-end-to-end-ping.md) | Any byte counts as an answer, and a second connection distinguishes a stale tunnel from a slow server. | Holds |
| [118 Sockets on ordinary hosts](118-sockets-on-ordinary-hosts.md) | Every address gets the same options, with BBR if allowed. Each address of a name is used. | Holds |
| [23 Event loop](23-event-loop.md) | Processes use uvloop. | Holds |
| [24 Transport bugs](24-transport-bugs.md) | Buffers have a budget per key, and a connection closes after 256 GiB. | Revised by [117](117-limits-per-organization.md) |
| [115 Lost exceptions](115-lost-exceptions.md) | A background task logs its failure, and a connection closes on any exception. | Holds |
| [116 Name lookups](116-name-lookups.md) | Each name in progress has its own daemon thread. | Holds |
| [117 Limits per organization](117-limits-per-organization.md) | A server's limits count organizations, and the largest user loses a connection. | Holds |

## Transfers in a round

| Entry | Decision or result | Status |
| --- | --- | --- |
| [06 Overlapping phases](06-burst-round.md) | Aggregators read an announced update before it is certified. | Revised by [08](08-paused-aggregator.md), [14](14-bursts-on-the-ledger.md), [44](44-splitting-an-aggregator.md), [47](47-lagging-servers-after-a-rotation.md) (its guesses) |
| [07 Hedging](07-hedging.md) | A transfer is duplicated when it is late relative to the others of its blob. | Superseded by [177](177-transfer-scheduler.md) |
| [76 Refusals and stalls](76-refusals-and-stalls.md) | A refusal marks a node as suspect, and the subtraction of an uncertified update has a timeout. | Holds |
| [81 Sharing a link](81-sharing-a-link.md) | An aggregator limits its reads in flight, and the signers share the model's upload. | Superseded by [177](177-transfer-scheduler.md) |
| [36 Model mirrors](36-model-mirrors.md) | The storage nodes of a region mirror the certified model in pieces. | Superseded by [178](178-model-distribution.md) |
| [37 Silent region](37-silent-region.md) | Replacement uploads go to regions that have answered, and a silent region is avoided for 30 s. | Revised by [177](177-transfer-scheduler.md) |
| [38 Uploads between hosts](38-uploads-between-hosts.md) | A client sends five shards at a time, and avoids the active aggregators' hosts. | Revised by [177](177-transfer-scheduler.md) |
| [136 Invalid receipts and false reports](136-invalid-receipts-and-false-reports.md) | A sender follows heads while its record is pending, and reads after a report back off. | Holds |
| [151 One code path](151-one-code-path.md) | No transfer decision depends on whether an address is loopback. | Holds |
| [177 Transfer scheduler](177-transfer-scheduler.md) | One scheduler keeps a round trip of the measured rate in flight, and duplicates late transfers. | Revised by [680](680-limit-by-queueing-delay.md) (the window), [681](681-hedging-by-progress.md) |
| [680 Limit by queueing delay](680-limit-by-queueing-delay.md) | A process's outstanding bytes grow while its link's queue is short. Each traffic class accepts a shorter queue than the one before. | Revised by [841](841-slow-link-with-a-short-queue.md) (the limit follows the link's rate) |
| [681 Hedging by progress](681-hedging-by-progress.md) | A transfer is late if a duplicate would overtake it. Duplicates still feed an overload with 1,000 trainers. | Holds |
| [682 Figures on stock hosts](682-figures-on-stock-hosts.md) | Close-to-model is half of 0.2's, but 10 s. 1,000 trainers complete their rounds. Most goals are missed. | Holds |
| [178 Model distribution](178-model-distribution.md) | Members read slices through one relay hop while the holders pull their shards. | Revised by [630](630-distribution-on-stock-hosts.md) |
| [630 Distribution on stock hosts](630-distribution-on-stock-hosts.md) | Every node relays over connections that are opened ahead, holders read from the decision on, and a hedge avoids the members that owe a slice. | Revised by [2111](2111-the-end-of-a-masked-round.md) (without relays) |
| [221 Queues and tails](221-queues-and-tails.md) | Overflowing queues caused the slow transfers. A smaller window and an order that mixes the regions remove most; pacing does not. | Holds |
| [325 Slow connections](325-slow-connections.md) | Where each connection is the limit, the window shrinks to six transfers. A search for a better count gained a third there, but slowed saving on uneven links, so it is left out. | Holds |
| [194 Tests of removed mechanisms](194-tests-of-removed-transfer-mechanisms.md) | Rewriting the tests of mirrors, hedging and the send queue found six bugs. | Revised by [203](203-second-reading-of-replaced-tests.md) (weakened tests) |

## Storage and disks

| Entry | Decision or result | Status |
| --- | --- | --- |
| [25 Shard encoding](25-shard-encoding.md) | Each chunk is sealed by itself, and a flat table of hashes commits to all chunks. | Holds |
| [26 Shard writes](26-shard-writes.md) | A shard is written to a temporary file from a huge-page buffer, and renamed. | Holds |
| [27 Collection](27-collection.md) | A node deletes a shard only for a reason that stays true in every later state. | Revised by [46](46-voided-relocations.md), [124](124-spare-copies.md) |
| [46 Voided relocations](46-voided-relocations.md) | A reinstatement skips a generation, so that a voided move's shard can be collected. | Revised by [124](124-spare-copies.md), [130](130-admitting-repaired-shards.md) |
| [124 Spare copies](124-spare-copies.md) | A spare copy stays until the holder proves its own, up to 64 files per sender. | Revised by [380](380-third-pass-with-lying-members.md) (later generations) |
| [122 Data directory owner](122-data-directory-owner.md) | A marker names a data directory's owner. Without one, the contents decide. | Holds |
| [123 Unreadable files](123-nothing-is-discarded-on-a-doubt.md) | A server discards only bytes that it has read and found wrong. | Holds |
| [522 Nodes that cannot write](522-nodes-that-cannot-write.md) | A node copies its database to memory at the first failed write, and keeps serving. | Holds |
| [126 File owners](126-file-owners-and-unreadable-keys.md) | A new file gets its directory's owner, and a server outlives an unreadable key file. | Revised by [552](552-temporary-files-links-and-trusted-epochs.md) (links) |
| [196 Cost of a disk read](196-cost-of-a-disk-read.md) | A node caches tables and repeated reads, and reads into pooled buffers. | Holds |
| [205 Concurrent repairs](205-concurrent-repairs.md) | Steady rates on the test network project to 1.4 to 1.6 hours with three blobs at a time, and 1.3 to 1.4 with six. | Revised by [233](233-tail-of-a-repair.md) |
| [233 The tail of a long repair](233-tail-of-a-repair.md) | The first repairer was the sender's nearest node. Rotating it shortened a whole repair by over a fifth. | Holds |

## Repair

| Entry | Decision or result | Status |
| --- | --- | --- |
| [28 Repair without a coordinator](28-repair.md) | Holders take turns, and a repairer keeps its turn while the ledger shows its progress. | Revised by [128](128-who-may-repair.md) (who repairs), [32](32-yielding-to-rounds.md) (pacing), [34](34-blobs-repaired-twice.md) (the wait) |
| [29 Declaring nodes lost](29-declaring-nodes-lost.md) | Storage nodes challenge each other, and validators vote after their own probes fail. | Revised by [125](125-loss-needs-a-repairable-blob.md), [127](127-challenges-without-ciphertext.md), [129](129-rules-for-relocations.md) |
| [30 Backoffs](30-repair-backoffs.md) | A failed repair is retried within 30 s. | Holds |
| [31 Repair at full size](31-repair-at-full-size.md) | The first measurement at 40 members missed all three speed goals. | Superseded by [32](32-yielding-to-rounds.md), [33](33-repair-rate-and-memory.md), [34](34-blobs-repaired-twice.md) |
| [32 Yielding to rounds](32-yielding-to-rounds.md) | Read windows follow latency, and a member's announcement pauses repair. | Revised by [98](98-final-figures.md) (the figures), [195](195-shares-for-background-work.md) (the mechanism) |
| [33 Rate and memory](33-repair-rate-and-memory.md) | A node runs three repairs, of which two read, from a separate buffer pool. | Revised by [195](195-shares-for-background-work.md) (all three read) |
| [34 Blobs repaired twice](34-blobs-repaired-twice.md) | A blob with an unreachable holder waits up to 10 s after the latest declaration. | Holds |
| [82 Repair on separate machines](82-repair-on-separate-machines.md) | The rate grew with the links, and missed the goal of 2 hours. | Superseded by [39](39-final-figures-on-separate-machines.md) |
| [125 Loss needs a repairable blob](125-loss-needs-a-repairable-blob.md) | A failed challenge counts only if the node could have rebuilt the shard. | Revised by [520](520-nodes-return-by-themselves.md) (a node's own declaration), and by [2440](2440-a-failed-challenge-moves-a-shard.md) |
| [520 Nodes return by themselves](520-nodes-return-by-themselves.md) | A node's own key declares it lost, and reinstates it after a wait that doubles. | Revised by [744](744-blobs-without-a-repairer.md) (the floor of active nodes) and [753](753-outages-outlast-a-reinstatement.md) (the loss timer), and by [2440](2440-a-failed-challenge-moves-a-shard.md) |
| [670 Config rows without the nodes' states](670-config-rows-without-node-states.md) | A change of a node's state stores no whole config, so one member adds at most 56 MB to the ledger in a day. | Holds |
| [127 Challenges](127-challenges-without-ciphertext.md) | A holder answers with a hash keyed by a nonce, and sends no ciphertext. | Revised by [165](165-parity-checks.md) (lying holders) |
| [128 Who may repair](128-who-may-repair.md) | The config and the blob's entry select who may read a blob for a repair. | Holds |
| [129 Rules for relocations](129-rules-for-relocations.md) | A selected repairer signs a move to another member, and each member's moves of a blob are bounded. | Revised by [166](166-review-of-repair-rules.md) |
| [130 Admitting repaired shards](130-admitting-repaired-shards.md) | A new holder confirms the move with a validator, and quotas count organizations. | Holds |
| [165 Parity checks](165-parity-checks.md) | Masked terms of the code's equations expose a holder that lies, and reveal no ciphertext. | Revised by [521](521-forgeable-evidence.md) (a failure only raises an alert) |
| [521 Forgeable evidence](521-forgeable-evidence.md) | A failed parity check only raises an alert. Repairs and uploads rank former readers last. | Revised by [2440](2440-a-failed-challenge-moves-a-shard.md) |
| [166 Review of the repair rules](166-review-of-repair-rules.md) | Five faults were fixed. A member may take more moves of a blob while no other has a slot. | Holds |
| [195 Shares for background work](195-shares-for-background-work.md) | While a round is active, repair, audits and maintenance each get a share of a node's rate. | Revised by [206](206-audits-and-repair-during-a-round.md) (the share of audits) |
| [206 Audits and repair during a round](206-audits-and-repair-during-a-round.md) | Audits get 10% and a burst of two shards. A round cancels a repair's unpaced reads. | Revised by [230](230-pacing-by-bytes.md) |
| [230 Pacing by a round's bytes](230-pacing-by-bytes.md) | Background work yields for the time that a round's bytes need, and gets more while its links are idle. | Revised by [651](651-one-bucket-for-background-work.md) (the shares) |
| [315 Concurrent restorations](315-concurrent-restorations.md) | An empty node asks up to `data_shards` times as many repairers at once. | Revised by [651](651-one-bucket-for-background-work.md) (the shares) |
| [650 One table of peer health](650-one-table-of-peer-health.md) | A process's transfers share one table, in which liars cannot cause an entry for a correct peer. Repair waits for a recipient. | Holds |
| [651 One bucket for background work](651-one-bucket-for-background-work.md) | During round traffic, repair gets a constant tenth of a node's rate. Validators still postpone relocations. | Holds |
| [211 Repair reserve and pushed updates](211-repair-reserve-and-pushed-updates.md) | The repair reserve grows as spare nodes get fewer. Senders that push are a reverted commit. | Revised by [743](743-reserve-within-the-caps.md) (the reserve follows the caps) |

## Audit

| Entry | Decision or result | Status |
| --- | --- | --- |
| [60 Audit bundle](60-audit-bundle.md) | A bundle has the state at a round's opening and every block up to its end. | Revised by [134](134-retractions-in-exports.md) (later retractions), [102](102-layers-and-one-executor.md) (the executor) |
| [61 Canonical exports](61-canonical-exports.md) | Each file of an export must equal the canonical encoding of its value. | Holds |
| [62 Replay speed](62-replay-speed.md) | Threads hash whole files while processes compute ranges, in one pass. | Revised by [87](87-live-replay.md) (live replays) |
| [87 Live replay](87-live-replay.md) | Each worker reads whole updates from the cluster and adds them to shared sums. | Revised by [551](551-recomputing-a-lost-model.md) (lost models) |
| [551 Recomputing a lost model](551-recomputing-a-lost-model.md) | An audit searches back to the last readable ancestor, and recomputes forward. | Holds |
| [63 Ledger audit and impact](63-ledger-audit-and-impact.md) | A ledger audit keeps its tables in a temporary SQLite file, and `audit impact` reads only each round's last record. | Revised by [553](553-finding-a-poisoned-update.md) (suspects) |
| [134 Retractions in exports](134-retractions-in-exports.md) | The state has a hash chain of revocations and the list of rollbacks. | Revised by [550](550-verdicts-with-the-whole-ancestry.md) (the whole ancestry) |
| [550 Verdicts with the whole ancestry](550-verdicts-with-the-whole-ancestry.md) | A report has every retraction and dispute of a model's ancestors, and says what is unknown. | Holds |
| [190 Audits of two fingerprint versions](190-audits-of-two-fingerprint-versions.md) | Workers hash the slices on which they compute. A version 1 file gets a second pass that links its two fingerprints. | Holds |
| [191 The fingerprint of a file](191-fingerprints-of-files.md) | `fedvault fingerprint` takes only canonical payloads, and a cluster's models are pinned to those of 0.1. | Revised by [232](232-inputs-of-one-model.md) (two fingerprints), [511](511-rollbacks-that-delete-nothing.md) (proposals) |
| [202 A verifier of version 2 from the docs](202-verifier-of-version-2.md) | The docs sufficed for slices, committees and roles. The verifier now says what it cannot check after governance. | Holds |
| [552 Temporary files, links and trusted epochs](552-temporary-files-links-and-trusted-epochs.md) | A lock marks a live temporary file, a replacement writes a link's target, and a file of epoch proofs excludes former validators. | Holds |
| [553 Finding a poisoned update](553-finding-a-poisoned-update.md) | A score of norms and agreement finds crude poison, and misses a diluted backdoor. | Holds |

## Adapters and training

| Entry | Decision or result | Status |
| --- | --- | --- |
| [41 Reading adapters](41-reading-adapters.md) | An adapter is copied once into the payload, and the copy is checked. | Holds |
| [43 Training integrations](43-training-integrations.md) | The payload is written to the home before it is signed, so a restart resends the same bytes. | Revised by [110](110-copies-of-the-weights.md) (optimizers), [112](112-resuming-within-a-round.md) (checkpoints) |
| [110 Copies of the weights](110-copies-of-the-weights.md) | Three checks by value detect an optimizer that would write old weights back. | Revised by [571](571-optimizer-state-after-a-rollback.md) (rollbacks), [573](573-exact-checks-in-the-integrations.md) (the third check) |
| [111 Untrained rounds](111-untrained-rounds.md) | A round extends until a step has a usable gradient and the weights have changed. | Holds |
| [112 Resuming within a round](112-resuming-within-a-round.md) | A checkpoint's adapter is kept if its round and parent are current. | Holds |
| [113 Flower clients that ignore the model](113-flower-clients-that-ignore-the-model.md) | A suspect client trains once more, from an offset parent. | Superseded by [573](573-exact-checks-in-the-integrations.md) |
| [573 Exact checks in the integrations](573-exact-checks-in-the-integrations.md) | Tests for equality replace the thresholds, and Flower's second training run. | Revised by [592](592-second-reading-of-the-changed-tests.md) (an optimizer's copy) |
| [114 Initializers of model 0](114-initializers-of-model-0.md) | Founding accepts only the initializers on an allow-list. | Holds |
| [260 Momentum applied by the members](260-momentum-applied-by-members.md) | Members start from the model plus a share of its last change, and need 13 or 14 rounds for the loss of 24. | Revised by [571](571-optimizer-state-after-a-rollback.md) (a lost model) |
| [571 Optimizer state after a rollback](571-optimizer-state-after-a-rollback.md) | The integrations clear the optimizer's state after a rollback or a revocation. | Revised by [2150](2150-one-rule-for-optimizers.md) |
| [261 Following a plan](261-following-a-plan.md) | The callback sets the Trainer's length at its construction, and submits when the validators' time runs out. | Revised by [572](572-schedule-from-the-plan.md) (length and schedule) |
| [572 Schedule from the plan](572-schedule-from-the-plan.md) | The Trainer's loop is unbounded, and each round sets the length and the schedule from the plan. | Holds |
| [262 Pinning the base model](262-pinning-the-base-model.md) | The spec has a digest of the checkpoint's tensors, and the callback compares the live weights with them. | Holds |
| [263 FSDP, 16-bit adapters and Flower](263-sharding-rounding-and-flower.md) | A base that is sharded at load is supported; rounding at load is not submitted; Flower is called by public names. | Holds |
| [335 Warnings for trainers](335-warnings-for-trainers.md) | Every warning and caveat has a verdict. Five covered for a wrong result or a leak. | Holds |
| [336 Inferring the parent and the task](336-inferring-the-parent-and-the-task.md) | A model is pending from its read until the next update. That exposes an abandoned parent or a forgotten task. | Superseded by [560](560-named-parents-and-tasks.md) |
| [337 Checking live models](337-checking-live-models.md) | The client takes a `PeftModel`, a forward hook finds a Flower client's, and an unpinned base is checked by its name. | Revised by [501](501-frozen-weights.md) (frozen parameters, an unpinned base) |
| [501 Frozen weights](501-frozen-weights.md) | Every frozen parameter must come from the checkpoint, also a renamed one. A setting with two readings is refused. | Holds |
| [135 Updates after a rollback](135-updates-after-a-rollback.md) | The home's reads and attempts decide whether an update starts from an abandoned model. | Revised by [164](164-operator-check.md) (the documented loop passes `parent`), [336](336-inferring-the-parent-and-the-task.md), [560](560-named-parents-and-tasks.md) (nothing is inferred) |
| [560 Named parents and tasks](560-named-parents-and-tasks.md) | A client requires the parent after a rollback, and the task from a member of several. | Holds |
| [561 Ancestry and outcomes](561-ancestry-and-outcomes.md) | A read reports the retractions of a model's ancestors, or `unknown` without a quorum, and what became of the member's update. | Holds |
| [240 Tasks as views](240-tasks-as-views.md) | A config, state or head selects one task, and a round's id is its number in `default`. A map has at most 15 fields. | Revised by [510](510-keys-of-finished-tasks.md) (finished tasks) |
| [241 Initial models](241-initial-models.md) | The proposer sends model 0 to the aggregators before it proposes. | Revised by [513](513-three-gaps-around-tasks.md) (which upload counts) |
| [513 Three gaps around tasks](513-three-gaps-around-tasks.md) | A round without an update adopts new keys, model 0 belongs to its proposal, and a small task can be paused. | Holds |
| [242 Periods](242-periods.md) | Budgets and proposals follow the rounds of `default`, and a validators' tick when it stalls. | Holds |
| [243 Cost of tasks](243-cost-of-tasks.md) | Eight tasks at once move 93% of one task's rate, and 66% with small updates. Stalled and finished tasks cost nothing measurable. | Holds |
| [250 Idle rounds](250-idle-rounds.md) | The time that the required updates take beyond that of recent rounds moves the deadline, once. | Holds |
| [251 Plans and the end of a run](251-plans-and-the-end-of-a-run.md) | A plan is a list of named scalars, and one call drives a training loop to the last round. | Holds |
| [252 Round times](252-round-times.md) | A round's time is the median of its close votes' clocks, without a clamp. | Holds |
| [253 Metrics and releases](253-metrics-and-releases.md) | Curves are unweighted order statistics. Only a proposal tags a model, and a tag never moves. | Revised by [552](552-temporary-files-links-and-trusted-epochs.md) (withdrawals) |
| [270 Continuous audit](270-continuous-audit.md) | Auditors sign each round's replay. Open disputes are in the state, and mark models without stopping rounds. | Revised by [511](511-rollbacks-that-delete-nothing.md) (disputes after a rollback), [550](550-verdicts-with-the-whole-ancestry.md) (late exclusions) |
| [511 Rollbacks that delete nothing](511-rollbacks-that-delete-nothing.md) | A rollback changes a finished task's final model, and an abandoned model keeps its disputes. | Holds |
| [271 Erasure](271-erasure.md) | If the genesis allows it, a proposal removes an ended update's holders, and each node deletes its copies. | Revised by [300](300-review-of-tasks-and-erasure.md) (shard roots), [512](512-erasing-enough-inputs.md) (the other inputs), [550](550-verdicts-with-the-whole-ancestry.md) (bundles) |
| [512 Erasing enough inputs](512-erasing-enough-inputs.md) | An erasure includes further inputs until their sum exposes none. | Holds |
| [272 Dates and history](272-dates-and-history.md) | Dates bisect the closes, in UTC by default. Updates have a reference, and a proposal can annul a revocation. | Revised by [562](562-the-time-of-a-model.md) (dates) |
| [562 The time of a model](562-the-time-of-a-model.md) | Validators note when they commit a round's end, and `--at` refuses a time that those notes do not decide. | Holds |

## Commands and operation

| Entry | Decision or result | Status |
| --- | --- | --- |
| [49 Local cluster](49-local-cluster.md) | One importer per role forks the servers, and POSIX locks show which ones run. | Holds |
| [54 `cluster start`](54-cluster-start-follows-the-ledger.md) | The command takes the list of processes from the ledger or from cached heads. | Holds |
| [50 Demo](50-demo.md) | At most 8 members submit at a time, and a float64 computation checks each model. | Holds |
| [51 Monitoring](51-monitoring.md) | One monitor per member queries the servers, and renders its page without scripts. | Revised by [290](290-one-list-of-conditions.md) and [291](291-status-page-and-runbooks.md) |
| [290 One list of conditions](290-one-list-of-conditions.md) | Alerts, `doctor`, `/readyz` and the page share detectors. Changes stay until acknowledged, and one liar silences nothing. | Holds |
| [291 Status page and runbooks](291-status-page-and-runbooks.md) | A small script patches the page in place. Tests run the runbooks' own commands. | Holds |
| [280 Access log](280-access-log.md) | One wrapper logs every reply with a body before it is sent. A reader that needs too many lines waits. | Revised by [533](533-a-blocked-log.md) (a blocked log) |
| [533 A blocked log](533-a-blocked-log.md) | A line that the pipe does not take goes to a thread, with a bounded backlog. | Revised by [750](750-reads-without-a-log-line.md) (a server without a log refuses reads) |
| [281 HTTP proxies](281-http-proxies.md) | Every connection can be a tunnel. A failing proxy is never bypassed, and loopback stays direct. | Revised by [531](531-end-to-end-ping.md) (stale tunnels) |
| [532 Outdated addresses](532-outdated-addresses.md) | A server that cannot listen asks the validators for its address. One variable bootstraps every role. | Holds |
| [282 Keys at rest](282-keys-at-rest.md) | The admin key takes OpenSSH's encryption, and each role has its own user and credentials. | Holds |
| [283 Settings as typed](283-settings-as-typed.md) | One function normalizes settings by their types. Ambiguous units are refused. | Revised by [501](501-frozen-weights.md) (quoted values) |
| [52 Command start-up](52-command-start-up.md) | Commands import their dependencies late, and use no huge pages. | Revised by [97](97-command-times.md) (the figures) |
| [97 Command times](97-command-times.md) | A thread touches a submission's buffers before they are needed. | Holds |
| [631 Commands without connections](631-commands-without-connections.md) | A command opens its connections while it waits, and prepares no later operation. | Holds |
| [214 Crash at exit](214-crash-at-exit.md) | An exit handler closes open clients, because their event loops crashed some processes. | Holds |
| [53 Checking arguments](53-checking-arguments.md) | One decorator checks the API's arguments against their annotations. | Holds |
| [121 Versions and containers](121-versions-and-containers.md) | CI tests the lowest declared versions, and pools follow the cgroup's limits. | Holds |

## Performance measurements

| Entry | Decision or result | Status |
| --- | --- | --- |
| [148 Test network](148-test-network.md) | Each member gets a network namespace with link limits, and relays add delay and loss. | Holds |
| [149 Benchmark traffic](149-benchmark-traffic-and-floors.md) | The default traffic has unequal norms, late arrivals, a revocation and readers. Each figure has a floor. | Holds |
| [172 Links, machines and members](172-links-machines-and-members.md) | Only proposals change link rates, machine counts and who aggregates. One formula predicts a burst. | Holds |
| [173 Comparing faulty rounds](173-comparing-faulty-rounds.md) | Each fault or load is timed against a healthy round with the same arrivals and inputs. | Holds |
| [207 Cost of each fault](207-cost-of-each-fault.md) | Aggregators probe a model's candidate holders. Only a region that is cut off at the close still misses the goal. | Revised by [650](650-one-table-of-peer-health.md) (the probes) |
| [208 Cold rounds and four machines](208-cold-rounds-and-four-machines.md) | A cold round is nearly as fast as a warm one. With 20 aggregator machines, one machine's CPU limits the burst. | Holds |
| [209 Alternatives and final figures](209-alternatives-and-figures-on-separate-machines.md) | Pulls, relays, 3 active aggregators and the slice size stay. Close-to-model takes 2.3 s, and a burst 15.6 s. | Revised by [222](222-figures-after-the-workers.md) (the figures) |
| [210 Headroom on separate machines](210-headroom-on-separate-machines.md) | 100 x 600 MB takes 48 s. Batched polls shorten a burst of 300 trainers from 47 to 37 s, which still misses its target. | Holds |
| [222 Figures after the workers](222-figures-after-the-workers.md) | Close-to-model takes 1.7 s, and a burst 14.0 s. Lossy links need BBR. | Holds |
| [311 Goals and single runs](311-goals-and-single-runs.md) | Every goal of release 0.2 with its result, and the single runs that the manual leaves out. | Holds |
| [150 Figures to beat](150-figures-to-beat.md) | Release 0.1 on the test network, compared with separate machines. | Holds |
| [168 One driver on separate machines](168-one-driver-on-separate-machines.md) | An auditor's host starts and checks the benchmark's rounds, from one command, for this version and for 0.2. | Holds |
| [660 Costs by role](660-costs-by-role.md) | Servers count requests, the kernel counts bytes, and a test bounds both. | Holds |
| [661 PCCL](661-pccl.md) | It runs with conda-forge's glibc and a stub of the CUDA driver. | Holds |
| [04 First complete version](04-baseline.md) | The figures of a835ea9, and a roofline measured with all cores busy. | Revised by [09](09-what-bounds-a-round.md) (the roofline), [98](98-final-figures.md) (the figures) |
| [09 What bounds a round](09-what-bounds-a-round.md) | The disk bounds a burst, so the roofline is measured in the same run. | Holds |
| [78 Synthetic year](78-synthetic-year.md) | Workers write a year of history directly into a stopped cluster. | Holds |
| [79 Cost of history](79-cost-of-history.md) | A year of history does not slow a round or a restart. | Revised by [15](15-relocations-and-rounds.md) (relocations), [16](16-latency-over-many-rounds.md) (the rise in latency) |
| [16 Latency over many rounds](16-latency-over-many-rounds.md) | The rise followed the host's steal time, so the soak has a control cluster. | Holds |
| [80 Rounds on separate machines](80-rounds-on-separate-machines.md) | Both switches stay off. The time to saved missed its target. | Revised by [39](39-final-figures-on-separate-machines.md) (the figures) |
| [83 100 machines](83-one-hundred-machines.md) | The model's holders and the aggregators' links limit larger consortia. | Revised by [36](36-model-mirrors.md) |
| [39 Later rounds on separate machines](39-final-figures-on-separate-machines.md) | Rounds met their targets, and repair missed its goal of 2 hours. | Holds for release 0.1 |
| [98 Figures of release 0.1](98-final-figures.md) | Ratios that did not repeat count as missed targets. | Holds for release 0.1 |

## Tests

| Entry | Decision or result | Status |
| --- | --- | --- |
| [55 Simulator](55-simulator-design.md) | A seed generates a scenario for the real replica, and planted bugs show that the checks can fail. | Revised by [146](146-lying-members-in-the-simulator.md) |
| [146 Lying members in the simulator](146-lying-members-in-the-simulator.md) | Seeds add honest maintenance tasks and members that misuse records. | Holds |
| [197 Simulating the round](197-simulating-the-round.md) | A second simulator runs the coordinator and the scheduler with symbolic payloads; 74 of its first 300 seeds failed. | Holds |
| [198 History checker with slices](198-history-checker-with-slices.md) | The payload has five slices, options select the aggregators and the size, and the redundancy scan reads all nodes at once. | Holds |
| [153 Message generator](153-message-generator.md) | One member mutates live values of every message type, and finds four planted bugs. | Revised by [167](167-sweep-of-held-records.md) (planted bugs) |
| [167 Sweep of held records](167-sweep-of-held-records.md) | Honest parties hold each record while the liar enumerates its competitors, so no race or draw hides a planted bug. | Holds |
| [154 Daily cost of one member](154-daily-cost-of-one-member.md) | The ledger cost is measured on the most expensive known strategy. It is mostly stored configs. | Holds |
| [70 History checker](70-history-checker.md) | Each answer is an interval of ledger prefixes, so the check needs no search. | Revised by [94](94-review-of-the-checker.md) (stricter checks) |
| [157 Lying members in the history checker](157-lying-members-in-the-history-checker.md) | Members lie with all their servers and keys while the others govern. Seven runs broke no promise. | Holds |
| [580 Checks that do not follow the product](580-checks-that-do-not-follow-the-product.md) | Four checks that had copied the product's behavior are replaced, and the load records each update's true parent. | Holds |
| [581 A lifecycle in the history checker](581-a-consortiums-lifecycle-in-the-history-checker.md) | `--lifecycle` finishes tasks, replaces parties, moves servers and fills disks during the random faults. | Holds |
| [74 Faulty parties](74-faulty-parties.md) | A faulty server is the real one, changed in its own process, and each fault must take effect. | Revised by [163](163-seams-for-faults.md) |
| [163 Seams for faults](163-seams-for-faults.md) | Tests set up faults through public names and clock parameters. | Holds |
| [93 Compatibility fixture](93-compatibility-fixture.md) | Each release's files are archived, and a test starts servers on them at a fixed address. | Holds |
| [71 Checker findings](71-checker-findings.md) | The first runs found two bugs in the product and three in the checker. | Holds for release 0.1 |
| [72 Power loss on separate machines](72-separate-machines.md) | Power losses and partitions on 40 machines lost nothing. | Revised by [94](94-review-of-the-checker.md) (two checks did not run), [37](37-silent-region.md) (silent regions) |
| [420 Power loss on one machine](420-power-loss-on-one-machine.md) | Each server gets an ext4 image that drops its unsynced writes. No acknowledged shard, vote or block was lost. | Holds |
| [95 Check of every promise](95-final-check.md) | No check failed before the speed work. | Superseded by [99](99-final-check-after-the-speed-work.md) |
| [99 Check after the speed work](99-final-check-after-the-speed-work.md) | No check failed on fdfe492. The long runs had no lying party. | Holds for release 0.1 |
| [193 Tests of the replaced aggregator](193-tests-of-the-replaced-aggregator.md) | Each test of a removed mechanism has a replacement for the same fault. | Revised by [203](203-second-reading-of-replaced-tests.md) (weakened tests) |

## Reviews and structure

| Entry | Decision or result | Status |
| --- | --- | --- |
| [19 Review of speed and repair](19-review-of-the-speed-and-repair-changes.md) | Code must not assume that config changes are rare, because any member can make them. | Revised by [101](101-ledger-version-2.md) (limits), [124](124-spare-copies.md) (voided shards), [362](362-terms-of-repairers.md) (terms) |
| [85 Unknown outcomes](85-unknown-outcomes.md) | A test accepts an input without a certificate only with the fingerprint that an inactive member sent. | Holds |
| [90 Library assumptions](90-library-assumptions.md) | Six assumptions about libraries were wrong, and were fixed. | Revised by [114](114-initializers-of-model-0.md) (initializers) |
| [91 Design review](91-design-review.md) | Duplicate logic was merged. Retry loops and the two hedging loops stay separate. | Revised by [102](102-layers-and-one-executor.md) (the layout) |
| [92 Caveats](92-caveats.md) | Three caveats covered for a wrong result, a loss or a leak, and were fixed. | Revised by [117](117-limits-per-organization.md) (buffers), [128](128-who-may-repair.md) (former readers) |
| [94 Review of the checker](94-review-of-the-checker.md) | The checker also judges calls that never end, and every reason for an exclusion but `unreadable`. | Holds |
| [159 Second reading of changed tests](159-second-reading-of-changed-tests.md) | Five tests had been weakened, most of all the simulator's seeds, and were restored. | Holds |
| [96 Following the docs](96-following-the-docs.md) | Seven problems of a new user were fixed, among them a `min_updates` of 1 after a suspension. | Revised by [53](53-checking-arguments.md) (argument types), [140](140-exposed-updates.md) (`min_updates`) |
| [310 A shorter manual](310-a-shorter-manual.md) | The manual keeps what a user acts on. Mechanisms stand in docstrings, and a test checks every link. | Holds |
| [164 Operator check](164-operator-check.md) | Running the runbooks and the upgrade led to five fixes. A round that an outage leaves open, and the inferred parent, are unresolved. | Holds |
| [160 Service lifecycle](160-one-service-lifecycle.md) | The three servers compose the same functions to claim a directory, listen and restart. | Revised by [532](532-outdated-addresses.md) (addresses) |
| [161 Verified shard types](161-verified-shard-types.md) | Verified tables and shards have their own types, which only the verifying functions construct. | Holds |
| [102 Layers and one executor](102-layers-and-one-executor.md) | A test asserts the order of the packages, and one function executes blocks. | Holds |
| [199 Review of the partitioned round](199-review-of-the-partitioned-round.md) | Seven faults were fixed, of which two halted rounds. A rollback after a decision can reveal an update. | Revised by [231](231-limits-on-reads-and-absences.md), [232](232-inputs-of-one-model.md) |
| [232 An update is an input of one model](232-inputs-of-one-model.md) | The ledger refuses an input of a disclosed model in every task, and a client refuses a near copy. | Revised by [301](301-second-review.md) (other tasks) |
| [300 Review of tasks and erasure](300-review-of-tasks-and-erasure.md) | Eight faults were fixed, of which two could lose data and two could halt rounds. | Revised by [301](301-second-review.md) (what it left) |
| [301 Second review](301-second-review.md) | An update is repeated only in its own task, and proposed models have limits on parts and on free disk space. | Holds |
| [330 Review of the round with lying members](330-review-of-the-round-with-lying-members.md) | Three faults were fixed, of which two let one aggregator delay rounds. Three smaller ones were left. | Revised by [360](360-second-pass-with-lying-members.md) (what it left) |
| [360 Second pass with lying members](360-second-pass-with-lying-members.md) | Seven faults were fixed, of which one halted rounds and one blocked repairs. | Revised by [380](380-third-pass-with-lying-members.md) (what it left) |
| [361 A member with many nodes](361-members-with-many-nodes.md) | An upload counts failures and refusals by member. | Revised by [543](543-holders-of-a-model.md) (refusals) |
| [362 Terms of repairers](362-terms-of-repairers.md) | A term runs from when the blob's repair became due, and all members together restart it once in 16 hours. | Holds |
| [380 Third pass with lying members](380-third-pass-with-lying-members.md) | Three faults were fixed, of which one halted repairs. | Revised by [390](390-fourth-pass-with-lying-members.md) (restorations) |
| [381 A starved repair queue](381-starved-repair-queue.md) | Blobs that need a member that has recently failed come last in a pass. | Revised by [390](390-fourth-pass-with-lying-members.md) (order of the deferred blobs) |
| [390 Fourth pass with lying members](390-fourth-pass-with-lying-members.md) | One member could starve restorations and deferred repairs. Deferred blobs are now ordered by their last failure. | Revised by [395](395-bound-on-the-repair-queue.md) (which blobs are deferred) |
| [395 A bound on the repair queue](395-bound-on-the-repair-queue.md) | Any failure defers a blob, so the time to repair is linear in the queue's length, whoever is penalized. | Revised by [400](400-sixth-pass-with-lying-members.md) (retries and their recipients) |
| [400 Sixth pass with lying members](400-sixth-pass-with-lying-members.md) | Two assumptions of 395 failed. Retries keep one slot, and a blob's attempts rotate its recipients. | Holds |
| [405 Seventh pass with lying members](405-seventh-pass-with-lying-members.md) | A long scan left one job for each pass. A pass now starts jobs for at least as long as it has skipped pages. | Holds |
| [421 One job per file](421-one-job-per-file.md) | The repairer is three modules, and three repeated rules are written once. `Relocator`'s records of failures stay separate. | Revised by [650](650-one-table-of-peer-health.md) (the records of failures) |
| [356 Review of consensus, the network and the submission](356-review-of-consensus-and-submission.md) | One member could halt the ledger with a flood. No loss, leak or false evidence was found. | Holds |
| [375 Turns for every peer](375-turns-for-every-peer.md) | Every server's handlers and a client's reads take turns. A cheap backlog no longer takes them all. | Holds |
| [355 Sharing the event loop](355-sharing-the-event-loop.md) | An organization beyond its share of a server's time takes turns. | Holds |
| [426 Figures of the final code](426-figures-of-the-final-code.md) | On one machine, the figures are near those from before the reviews' fixes, and the same goals are missed. | Holds |
| [410 Cost of the turns and the round keys](410-cost-of-the-turns.md) | With the fixes of the reviews, a burst takes about 2% longer. Close-to-model time is within its noise. | Holds |
| [201 Templates of the partitioned round](201-templates-of-the-partitioned-round.md) | The liar signs valid messages of the new types, and found no fault. Tests start short timeouts at an event. | Revised by [203](203-second-reading-of-replaced-tests.md) (the share of repair) |
| [203 Second reading of the replaced tests](203-second-reading-of-replaced-tests.md) | Ten weakened checks were restored, of which two found faults in the relays. Two hedges are later than before. | Revised by [650](650-one-table-of-peer-health.md) (the hedge of an upload) |
| [212 Independent check with large updates](212-independent-check-with-large-updates.md) | Stalled reads have a bound. Two history runs fail: restoration is slow under continuous rounds, and one check ignores the last kills. | Revised by [213](213-restoration-and-memory.md) |
| [213 Restorations and the demo's memory](213-restoration-and-memory.md) | Restorations get a period at full speed, and a local cluster's aggregators divide one memory limit. | Revised by [230](230-pacing-by-bytes.md) (restorations) |
| [316 Independent check before the release](316-independent-check.md) | Runs with 8 MB updates, and with 60 MB in bursts, pass. One with 40 members failed `repair`. Slow restorations and a skipped read limit were fixed. | Revised by [365](365-history-runs-under-continuous-load.md) |
| [365 History runs under continuous load](365-history-runs-under-continuous-load.md) | Runs with 60 MB updates pass without bursts. The checker lists blobs by a replay, because its queries timed out with 40 members. | Revised by [419](419-a-wiped-node-with-large-shards.md) (a failed run) |
| [425 The checks before release 0.2](425-checks-before-release-0-2.md) | Runs with power loss pass on one machine, after three corrections of the checker. None ran on separate machines. | Revised by [580](580-checks-that-do-not-follow-the-product.md) (the corrections) |
| [424 A correct update that was refused](424-a-correct-update-that-was-refused.md) | The checker lacked the rule of [336](336-inferring-the-parent-and-the-task.md), and now recomputes the distances behind such a refusal. | Superseded by [560](560-named-parents-and-tasks.md) |
| [419 A wiped node with large shards](419-a-wiped-node-with-large-shards.md) | `losses` demanded a restoration faster than the pacing allows, so an outage now includes the least time for the damaged bytes. | Superseded by [520](520-nodes-return-by-themselves.md) |
| [423 A second reading of a damaged node's outage](423-second-reading-of-the-damaged-nodes-outage.md) | Damage excuses a declaration only while the node restores its shards. The refactorings of 421 change no behavior. | Superseded by [520](520-nodes-return-by-themselves.md) |
| [411 An unproved remark](411-unproved-remark-in-a-validators-log.md) | One validator's log has only what its blocks prove, so it does not mark the execution of a proposal. | Holds |
| [412 The replies of one validator](412-replies-of-one-validator.md) | One validator could hide a revoked update of version 1, so f + 1 must now agree on that fingerprint. | Revised by [530](530-bounded-lag.md) (the rate of replies) |
| [305 Trial of tasks and monitoring](305-trial-of-tasks-and-monitoring.md) | Errors name a wrong task. The demo peaks at 20.2 GB with aggregator workers, and the monitoring test regained its gauges. | Holds |
| [320 Design review of tasks, audits and operations](320-design-review-of-tasks-and-operations.md) | Two bugs lay between features: `model verify` with a pinned base, and `audit signatures` in a second task. Four repeated pieces are written once. | Revised by [347](347-design-review-before-release-0-2.md) (what it left) |
| [345 The fixture of release 0.2](345-fixture-of-release-0-2.md) | A cluster with three tasks and a chain with every kind of record pin version 2. The upgrade is interrupted around its commits. | Holds |
| [346 Second reading of seven changed tests](346-second-reading-of-seven-tests.md) | Four checks were weaker than their rules, and were tightened. | Holds |
| [347 Design review before release 0.2](347-design-review-before-release-0-2.md) | No version 1 code runs a round. Three scans are indexed, and four files with two jobs are split. | Revised by [370](370-reading-of-the-goals-and-the-manual.md) (what it left) |
| [370 A reading of the goals and the manual](370-reading-of-the-goals-and-the-manual.md) | The thresholds have their own module. The tests, and 11 scripts that reproduced faults of 0.1, pass. | Holds |
| [340 Caveats for operators](340-caveats-for-operators.md) | Six caveats covered for a fault and were fixed. One leak remained. | Revised by [350](350-round-keys.md) (that leak) |
| [341 A second empty vote log](341-second-empty-vote-log.md) | The founding's log is discarded if the ledger has a restart record of its key. | Holds |
| [342 Swap and core dumps](342-swap-and-core-dumps.md) | Every process disables core dumps, and the units disable swap. | Revised by [828](828-core-dumps-of-the-python-api.md) (the Python API too) |
| [343 The key of a stalled round](343-key-of-a-stalled-round.md) | A new aggregator could get a key of earlier rounds, and a fix needs a key for each round. | Superseded by [350](350-round-keys.md) |
| [344 Commands of the operators' pages](344-commands-of-the-operator-pages.md) | The commands ran as written, except those for systemd and containers. | Holds |
| [422 Commands of the docs](422-commands-of-the-docs.md) | The pages ran before release 0.2. A weaker erasure code now needs `--accept-risks`, and four commands were incomplete. | Holds |
| [591 Review of the round's new rules](591-review-of-the-round.md) | One unsigned record raised an exception in the ledger's rules. Five suspicions were refuted. | Holds |
| [592 Second reading of the changed tests](592-second-reading-of-the-changed-tests.md) | Six changes of tests were weaker, and were corrected. Two faults of 0.2 remain as assumptions of the promises. | Revised by [880](880-second-reading-against-release-0-2.md) (more tests were weaker) |
| [593 Long runs and the cost of the fixes](593-long-runs-and-the-cost-of-the-fixes.md) | Seed 31514 failed on slow rounds, and passed after their fixes. The validators used half as much CPU time again. | Revised by [640](640-asking-only-a-quorum.md) (the causes) |
| [690 Review of the transfers](690-review-of-the-transfers.md) | Eight faults cost time or memory, and were fixed. None lost data or gave a wrong answer. | Holds |
| [691 The whole suite, and a second reading](691-whole-suite-and-second-reading.md) | A stalled piece could wait 7.5 s for a copy, and a benchmark synced the volumes of another test. Four tests accept more, each by a decision. | Revised by [880](880-second-reading-against-release-0-2.md) (more tests were weaker) |
| [692 Independent check of the transfers](692-independent-check-of-the-transfers.md) | The history runs that reached a verdict passed. A simulator seed showed that certified reads exceeded their memory limit, which is fixed. | Holds |

## Bugs

| Entry | Bug | Status |
| --- | --- | --- |
| [695](695-a-conflict-after-a-task-has-finished.md) | A conflict after a task has finished | Holds |
| [696](696-standbys-read-again.md) | Standbys read whenever their link has room | Holds |
| [697](697-a-node-that-declares-itself-first.md) | A node that declares itself before it is challenged | Holds |
| [700](700-old-disks-resume-an-epoch.md) | Founders with old disks resumed their epoch | Holds |
| [701](701-recovery-from-the-genesis.md) | `validator recover` and `found install` started a second chain | Holds |
| [702](702-newcomers-halt-the-ledger.md) | Admissions and removals halted the ledger | Holds |
| [703](703-read-error-discards-the-ledger.md) | One failed read discarded an intact ledger | Holds |
| [704](704-lost-page-of-the-ledger-database.md) | A lost page write went unnoticed in the ledger database | Holds |
| [705](705-zeroed-last-batch.md) | A vote log forgot a durable vote | Holds |
| [706](706-certificates-without-blocks.md) | The ledger stayed halted after a recovery | Holds |
| [707](707-two-chains-after-a-recovery.md) | An absent validator's return crashed the others | Holds |
| [708](708-refusals-of-former-validators.md) | Outdated validators gave a final `unauthorized` | Holds |
| [709](709-install-after-a-full-disk.md) | `found install` could not be repeated | Holds |
| [710](710-group-keys-from-anyone.md) | Anyone could generate the first group keys | Holds |
| [711](711-shards-of-another-chain.md) | Storage nodes hung on, or deleted the shards of, another chain | Holds |
| [712](712-homes-without-the-marker-or-a-cache.md) | Two fixes relied on a writable, complete home | Holds |
| [720](720-the-ledger-names-the-decryption-key.md) | # A replaced decryption key opened the member's later updates | Holds |
| [721](721-runbooks-with-separate-keys.md) | # Runbooks failed with the keys separated | Holds |
| [722](722-the-ledger-checks-a-new-code.md) | # Two proposals left less redundancy than either stated | Holds |
| [723](723-outdated-proposals.md) | # An open proposal undid later decisions | Holds |
| [724](724-node-losses-and-finished-tasks.md) | # Proposals lowered the redundancy without a risk | Holds |
| [725](725-erasures-and-later-copies.md) | # An erasure missed a copy that was certified while it was open | Holds |
| [726](726-readers-of-a-new-task.md) | # A new task let trainers read each other's updates without their approval | Holds |
| [727](727-weights-of-default.md) | # New tasks got outdated weights | Holds |
| [728](728-rounds-with-a-replaced-code.md) | # A round kept an erasure code that no longer fitted | Holds |
| [729](729-round-0-of-a-new-task.md) | # A new task could neither start nor finish | Holds |
| [730](730-what-a-suspension-stops.md) | # A suspension did not stop a stolen admin key, and hid that it dropped an aggregator | Holds |
| [731](731-replacing-every-aggregator.md) | # Replacing every aggregator stopped the round until an auditor acted | Holds |
| [740](740-retired-nodes.md) | A removed member's lost nodes could never serve again | Holds |
| [741](741-shards-beyond-the-caps.md) | Lower caps moved no shard | Holds |
| [742](742-checksum-of-the-node-database.md) | Undetected damage in a node's database | Holds |
| [743](743-reserve-within-the-caps.md) | The repair reserve ignored the caps | Holds |
| [744](744-blobs-without-a-repairer.md) | Two repairs that never started | Holds |
| [745](745-copies-of-former-holders.md) | Spare copies were ignored | Holds |
| [746](746-draining-nodes-restore.md) | A draining node never restored a shard | Holds |
| [747](747-steps-of-the-clock.md) | A clock step stopped repairs, or emptied the trash | Holds |
| [748](748-scrub-passes-end.md) | The scrub did not return to old shards | Holds |
| [749](749-unrepairable-blobs.md) | Unrepairable blobs starved a repairable one | Holds |
| [750](750-reads-without-a-log-line.md) | Blobs were served without a line in the access log | Holds |
| [751](751-bit-error-in-a-spill-file.md) | A bit error in a spill file ended the aggregator | Holds |
| [752](752-new-key-on-an-unwritable-disk.md) | An unwritable node restarted for ever after a new key or address | Holds |
| [753](753-outages-outlast-a-reinstatement.md) | An owner could restart the loss timer of its dead node | Holds |
| [754](754-retries-without-redundancy.md) | A blob without redundancy waited behind every other failure | Holds |
| [755](755-trash-on-a-read-only-disk.md) | A read-only directory of release 0.1 ended its node at each start | Holds |
| [756](756-truncated-output.md) | A command truncated its output, and exited with 0 | Holds |
| [760](760-stale-receipts.md) | A receipt can be older than its node's disk | Holds |
| [761](761-retries-and-the-upload-quota.md) | Retries used up the quota of uncertified shards | Superseded by [2070](2070-one-outbox-file.md) |
| [762](762-reservation-after-the-upload.md) | A failed upload bound the member to its adapter | Revised by [2070](2070-one-outbox-file.md) (the outbox) |
| [763](763-retry-of-a-withdrawn-update.md) | A retry reported the wrong result | Holds |
| [764](764-near-copy-check-without-its-input.md) | The near-copy check passed whatever it could not read | Superseded by [2070](2070-one-outbox-file.md) |
| [765](765-untrained-adapter.md) | `submit` certified the untrained global model | Holds |
| [766](766-parent-without-a-quorum.md) | `wait_for_parent` relied on one validator | Holds |
| [767](767-key-rotation-during-a-report.md) | A key rotation failed `report_metrics` | Holds |
| [768](768-damaged-signing-log.md) | A damaged signing log gave a traceback or a false `conflict` | Holds |
| [769](769-pending-update-of-another-parent.md) | A pending update was certified for another parent | Holds |
| [770](770-saving-changed-tensors.md) | `save` wrote changed tensors as certified | Holds |
| [771](771-subclasses-of-str.md) | A subclass of `str` was signed by its name | Holds |
| [772](772-calls-that-outlast-their-timeout.md) | Calls outlasted their timeouts | Holds |
| [773](773-undocumented-errors-of-the-api.md) | Ordinary programs got undocumented errors | Holds |
| [774](774-output-to-a-device.md) | `update get --output` replaced a device with plaintext | Holds |
| [780](780-passphrase-from-a-pipe.md) | A passphrase from a pipe | Holds |
| [781](781-etimedout-is-no-deadline.md) | `ETIMEDOUT` is not the caller's timeout | Holds |
| [782](782-stopping-the-key-sync-unit.md) | Stopping the key-sync unit | Holds |
| [783](783-oversized-inputs-at-founding.md) | Oversized inputs at founding | Holds |
| [784](784-misleading-sections-of-the-status-page.md) | Misleading sections of the status page | Holds |
| [785](785-an-equal-model-in-another-encoding.md) | An equal model in another encoding | Holds |
| [786](786-a-servers-ip-address-changes.md) | A server's IP address changes | Holds |
| [787](787-open-issues-and-their-tests.md) | The open issues and their tests | Holds |
| [800](800-update-in-another-dtype.md) | An update was certified again in another dtype | Holds |
| [801](801-parent-of-another-task.md) | A parent's task was ignored if another was selected | Holds |
| [802](802-every-named-round.md) | Only an adapter's first `--round` was remembered | Holds |
| [803](803-revoked-outcome.md) | A member was not told of a revocation before the close | Holds |
| [804](804-outcome-after-a-timeout.md) | An update whose call timed out had no outcome | Holds |
| [805](805-round-before-its-opening.md) | `--at` gave a round or model that did not exist yet | Holds |
| [806](806-printed-close-time.md) | A printed close time selected the previous model | Holds |
| [807](807-key-of-a-restored-final-model.md) | Nobody shared the key of a restored final model | Holds |
| [808](808-changed-checkpoint-of-a-saved-model.md) | A new task could pin other base weights than its model 0 had | Holds |
| [809](809-signal-during-a-cleanup.md) | A second signal left an export's plaintext | Holds |
| [820](820-one-revocation-for-a-repeated-update.md) | One revocation for an update that two rounds certified | Holds |
| [821](821-exports-that-passed-or-failed-wrongly.md) | Exports that passed or failed wrongly | Holds |
| [822](822-false-statements-of-audit-commands.md) | False statements of audit commands | Holds |
| [823](823-signatures-since-a-time.md) | `audit signatures` omitted records | Holds |
| [824](824-exclusions-that-nobody-can-verify.md) | Exclusions that nobody can verify | Holds |
| [825](825-alerts-for-changes-that-leave-no-trace.md) | Alerts for changes that leave no trace in the config | Holds |
| [826](826-tasks-that-start-and-finish-unseen.md) | Tasks that finish unseen, or that look paused | Holds |
| [827](827-claims-of-one-server.md) | One server's claim was printed as a fact | Holds |
| [828](828-core-dumps-of-the-python-api.md) | Core dumps of the Python API | Holds |
| [829](829-closes-and-copies-that-stay-open.md) | Three issues that stay open | Holds |
| [830](830-an-aggregator-without-its-decryption-key.md) | An aggregator without its decryption key was ready | Holds |
| [840](840-slow-holder-and-exclusion.md) | A slow holder got a saved update excluded | Holds |
| [841](841-slow-link-with-a-short-queue.md) | Reads collapsed on a slow link with a short queue | Holds |
| [842](842-data-connections-through-a-proxy.md) | Data connections took all of a proxy's tunnels | Holds |
| [843](843-routes-of-a-paused-task.md) | A paused task logged an `IndexError` | Holds |
| [844](844-stalled-early-download.md) | A stalled early download delayed a certified model | Holds |
| [845](845-catch-up-at-a-liars-pace.md) | One liar set the pace of a restored validator | Holds |
| [860](860-random-embeddings-after-a-resume.md) | Random embeddings after a resume | Holds |
| [861](861-base-weights-that-two-loads-rewrote.md) | Base weights that two loads of PiSSA or OLoRA rewrote | Holds |
| [862](862-momentum-in-the-final-model.md) | Momentum in the final model | Holds |
| [863](863-schedulers-that-ignored-the-plan.md) | Schedulers that ignored the plan | Holds |
| [864](864-changed-and-deleted-plan-entries.md) | Changed and deleted entries of a plan | Holds |
| [865](865-16-bit-adapters-after-a-resume.md) | 16-bit adapters after a resume | Holds |
| [866](866-a-short-epoch-after-a-resume.md) | A short epoch after a resume | Holds |
| [867](867-metrics-of-another-model.md) | Metrics of another model | Holds |
| [868](868-correct-models-that-were-refused.md) | Correct models that the checks refused | Holds |
| [869](869-a-checkpoint-of-another-task.md) | A checkpoint of another task | Holds |
| [870](870-streams-under-a-last-round.md) | Streams under a last round | Holds |
| [871](871-revoked-state-after-a-flower-restart.md) | Revoked optimizer state after a Flower restart | Holds |
| [872](872-a-new-task-ended-running-trainers.md) | A new task ended the running trainers | Holds |
| [874](874-wrong-training-that-stays-accepted.md) | Wrong training that stays accepted | Holds |
| [875](875-proposals-across-the-upgrade.md) | Proposals across the upgrade | Holds |
| [876](876-open-erasures-and-approvals.md) | Open erasures and approvals of auditors | Holds |
| [877](877-second-try-of-the-connector-fixes.md) | Gaps in the fixes of the connectors | Holds |
| [880](880-second-reading-against-release-0-2.md) | A second reading of the changed tests against release 0.2 | Holds |
| [885](885-what-the-fixes-leave-open.md) | What the fixes leave open | Holds |
| [890](890-checks-after-the-first-fixes.md) | Checks after the fixes of entries 695 to 885 | Holds |
| [891](891-a-reader-after-a-socket-error.md) | A reader after a socket error | Holds |
| [892](892-a-timeout-of-0-that-was-not-deferred.md) | A timeout of 0 that was not deferred | Holds |
| [900](900-receipts-of-an-emptied-node.md) | The ledger accepted the receipts of replaced disks | Holds |
| [901](901-flipped-format-version.md) | A flipped bit in the format version stopped a node | Holds |
| [902](902-unproven-copies-stay.md) | Two failed attempts to keep every unproven copy | Holds |
| [903](903-liars-that-no-check-excludes.md) | Three faults of lying holders that stay open | Holds |
| [904](904-reserve-after-a-drain.md) | The larger repair reserve after a drain is no bug | Holds |
| [930](930-late-rollback.md) | A late approval of a rollback abandoned correct models | Holds |
| [931](931-rollback-in-the-last-round.md) | A rollback finished its task without a RISK line | Holds |
| [932](932-less-parity-while-slots-are-missing.md) | Fewer parity shards needed no RISK line while slots were missing | Holds |
| [933](933-suspended-trainers-count.md) | Validators added a reader while the trainers were suspended | Holds |
| [934](934-quorum-check-with-a-replaced-key.md) | A replaced validator key escaped the check of the quorum | Holds |
| [935](935-last-approval-without-a-quorum.md) | The last approval of an admission failed although it executed | Holds |
| [936](936-durable-last-vote.md) | A vote was forgotten after a power loss and a zeroed batch | Holds |
| [937](937-holders-prove-a-later-epoch.md) | A restored quorum reported an update as saved | Holds |
| [938](938-forwarded-records.md) | One member filled every forwarder's quota | Holds |
| [939](939-what-no-recovery-or-verifier-can-know.md) | What no recovery or verifier can know | Holds |
| [940](940-handshakes-from-known-addresses.md) | Idle connections displaced the members' handshakes | Holds |
| [960](960-copies-of-another-members-update.md) | A reader submitted another member's update as its own | Holds |
| [961](961-skip-checks-and-version-1.md) | `skip_checks` repeated an update of release 0.1 | Holds |
| [962](962-a-decided-input-is-lost.md) | A round waited without end for a decided input | Holds |
| [963](963-a-decided-round-without-its-key-or-code.md) | A decided round waited for replaced aggregators, or for a replaced code | Holds |
| [964](964-simultaneous-near-copies.md) | Two simultaneous submissions saved near copies in two tasks | Superseded by [2070](2070-one-outbox-file.md) |
| [965](965-a-negated-update.md) | A negated update still cancels two correct ones | Holds |
| [966](966-the-timeout-after-an-outage.md) | A short outage delayed a round with a lost input by 300 s | Holds |
| [967](967-false-exclusions.md) | No audit can refute an exclusion as `unreadable` | Holds |
| [968](968-refusals-and-delays-that-stay-open.md) | Refusals and delays of rounds that stay open | Holds |
| [990](990-changed-quantized-base.md) | A quantized base that was changed in memory | Holds |
| [991](991-merge-into-a-16-bit-pissa-base.md) | A small adapter merged into a 16-bit PiSSA or OLoRA base | Holds |
| [992](992-hooks-that-restore-weights.md) | Hooks and callbacks that gradually restored earlier weights | Revised by [2150](2150-one-rule-for-optimizers.md) |
| [993](993-mapping-with-another-alpha.md) | A mapping that was trained with another `lora_alpha` | Superseded by [2150](2150-one-rule-for-optimizers.md) |
| [994](994-base-rows-after-the-sixteenth.md) | A base that differed only after a tensor's 16th row | Holds |
| [995](995-flower-client-that-trains-its-base.md) | A Flower client that also trained base weights | Holds |
| [996](996-base-digest-after-a-fork.md) | A forked child hung in the base model's digest | Holds |
| [997](997-flower-rounding-of-16-bit-adapters.md) | A Flower client submitted its parent's rounding | Holds |
| [998](998-resume-of-a-compiled-model.md) | A Trainer could not resume a compiled model | Holds |
| [999](999-stream-after-the-deletion-of-steps.md) | A stream's rate fell to 0 after `plan.steps` was deleted | Holds |
| [1000](1000-replay-before-its-revocation.md) | The history checker accepted `replay` before the revocation | Holds |
| [1001](1001-submissions-that-stay-open.md) | Three submissions that stay open | Holds |
| [1002](1002-resume-within-a-stream.md) | A resume within a stream submitted a fraction of the round | Holds |
| [1003](1003-evaluation-after-a-schedule-free-run.md) | An evaluation after a schedule-free run replaced the final model | Holds |
| [1004](1004-second-request-after-lost-reservations.md) | A correct member could sign two requests for a round | Revised by [2070](2070-one-outbox-file.md) (the outbox) |
| [1005](1005-certificate-of-a-revoked-update.md) | A copy of a home got the certificate of a revoked update | Holds |
| [1006](1006-untrained-16-bit-adapter.md) | A 16-bit task saved an untrained adapter | Holds |
| [1007](1007-closed-standard-streams.md) | False exit statuses with closed standard streams | Holds |
| [1008](1008-kasa-in-model-0.md) | A task with KaSA refused every correct model | Holds |
| [1009](1009-slow-weights-in-a-flower-client.md) | A Flower client kept an earlier round's slow weights | Superseded by [2150](2150-one-rule-for-optimizers.md) |
| [1020](1020-contradictions-between-the-documents.md) | 28 contradictions between the documents | Holds |
| [1021](1021-memory-limits-of-release-0-2.md) | The memory limits of release 0.2 | Holds |
| [1022](1022-suspended-trainers-that-aggregate.md) | Suspended trainers that aggregate could not be reinstated | Holds |
| [1023](1023-suspended-participants-of-a-finished-task.md) | The validators alone opened a finished task to an auditor | Holds |
| [1024](1024-higher-caps-while-slots-are-missing.md) | Higher caps needed no RISK line while slots were missing | Holds |
| [1025](1025-a-servers-home-creates-no-first-log.md) | A server's own home creates no first vote log | Holds |
| [1026](1026-a-suspension-that-hid-a-new-reader.md) | A suspension in the same proposal hid a new reader | Holds |
| [1027](1027-checks-after-the-second-fixes.md) | Checks after the fixes of entries 900 to 1122 | Holds |
| [1028](1028-a-lagging-validators-refusal.md) | A lagging validator's refusal was final for `list_records` | Holds |
| [1030](1030-newcomers-without-a-vote-log.md) | A newcomer without a vote log halted the ledger | Holds |
| [1031](1031-returning-validator-discards-its-log.md) | A returning validator discarded the log that it had reported | Holds |
| [1032](1032-no-quorum-for-a-refused-home.md) | A refused home reported that a healthy ledger had no quorum | Holds |
| [1033](1033-task-from-a-home-with-a-monitor-key.md) | An admin's home with a monitor key could not create a task | Holds |
| [1034](1034-backup-commands.md) | The backup omitted external keys, and restored the cache | Holds |
| [1035](1035-one-owner-for-several-roles.md) | `doctor` advised one owner for the directories of several roles | Holds |
| [1050](1050-reads-continue-after-a-failure.md) | Connection resets or a slow link got a readable update excluded | Holds |
| [1051](1051-slices-after-the-end-of-a-round.md) | A cancelled read could leak an aggregator's memory budget | Holds |
| [1052](1052-one-error-for-a-full-spill-disk.md) | A full spill disk logged unawaited task errors | Holds |
| [1053](1053-updates-with-a-shape-that-a-liar-chose.md) | The read of an update of 0 bytes raised a bare `OSError` | Holds |
| [1054](1054-client-reads-continue-after-a-failure.md) | A client's read started again after each connection reset | Holds |
| [1055](1055-kept-update-after-its-round.md) | A kept update stayed in the home after its round | Superseded by [2070](2070-one-outbox-file.md) |
| [1056](1056-erasure-of-uncertified-uploads.md) | An erasure left the shards of an interrupted upload | Holds |
| [1057](1057-early-reinstatement.md) | No update was saved while returned nodes waited for their reinstatement | Revised by [2440](2440-a-failed-challenge-moves-a-shard.md) |
| [1070](1070-second-reading-after-the-last-fixes.md) | A second reading of the tests after the last fixes | Holds |
| [1071](1071-exclusions-during-a-slow-restart.md) | Exclusions while the store was still restarting | Holds |
| [1072](1072-a-conflict-without-evidence.md) | A conflict without evidence | Holds |
| [1080](1080-quantized-conv1d.md) | An unchanged GPT-2 base in 4 or 8 bits was refused | Holds |
| [1081](1081-parent-trained-in-place.md) | A 16-bit update that was trained in place was refused as untrained | Holds |
| [1082](1082-near-copies-at-a-retry.md) | One home still saved near copies in two tasks | Superseded by [2070](2070-one-outbox-file.md) |
| [1083](1083-hooks-of-two-threads.md) | Two Flower clients in one process slowed down, and then crashed | Superseded by [2150](2150-one-rule-for-optimizers.md) |
| [1084](1084-registries-of-bitsandbytes.md) | A process's second Trainer with 8-bit Adam was refused | Holds |
| [1085](1085-help-into-a-closed-pipe.md) | `--help` and `--version` exited with 1 into a closed pipe | Holds |
| [1086](1086-cost-of-the-base-check.md) | The cost of comparing every base weight | Holds |
| [1087](1087-drifting-nested-scales.md) | QLoRA with double quantization was refused after an evaluation on a CPU | Holds |
| [1088](1088-best-checkpoint-of-a-compiled-model.md) | A compiled model with `load_best_model_at_end` crashed after its last round | Holds |
| [1089](1089-index-parameters.md) | An integer parameter counted as an unknown quantization | Holds |
| [1100](1100-audit-omitted-the-exclusion-that-ended-a-round.md) | The audit omitted the exclusion that ended a round | Holds |
| [1101](1101-copies-of-updates-of-release-0-2.md) | Exact copies of updates of release 0.2 were accepted | Holds |
| [1102](1102-history-checker-and-aborted-rounds.md) | The history checker knew too few ends of a round | Holds |
| [1103](1103-near-copy-check-waited-for-holders.md) | The near-copy check waited for holders that were down | Superseded by [2070](2070-one-outbox-file.md) |
| [1120](1120-disk-emptied-under-a-running-node.md) | A disk that was emptied under a running node kept its receipts | Holds |
| [1121](1121-exhausted-empty-starts.md) | A node's 17th empty start left it recovering | Holds |
| [1122](1122-erasure-during-an-open-round.md) | An erasure leaves an interrupted upload until its round ends | Holds |
| [1220](1220-shard-files-name-their-fingerprint.md) | An erasure missed uploads of the open round, and those on a node without its database | Holds |
| [1200](1200-every-start-voids-receipts.md) | The ledger accepted the receipts of restored backups | Holds |
| [1201](1201-parity-before-a-deletion.md) | False confirmations got a shard's only real copy deleted | Revised by [2440](2440-a-failed-challenge-moves-a-shard.md) |
| [1202](1202-idle-holders-take-over.md) | A repairer that worked only on other blobs delayed a blob by 2 hours | Holds |
| [1203](1203-blocked-rebuilds.md) | A member that blocked repairs got a correct node declared lost | Revised by [2440](2440-a-failed-challenge-moves-a-shard.md) |
| [1204](1204-two-faults-that-no-check-excludes.md) | Two faults that no check excludes | Holds |
| [1222](1222-trainers-approve-their-own-composition.md) | Validators alone chose the trainers that approve a new reader | Holds |
| [1221](1221-unwritten-access-lines.md) | A lost log or a kill lost lines of the access log | Holds |
| [1260](1260-credit-for-repair.md) | Repair under endless rounds, and restorations in small ones | Holds |
| [1261](1261-early-loss-of-a-vote-log.md) | The generated seeds rarely lost a vote log before the first commit | Holds |
| [1262](1262-copies-in-global-variables.md) | An optimizer's weights in a global variable, and an unchecked Flower client | Superseded by [2150](2150-one-rule-for-optimizers.md) |
| [1263](1263-key-of-a-restored-model.md) | A later participant waited for the key of a restored model | Holds |
| [1264](1264-verdicts-on-weaker-tests-and-refusals.md) | Three tests that stay weaker, and five refusals that stay open | Holds |
| [1240](1240-lost-write-while-a-validator-runs.md) | A running validator did not notice a lost write | Holds |
| [1241](1241-own-exit.md) | The last approval of a member's own exit failed although it executed | Holds |
| [1242](1242-retired-nodes-after-a-restart.md) | A retired node needed one connection for each page of blobs | Holds |
| [1243](1243-revoked-updates-and-idle-rounds.md) | A revoked update ended a round without a model | Holds |
| [1244](1244-node-records-in-the-simulator.md) | Two ledger rules and a pause had no test | Holds |
| [1245](1245-three-reports-without-a-row.md) | One open bug without a row, and two reports of correct behavior | Holds |
| [1246](1246-second-reading-of-the-impossibility-arguments.md) | A second reading of three arguments that no fix exists | Holds |
| [1300](1300-one-validators-refusal-of-its-log.md) | One validator's refusal passed as the ledger's | Holds |
| [1205](1205-forced-moves-regain-their-limit.md) | A shard at the limit of forced moves never moved again | Holds |
| [1301](1301-a-reinstated-auditor-read-a-withheld-task.md) | A reinstated auditor read a withheld task | Holds |
| [1302](1302-a-watch-in-a-read-only-home.md) | A watch in a read-only home stopped auditing | Holds |
| [1303](1303-a-lock-file-of-root.md) | A lock file of root refused the home's owner | Holds |
| [1223](1223-compared-requests.md) | Two copies of a home saved near copies in two tasks | Holds |
| [1224](1224-a-former-reader-still-repairs.md) | A former reader still repairs | Holds |
| [1280](1280-submit-without-memory.md) | `submit` without memory exited with the status of corrupt data | Holds |
| [1281](1281-oversized-layout-of-a-task.md) | A task's oversized layout was allocated before its refusal | Holds |
| [1304](1304-a-reservation-during-a-key-rotation.md) | A submission was refused during its member's key rotation | Holds |
| [1282](1282-earlier-reproductions-repeated.md) | The earlier reproductions, repeated | Holds |
| [1320](1320-copies-of-the-weights-in-wrappers.md) | Copies of the weights in optimizer wrappers | Superseded by [2150](2150-one-rule-for-optimizers.md) |
| [1321](1321-state-that-a-constructor-creates.md) | State that a constructor creates | Holds |
| [1322](1322-a-plan-in-the-scripts-arguments.md) | A plan stayed in the script's arguments | Holds |
| [1323](1323-the-radius-of-a-near-copy-with-momentum.md) | The radius of a near copy with momentum | Superseded by [2070](2070-one-outbox-file.md) |
| [1324](1324-refusals-that-ended-a-script.md) | Two refusals that ended a script | Holds |
| [1325](1325-a-checksum-for-pending-updates.md) | A checksum for pending updates | Holds |
| [1340](1340-slow-links-and-model-pulls.md) | On slow aggregator links, a decided round never ended | Holds |
| [1341](1341-resets-and-model-pulls.md) | Connection resets kept a decided round from ending | Holds |
| [1342](1342-full-node-counted-as-room.md) | A full or read-only node counted as room for a blob | Holds |
| [1305](1305-an-upload-rejected-restarted-nodes.md) | An upload rejected every node that restarted during it | Holds |
| [1306](1306-a-failed-commit-looked-like-damage.md) | A failed commit looked like a damaged database | Holds |
| [1307](1307-a-fault-that-hit-the-cache.md) | A test's fault hit the cache instead of the shard | Holds |
| [1360](1360-large-replies-on-a-slow-link.md) | An emptied storage node never caught up on a slow link | Holds |
| [1361](1361-aggregators-and-spare-copies.md) | Aggregators did not read spare copies | Holds |
| [1362](1362-erasure-after-a-restored-trash.md) | An interrupted upload escaped an erasure after its return from the trash | Holds |
| [1363](1363-lost-acknowledged-config.md) | Nothing could be acknowledged after the loss of the acknowledged config | Holds |
| [1364](1364-removal-without-a-quorum.md) | A removed home timed out instead of being refused | Holds |
| [1380](1380-second-reading-after-1070.md) | A second reading of the tests after 1070 | Holds |
| [1381](1381-request-counts-that-followed-time.md) | The bound on validator requests depended on a round's duration | Holds |
| [1410](1410-validators-replaced-a-trainers-keys.md) | Validators alone replaced a trainer's other keys | Holds |
| [1411](1411-new-voters-ended-an-auditors-approval.md) | New voters ended the approval of an auditor of version 2 | Holds |
| [1400](1400-a-lost-region-stayed-unrepaired.md) | A lost region stayed unrepaired in a small store | Holds |
| [1401](1401-many-tasks-with-one-parent.md) | Tasks with one parent finished no round | Holds |
| [1412](1412-a-refused-near-copy-kept-its-reservation.md) | A refused near copy kept its reservation | Superseded by [2070](2070-one-outbox-file.md) |
| [1413](1413-participants-of-a-small-task-block-a-suspension.md) | The participants of a small task can block a suspension | Holds |
| [1420](1420-flattened-copies-and-master-weights.md) | Flattened copies, master weights, and copies under other keys | Holds |
| [1421](1421-optimizers-that-flower-crashed-or-slowed.md) | Optimizers that the Flower integration crashed or slowed | Superseded by [2150](2150-one-rule-for-optimizers.md) |
| [1422](1422-a-trainer-that-assigns-its-arguments.md) | A Trainer that assigns its arguments again | Holds |
| [1424](1424-an-unchecked-client-after-a-missed-round.md) | An unchecked Flower client after a missed round | Superseded by [2150](2150-one-rule-for-optimizers.md) |
| [1440](1440-spare-nodes-and-slow-links.md) | On slow aggregator links, every spare node pulled a shard | Holds |
| [1441](1441-a-liar-certified-the-right-model.md) | A test's liar certified the right model too early | Holds |
| [1450](1450-second-reading-after-1380.md) | A second reading of the tests after 1380 | Holds |
| [1423](1423-a-near-copy-under-another-momentum.md) | A near copy under another momentum | Superseded by [2070](2070-one-outbox-file.md) |
| [1425](1425-a-test-that-also-lost-the-parent.md) | A test that also lost the parent | Holds |
| [1470](1470-keys-of-a-future-reader.md) | The validators replaced the keys of a future reader | Holds |
| [1471](1471-lost-admin-key-in-a-task-of-two.md) | The runbook for a lost admin key needed that key in a task of two | Holds |
| [1480](1480-the-second-flower-call-got-the-full-time.md) | The second Flower call got the full time | Superseded by [2150](2150-one-rule-for-optimizers.md) |
| [1481](1481-two-near-copies-refused-each-other.md) | Two near copies refused each other at every retry | Superseded by [2070](2070-one-outbox-file.md) |
| [1460](1460-an-unreachable-node-exhausted-its-budget.md) | An unreachable node exhausted its budget of state changes | Holds |
| [1308](1308-tests-that-exceeded-the-task-limit.md) | A module's tests exceeded the limit of 16 tasks | Holds |
| [1309](1309-checks-after-the-third-fixes.md) | Checks after the fixes of entries 1200 to 1481 | Holds |
| [1520](1520-withheld-model-from-relays.md) | A reinstated auditor read a withheld task's last model | Holds |
| [1561](1561-erasure-deleted-shards-of-lost-blocks.md) | An erasure deleted the shards of another update, whose block a recovery had lost | Holds |
| [1562](1562-near-copy-without-the-previous-model.md) | Repeated training passed if the model of its momentum term was unreadable | Superseded by [2070](2070-one-outbox-file.md) |
| [1563](1563-pending-updates-of-release-0-2.md) | A damaged pending update of release 0.2 was certified | Holds |
| [1564](1564-third-copy-replaces-a-registration.md) | A third copy of a home hides a registered upload | Superseded by [2070](2070-one-outbox-file.md) |
| [1540](1540-flower-training-without-a-torch-optimizer.md) | Flower training without a torch optimizer | Superseded by [2150](2150-one-rule-for-optimizers.md) |
| [1541](1541-master-weights-and-a-rescaled-result.md) | Master weights and a rescaled result | Holds |
| [1542](1542-objects-that-gc-freeze-hid.md) | Objects that gc.freeze hid | Superseded by [2150](2150-one-rule-for-optimizers.md) |
| [1543](1543-no-time-for-a-second-flower-call.md) | No time for a second Flower call | Superseded by [2150](2150-one-rule-for-optimizers.md) |
| [1544](1544-a-compiled-model-with-add-callback.md) | A compiled model with add_callback | Holds |
| [1545](1545-masks-and-counters-of-a-constructor.md) | Masks and counters of a constructor | Holds |
| [1565](1565-partial-row-refused-a-committed-block.md) | One member's valid block stopped every storage node | Holds |
| [1600](1600-where-a-round-spends-its-time.md) | Where a round spends its time | Holds |
| [1521](1521-new-readers-with-replaced-keys.md) | Participants approved a reader by name after the validators had replaced its keys | Holds |
| [1522](1522-removed-home-without-known-validators.md) | A removed home that knows at most f validators times out | Holds |
| [1523](1523-suspension-in-a-task-of-three-again.md) | A second design for a suspension in a task of three | Holds |
| [1566](1566-rounded-parent-in-a-float32-task.md) | A float32 task saved an untrained adapter in 16 bits | Holds |
| [1567](1567-parent-table-from-the-previous-round.md) | A round stalled without the parent's holders, although the aggregators had the parent | Holds |
| [1500](1500-no-capacity-before-a-reinstatement.md) | `submit` failed with `no_capacity` while a reinstatement was pending | Holds |
| [1501](1501-hedge-intervals-of-each-caller.md) | No test bounded the hedge interval that a caller passes | Holds |
| [1502](1502-an-uploads-timeout-named-the-ledger.md) | The timeout of an upload named the ledger | Holds |
| [1503](1503-a-cancelled-rebuild-counts-as-failed.md) | A cancelled rebuild counts as the repairer's failure | Revised by [2440](2440-a-failed-challenge-moves-a-shard.md) |
| [1504](1504-a-lagging-node-counted-as-room.md) | A node that could not follow the ledger counted as room for a blob | Holds |
| [1505](1505-a-reinstatement-kept-the-outages-timer.md) | A node's return between two probes did not end its outage | Holds |
| [1630](1630-a-refused-adapter-was-certified-later.md) | A refused adapter was certified by a later submission | Holds |
| [1631](1631-loss-votes-do-not-expire.md) | Loss votes from separate outages add up | Holds |
| [1632](1632-close-votes-outlast-a-pause.md) | Close votes outlast a pause | Holds |
| [1633](1633-evidence-under-a-21st-key.md) | Requests under a round's 21st submit key can escape evidence | Holds |
| [1546](1546-a-resume-that-restored-no-adapter.md) | A resume that restored no adapter | Holds |
| [1547](1547-a-teacher-that-ran-first.md) | A teacher that ran first | Revised by [2150](2150-one-rule-for-optimizers.md) |
| [1548](1548-callbacks-within-a-step.md) | Callbacks within a step | Holds |
| [1549](1549-a-preempted-trainer.md) | A preempted Trainer | Holds |
| [1550](1550-a-second-flower-call-without-a-step.md) | A second Flower call without a step | Superseded by [2150](2150-one-rule-for-optimizers.md) |
| [1551](1551-a-base-weight-that-was-unfrozen-later.md) | A base weight that was unfrozen later | Holds |
| [1560](1560-other-servers-prove-a-later-epoch.md) | A restored quorum saved an update, although reachable servers knew a later epoch | Holds |
| [1610](1610-shards-of-lost-moves-stayed-in-the-trash.md) | Blobs were unreadable after a recovery had lost their shards' moves | Holds |
| [1611](1611-erasures-that-release-0-2-recorded.md) | A node did not report the uploads that an erasure of release 0.2 had left | Holds |
| [1612](1612-restore-overwrote-newer-keys.md) | The restore commands overwrote newer keys | Holds |
| [1613](1613-no-alert-for-an-approved-auditor.md) | An auditor's approval for a finished task raised no `new_reader` | Holds |
| [1614](1614-key-confirmation-during-a-rotation.md) | `keys sync --watch` exited if its confirmation raced a rotation | Holds |
| [1615](1615-keys-of-an-approved-participant.md) | The validators replaced the keys of an approved future participant | Holds |
| [1616](1616-annulled-mark-in-a-partial-row.md) | After an annulment, two revocations made audits call a correct block invalid | Holds |
| [1617](1617-keys-that-only-the-validators-saw.md) | The participants approve by name a member whose keys only the validators saw | Holds |
| [1580](1580-a-test-that-never-asked-the-holders.md) | A test that never asked the holders | Holds |
| [1581](1581-a-block-that-outlasted-every-view.md) | A block that outlasted every view | Holds |
| [1601](1601-a-corrupt-file-from-the-trash.md) | A corrupt file from the trash counted as intact | Holds |
| [1602](1602-a-restore-kept-older-keys.md) | A restore kept keys that were older than the backup | Holds |
| [1603](1603-audit-watch-and-a-key-rotation.md) | `audit watch` exited during a rotation of its key | Holds |
| [1670](1670-oversized-epoch-proofs.md) | Oversized epoch proofs delayed every submission | Holds |
| [1671](1671-epoch-queries-took-the-tunnels.md) | The queries for a later epoch took the connections that a submission needs | Holds |
| [1650](1650-a-second-flower-call-that-ran-no-model.md) | A second Flower call that ran no model | Superseded by [2150](2150-one-rule-for-optimizers.md) |
| [1651](1651-a-preempted-layer-wise-optimizer.md) | A preempted layer-wise optimizer | Superseded by [2150](2150-one-rule-for-optimizers.md) |
| [1652](1652-parent-table-in-disjoint-committees.md) | The parent's hash table in disjoint committees | Holds |
| [1653](1653-floating-point-errors-in-the-rounding-checks.md) | Floating-point errors in the rounding checks | Holds |
| [1654](1654-a-16-bit-update-waits-for-its-parent.md) | A 16-bit update waits for its parent | Holds |
| [1604](1604-a-waiting-submission-ignored-new-room.md) | A submission that waited for a reinstatement ignored other room | Holds |
| [1605](1605-a-key-that-became-text.md) | A history key whose type became TEXT hid rows | Holds |
| [1672](1672-a-server-that-remembers-an-abandoned-epoch.md) | A server that remembers an abandoned epoch blocks submissions | Holds |
| [1685](1685-many-tasks-on-one-parent-stall.md) | Many tasks on one parent stall in round 1 | Superseded by [2070](2070-one-outbox-file.md) |
| [1680](1680-refusals-of-an-outdated-move.md) | Refusals of an outdated move gave a former reader shards | Holds |
| [1681](1681-a-free-slot-of-the-repairers-member.md) | A free slot of the repairer's member does not precede a former reader | Holds |
| [1606](1606-a-restore-replaced-linked-keys.md) | A restore replaced links to newer keys | Holds |
| [1607](1607-restored-shards-were-not-verified.md) | Restored shards were no sources for their own repair | Holds |
| [1608](1608-a-preemption-hid-an-overwrite.md) | A preemption hid a callback's overwrite of the adapter | Holds |
| [1609](1609-a-revocation-after-a-round-without-a-close.md) | A revocation after a round without a close counts as one before the close | Revised by [2011](2011-votes-that-outlived-their-cause.md) (fixed) |
| [1690](1690-checks-of-the-last-fixes.md) | Checks after the fixes of entries 1500 to 1685 | Holds |
