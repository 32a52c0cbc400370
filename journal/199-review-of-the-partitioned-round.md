# 199. Review of the partitioned round

A model that had not written the partitioned round read it against the design, and asked of each message and record what the
tolerated liars can do. It found no way to get wrong bytes returned, a wrong model certified or a correct party accused. All tests
below run in one process, and failed before their fix. No fix was timed.

## Fixed

| Liars | Fault | Before the fix | Fix |
| --- | --- | --- | --- |
| One storage member | It replays its shard permits of earlier rounds, and uses up every signer's limit. No holder can pull, so the round halts. | `test_replayed_permits_of_earlier_rounds_block_no_holder`: the holder was refused | The limit is for each signer and round |
| Two aggregators | They report measurements only to standbys, and restart the stall timer with false disputes or retracted reports | `test_round_ends_although_false_reports_keep_starting_reads`: no manifest in 180 simulated seconds | The timeout runs for each partition from its first agreement, and never restarts |
| One trainer | It announces an update with holders of its choice. Slow transfers raise the typical duration, and stalled ones then fill the window. | `test_stalled_transfers_hold_up_no_job_with_a_higher_priority`: no read of a certified update started | Lower priorities do not count towards the minimum of 6 transfers |
| One validator | It names its own node as every holder of a blob. Each read then waits for the transfer timeout of at least 20 s. | `test_validator_replaces_only_holders_that_are_not_active`: holders (0, 0, 0) | The hint replaces only certified holders that are not active |
| One aggregator | A correct request joins its pull, and fails on its upload limit | `test_upload_limit_of_one_aggregator_fails_no_request_of_another` | Only an admitted pull is shared |
| A former trainer | It has the round's `models` key, and reads all slices with its storage key, or with a request that was already waiting | `test_former_trainer_relays_only_models_whose_key_it_lacks`, `test_waiting_request_of_a_former_reader_gets_no_slice` | It may not relay in that round, and the check is repeated after the wait |
| One reader or holder | Unread replies, and requests that wait for a reply slot, keep the models of ended rounds in memory | `test_server_releases_a_body_that_the_client_does_not_read`, `test_holder_that_takes_no_reply_keeps_no_earlier_model_in_memory`: 4 models instead of 2 | `reply_timeout`; a waiting request references no chunk |

Rejected fixes:

- Not counting probes as work leaves the retractions, which start and cancel ordinary reads. The chosen timeout has a cost: a standby
  resumes its reads, at the lowest priority, in a healthy round that outlasts it.
- A whole window for each priority would multiply the queue in front of the ledger's messages.
- Asking f + 1 validators for the holders needs a read barrier, so a read of a repaired blob would need a quorum.

## Left

- **A rollback after a decision.** The ledger accepted a decision of 7 updates, a rollback to its parent, 6 of the same updates and
  their model. The two models' difference reveals the seventh update. Refusing a repeated fingerprint would not prevent that, because
  training again from the same parent gives nearly the same update, and it would lock out a deterministic trainer. A rollback needs
  the governance threshold, and docs/promises.md states the consequence.
- **A sender can delay the read of its own update** by up to the transfer timeout, with transfers that it stalls before the
  certification. Not tested. Cancelling those transfers would repeat the download of every sender that replaces a holder.
- **Servers do not share their bandwidth fairly.** A member can repeat reads, and an aggregator can repeat forwarded reads. Not tested.
- **An aggregator that answers probes is never replaced,** even if it attests nothing. It counts among the 2 that may fail.

## Wrong guess

Two lying aggregators that answer just before they would be late seemed able to double a holder's typical duration again and again.
In 40 simulated pulls of 5 partitions, a pull took at most 0.4 s instead of 0.1 s: they serve fewer than half of the transfers, so the
median stays. A relay, which reads fewer partitions, was not simulated.
