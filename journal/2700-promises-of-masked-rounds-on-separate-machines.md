# 2700. The promises of masked rounds on separate machines

## The question

Do the promises hold for 40 masked members with 60 MB updates and the default settings, when whole machines are killed, paused, cut
off, emptied and lose power, some trainers use gateways, and some nodes use an archive? One machine has neither the links nor the
disk for that, and cannot cut one member's power and network together.

A model that wrote none of the product listed the promises, ran the faults and checked the record.

## The runs

| Commit | Seeds | Calls | Updates | Models | Result |
| --- | --- | --- | --- | --- | --- |
| fb600535 | 27001, 27002 | 11,916 | 979 | 25, and model 0 | **No check failed.** It was run once, and has two [lesser findings](#findings). |
| 86914b13 | 27003, 27004 | 11,676 | 1,138 | 29, and model 0 | **No check failed.** It was run once, [after the last fix](#the-second-run). |

The counts below are the first run's. Each had 44 machines: 40 members with 4 cores in 6 regions, 3 inspectors, and an auditor with `audit watch`.
Links had 1 Gbit/s and round trips of 30 ms. Each member ran `serve all`, and had a weight from 3,000 to 9,000. Six trainers used two gateways
in other regions. Eight members each had their own MinIO server, with `--archive-after 30s`.

The traffic is that of `python -m tests.history load`, with timeouts of 60 s. **Only rounds 1 to 8 had the default deadline of 600 s.** It makes a round wait for every
member, so no member misses one, and those rounds left out the load's replays and simultaneous conflicts. A proposal then set the deadline to 25 s and the grace to 2 s.
Every other setting of the consortium kept its default.

| Rounds | Faults, in order. A power loss drops the unsynced writes of the servers and the home, but not those of MinIO. |
| --- | --- |
| 1 to 8 | A member loses power. One is paused for 15 s. A region is killed for 12 s, and one is cut off for 20 s. Two members are emptied, one of them with an archive. All 44 machines lose power. A split of 21 against 19 lasts 42 s. An inspector is emptied. |
| 9 to 25 | Two members of one region lose their servers for good, and declare their 8 nodes lost. A member loses power, and then a region for 55 s. All archives are down for 75 s; meanwhile a region is paused for 22 s, and one cannot send for 25 s. An inspector is emptied. All machines lose power. Two inspectors are cut off for 45 s. A split of 26 against 12 validators lasts 40 s. A member is killed. |
| The final reads | Six members of a third region are stopped, and all 379 objects in the bucket of the seventh are corrupted. |

## What the history checker lacked

Its `read-back` and `check` need every payload on one machine, which is 120 GB here, and its tolerance for a model assumes a 16-bit delta, while this model
has 8 bits by default. It knows no gateway or archive. So scripts outside the repository replaced its two checks of tensors, and added others.
Each round went to one member's machine, which generated the plaintexts again and matched them to the fingerprints that their senders had recorded.
It then applied [the specification](../docs/masking.md), with `tests/support/independent_masking.py`. The product supplied only the records and the bytes.

## The promises

Numbers are those of [the manual](../docs/promises.md), whose first five are the consortium's requirements.

| Promise | Check | Counts |
| --- | --- | --- |
| 1. A saved update is never lost | Each `saved` and revocation is on the final ledger at its index. Each blob is read back without a retry. | 1,159 replies for 979 updates; 1,005 blobs |
| 1. It survives any 4 nodes, or a region | By the names of all files and objects, each round has as many blobs with 14 shards as it certified, at most 1 per member and 4 per region. | 11,153 files, 2,919 objects |
| 2. A read returns the certified bytes, or an error | The checker hashes each result itself. | 2,963 updates, 3,418 models; 4 `unavailable` |
| 3. One update per member and round | No second certificate exists. A signed conflict leaves evidence, and a retry leaves none. | 51 conflicts, 15 records of evidence |
| 4. A model lists exactly its inputs, and none that was revoked | The inputs follow from the order of the ledger, and the bounds and clip factors from the specification. | 31 revocations before a close and 6 after; 2 exclusions as `over_bound` |
| 4. Anyone can recompute it offline | The unmasked sum equals that of the plaintexts within their rounding, and gives the model bit for bit. Each round's bundle also verifies without a network. | 25 models of 14,991,360 values; 26 bundles |
| 5. Without a quorum, nothing is falsely saved | No update that was first sent in a split is saved in it. | 1 and 29 updates in the two splits |
| 5. With two inspectors down, nothing is saved | Likewise | 40 updates |
| 5. A round closes without a member only at its deadline, and rounds resume | The times of the closes; a new round after each phase | 9 rounds lacked 1 to 6 members. Saves resumed within 2.4 s of each split's end. |
| 6. No forged, swapped or replayed update reaches a model | Each certified update is one that its member sent for that round and parent. | 979 updates; 6 refusals as `replay` |
| 7. Losing 8 nodes of a region loses no data | The checks of promise 1, after the repair | 273 files deleted. The next three rounds took 19 to 24 s. |
| 8. Servers and buckets hold no plaintext, and the ledger no tensor | A search for bytes that every update and model contains. It found them in all 40 trainers' own caches, as it should. | 71 GB of disks, 18 GB of buckets, 0.3 GB of logs; at most 14 MB at a validator |
| 9. No answer is stale | Every reply fits one order of the ledger and the calls' times, with 0.1 s of clock skew. Every log is a prefix of the final one. | All calls; 761 logs |
| 10. Members learn only the sum | The signs of a stored update do not correlate with its change. Nor do an input's after every published seed is removed. The ledger has exactly the seeds that do not cancel. `open_update` refuses another member's update. | 979 updates, 2,878 seeds; at most 3.4 standard deviations, against 3,508 for a sum; 25 refusals |
| A trainer with gateways connects to nothing else | Its process's sockets, five times a second. Its calls pass all other checks, although its gateways had faults. | 2 addresses each, against 40 or more; 145 updates |
| Archived shards are read and verified like others, and an outage stops no round | The checks above. At the end, those members had 3 shards on their disks. | 2,919 objects; rounds closed during the outage |
| A call ends by its timeout, with a documented error. No server exits by itself, and the auditor disputes nothing. | The replies and all logs | The longest overrun was 0.24 s. 21 rounds were confirmed. |

The four `unavailable` reads fell into the outage of all eight archives, and ended while a region was also cut off. That exceeds the tolerance, as the
[manual](../docs/archive.md) warns. During that outage, the auditor also marked two rounds `incomplete`. It was still replaying newer rounds at the end, so
it had not returned to them; their bundles verified. After each power loss of all machines, the first read of an update succeeded within 11 s of the restart.

## The checker can fail

Each of 15 edits of this run's record was reported:

| Edit | Reported by |
| --- | --- |
| A saved update's ledger index; a final read removed | `durability` |
| The hash of an update that was read; that of a model | `reads` |
| A reply moved 120 s later | `freshness` |
| An input removed from a manifest | `models` |
| A certified adapter that nobody sent | `authenticity` |
| A split, or an outage of the inspectors, moved over a successful submission | `quorum`; the check of the inspectors |
| One shard removed from the listing; a connection past the gateways; a match in a bucket | Their checks |
| One bit of a model; another member's plaintext; an update without masks | The checks of tensors |

## Findings

Neither breaks a promise. 5f04911a has since fixed the first, and the second is a known issue.

- **After a power loss, a node with an archive reports intact shards as damaged.** The eight members logged `a shard is damaged and will be repaired: ... is missing or truncated`
  267 times, each within seconds of such a restart. No other member did. All 267 were in their buckets at the end. By the code, the file's deletion outlives
  the database's unsynced row, and the inventory of the disk can run before the bucket's listing corrects it. I did not measure whether any was rebuilt needlessly.
- **A power loss can leave an abandoned upload on the disk.** Two nodes kept a 6 MB shard of an update that was never certified, also 7 minutes and another restart later.
  They logged that `another chain may have certified` it, although there was no recovery. By the code, the collector keeps a file whose sender it does not know, and that row is not synced either.

## The second run

Another model, which also wrote none of the product, compared the list above with the manual of 86914b13. The promises were only reworded. It repeated the run with the same
faults, timing and checks, and new seeds. One check was stricter: the history checker's own comparison of a model now handles 8 bits, so it ran too.

| Subject | Counts |
| --- | --- |
| Rounds | 14 had the default deadline, and 15 the short one. The draws emptied a third member, instead of an inspector for the second time. |
| Promises 1, 2 and 7 | 1,306 replies `saved`; 2,837 reads of updates and 2,465 of models; 12,894 files and 3,458 objects. The 8 lost nodes had 456 files, and the corrupted bucket 436 objects. |
| Promises 3, 4 and 6 | 41 conflicts, 9 records of evidence, 41 revocations before a close and 10 after, 2 exclusions as `over_bound`, and 4 refusals as `replay`. All 29 models were recomputed bit for bit, and all 30 bundles verified. |
| Promise 5 | **Each split had only 1 new update,** so this run says less about it than the first. None of the 42 submissions that overlapped a split was saved in it, and saves resumed within 5.1 s. Without two inspectors, none of 40 new updates was saved. |
| Promises 8 and 10 | No plaintext in 81 GB of disks, 21 GB of buckets or the logs. With 3,452 published seeds, no correlation exceeded 3.5 standard deviations. |
| Gateways and timeouts | 167 updates went through gateways, with 2 addresses for each trainer. The longest overrun of a timeout was 0.22 s. |

Two reads of a model timed out, and the auditor marked three rounds `incomplete`, during the outage of all eight archives and two regions' faults. It confirmed
21 rounds and disputed none, and had not reached the others at the end. One of those reads named `no_quorum`, although the same client's other calls had a quorum.
A timeout names the step that it interrupts, which was probably a retry's barrier; I did not confirm that. The checks reported each of the 15 edits again.

No node reported an intact shard as damaged, against 267 such reports in the first run. All 433 reports came from the member with the corrupted bucket. No abandoned upload
was logged. After a power loss, one trainer discarded a damaged file of its outbox, with a warning, and then saved that update.

Before this run, that model also tested the last fixes on local clusters, and found one leak. A `Trainer` that resumed a checkpoint while the previous model was unreadable
certified its single Adam step without noise. 86914b13 fixes that.

## Not checked

This holds for both runs.

- **Liars.** No validator, node, aggregator, inspector, gateway or bucket lied, apart from the corrupted objects. [2662](2662-the-history-checker-with-40-masked-members.md) has lying members, with small updates.
- **Privacy beyond the stored bytes.** A test of correlation finds a missing or published mask, not a weak one. Nothing checked what inspectors learn or release to aggregators,
  colluding members, near copies, noise, a chosen parent, the 30 days of seeds, investigations, the access log, or what a gateway or the network sees.
- **Old or corrupt disks of servers,** full disks, skewed clocks, and a disk that ignores `fsync`. Nothing compared a disk with its acknowledgements after a power loss, so a
  single lost write that a repair restored could pass.
- **Long outages.** The run is shorter than `lost_after_seconds`, so the validators declared no node lost. No round reached the default deadline.
- **Promise 7 at its size.** The repair had under 2 GB, not 8 TB, and no check fails on a slow round. [2660](2660-a-long-repair-beside-rounds.md) times a longer one.
- **Of the archive:** a remote provider, TLS, wrong credentials, a full or lost bucket, versions, erasure, a change of bucket, and its costs. **Of gateways:** proxies, members without
  servers, the rate limit, and the refusal of other keys.
- Plaintext tasks, several tasks, rollbacks, erasure, key rotation, joining and leaving, `validator recover`, restored homes, upgrades, monitoring, and the training integrations.
