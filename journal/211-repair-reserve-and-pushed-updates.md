# 211: The repair reserve of a small store, and pushed updates

## The repair reserve

**Problem.** `test_full_store_refuses_updates_but_finishes_rounds_and_repairs` failed once in a full run: a shard of round 1 was still on the lost node
after 180 s. Alone it passed 4 of 4 runs, but it checked only that one blob. In 3 of 3 runs that counted all blobs, 1 or 2 of the lost node's 19 to 21
shards had not moved after 5 s. The first run's repairers logged `no node took 1 of its shards`.

**Cause.** Updates left a constant 10% of each node for repair, which was sized for 160 nodes. The test has 8 nodes and 6 shards a blob. A node took
updates up to 20 shards and repairs up to 23, so 7 full nodes had 21 slots for 20 shards. Each shard can move only to the 2 nodes that lack its blob, and
the last ones found both full. The order of repair decided only which blobs stayed degraded.

| Guess or option | Result |
| --- | --- |
| Unassigned shards use the reserve | A small part: at most 1 on a node after the repair |
| `max_file_bytes` is too large for the slice format | No. It lowers the limits of updates and repairs equally, so the 3 slots between them remain |
| Repair in a fixed order | Rejected: the test would pass, and other blobs would stay degraded |
| Let repair use the model reserve | Rejected: a round could then not end, and the reserve is 2 shards at any capacity |
| Derive the reserve from the node count | Chosen |

**Rule.** With N nodes and n shards a blob, s = N - n nodes can take a lost shard. Either of two fractions suffices in any order of repair:

- 1 / (s + 1): the reserves of s nodes hold all shards of one node.
- s / N: a node can hold a shard of every blob in the store.

The reserve is the smaller one, and at least 10%. That is 25% in the test, and 10% as before with 9 or more spare nodes. A loss does not lower it.
The bound assumes equal capacities and caps that exclude no spare node. Models stored after a node refuses updates use part of it.

**Checks.** The cluster test now also requires every blob to be repaired, and passed 15 of 15 runs. With the constant 10%,
`test_full_store_has_capacity_for_every_shard_of_a_lost_node` failed for 7, 8, 9 and 12 nodes.

## Senders that push

**Problem.** Aggregators pull each update from its holders, which is a second hop. Commit 1a64f25 builds the alternative, and the next commit reverts it.

| Part | The variant |
| --- | --- |
| Message | `PushChunks` has one data shard of one read window: the same bytes as a pull, with the same check against the table |
| Sender | One job of the upload scheduler, with a lower priority than the shards. It continues after `submit_update` returns |
| Fallback | A machine pulls a window after a wrong chunk, a connection that closes during a push, or 1 s without a push of a certified update |
| Standbys | They pull, but wait while the pushing senders outnumber half of the machines, because the download scheduler does not see pushes |
| Decoding | `MAX_READING_BYTES` does not apply to pushed updates. Otherwise most of a burst would be decoded after its last byte |
| End | Once the round is decided, machines refuse the remaining pushes |

**Order.** It was chosen by calculation; other orders were not timed. With 10+4 shards and 3 active machines, a sender uploads 4.4 times its update instead
of 1.4 times: 2.1 s instead of 0.67 s for 60 MB at 1 Gbit/s. Shards go first, so that the certificate, the close and the standbys' reads overlap the pushes.
Then each partition's first machine precedes the second ones, because one active machine and the standbys make the threshold.

**Check.** `fedvault bench --members 7 --network equal --scale 16 --spread-seconds 8`, one run of each design, before the inbox moved from the round to
the process. Every model was correct, and only one window fell back to the holders after the timeout. The runs had 2 cores of a loaded machine and 3
aggregators, so they show that the variant works and do not decide between the designs.

| Seconds, three rounds | Pull | Push |
| --- | --- | --- |
| Burst round | 5.35, 5.28, 5.27 | 5.43, 5.10, 5.45 |
| Close-to-model, burst | 2.94, 2.97, 2.90 | 2.63, 2.36, 2.44 |
| Close-to-model, uneven arrivals | 1.38, 1.55, 1.41 | 2.33, 1.92, 1.77 |

**Costs besides time.**

- An update that every holder discarded becomes an input, which no audit can read. `test_unreadable_input_is_excluded_by_a_ledger_record` failed until
  its senders omitted their pushes.
- A one-shot `fedvault submit` exits before its pushes end.
- A sender that completes one push a second postpones the fallback, and several such senders also postpone the standbys. This was not tested.
