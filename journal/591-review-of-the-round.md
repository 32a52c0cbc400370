# 591. A review of the round's new rules

A reader that had not written [531](531-end-to-end-ping.md) or [540](540-timeout-for-exclusions.md) to [543](543-holders-of-a-model.md) checked their code against two lying
aggregators, a lying sender with its holders, restarts and an upgrade within a round. Its findings on storage are in [520](520-nodes-return-by-themselves.md) and
[521](521-forgeable-evidence.md).

## One unsigned record raised an exception in the ledger's rules

Since [513](513-three-gaps-around-tasks.md), a paused task may have too few aggregators, and so also none. The model record's rule planned the partitions before any check, and an
empty ring raised `ValueError`, which a validator's pool does not catch. A test reached that state with one proposal.

Reordering that rule would have fixed one caller. `plan_partitions` now refuses such a task for all of them.

## Suspicions that reading refuted

| Suspicion | Why it fails |
| --- | --- |
| A sender pads a stripe so that its second encryption differs, and no peer can verify it | Decryption requires zero padding |
| An announced and a certified statement share stored slices, so a retained stripe reuses a nonce with other plaintext | They share slices only if they have one fingerprint, and each slice is checked against it |
| Retained stripes reach more readers than the holders serve | Both require an aggregator of the task, and a blob of its current round or the parent |
| Correct aggregators never approve the same substitutes | Approvals only grow, so the one with the fewest can always publish |
| In a silent outage, few reads run at once, so some time out twice before a third have failed | Reads that have never run precede every retry |

## Costs that remain, by calculation

A lying aggregator may read each retained input four times a minute from each peer, which is 9.6 GB with 40 updates of 60 MB. Forwarded reads had a higher limit.

A member that changes its nodes' states can change the count of substitutes, and so void a model record that is under way. Each attempt costs it config changes from its budget.
