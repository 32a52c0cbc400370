# 2222. A third test of the masks' privacy

A model that wrote none of the code tested running clusters with each tolerated coalition's keys, disks and messages, for an hour. It reproduced 15 finds. Its 72 random rounds with
faulty inspectors, rollbacks and rotations gave no wrong model, and neither did 13 liars with 2 aggregators and an inspector among 40 members. It captured no packets.

| Find | Cause | Result |
| --- | --- | --- |
| After a recovery, one member read a lost round's update exactly. | A round could reopen with a lost round's context, and so with its pair seeds. Their release for an absent trainer completed the self seed in the lost model record. | The context covers the opening height and a digest of all `log_loss` nonces. A count would repeat in a second recovery from one backup. The client's separate identity of a round is gone. |
| An inspector's key rotation blocked the slower of two tasks for good. | A round pinned the key, but a server has one. | It serves under its current key, and signs approvals with the pinned one. My first fix let the ledger accept either key, so two rotations voided an approval in flight. |
| After `validator recover --absent`, the round stayed open, and an inspector that had missed its lost decision released a second sum. | Absent validators commit no `log_loss`, and up to f such records may be lies. | An inspector that has released approves nothing more in that round, and the runbook ends it. A liar can still replay lost records whose seeds that third inspector has. That needs lost blocks, so it is beyond the tolerances. |
| One inspector solved an update that changed 200 values. | The minimum counted the model's values, not the changed ones. | The client refuses fewer than 1,024 changes. Noise in the projection would have to be as large as the update, and would loosen the bound. Weight decay defeats the count. A limit on concentration would also refuse correct updates with outliers, so the manual states that case. |
| One member recovered 85 to 95% of two `bfloat16` updates from a model. | The sum has about 15 bits a value, and each change about 4. Different weights keep them apart. | **Not fixed.** See below. |
| Three liars in one committee certified a parent that isolates one site's update. | That is beyond the 2 tolerated aggregators. | Promise 10 now states that assumption. Refusing a disputed parent would let one lying replayer stop all training. |
| A task created from an exported model accepted the same checkpoints again, and one liar set all running variances to 0. | Tensor scales changed the payload, and multiplied the bound. | See [2421](2421-scales-and-floors-of-running-statistics.md). |
| The same change, applied once to a `float32` parent and once to its `bfloat16` export, entered two sums. | The adapters differ by the rounding. | Stated. Refusing equal changes from any parent would refuse steady training. |
| The ledger's `adapter_fingerprint` confirms an exact guess. | It is an unkeyed hash. | Stated. A key would have to outlive rotations and restored homes, or the ledger's rules against a second sum would miss a repeat. |

## 16-bit updates

The leak is in the exact mean, so plaintext FedAvg and any secure sum have it. The only remedy that I found is noise of about one unit of the dtype in
each changed value. With changes of 2e-4 and values near 0.01, that would move every 16-bit task's model by about 9% of its change, by my estimate. It cannot be limited to
unequal weights, because one clipped update among equal ones leaves the grid too. And where most values do not change, a sum would still show which member changed one.
So I did not build it. It is a known issue, whose remedy is `float32`.
