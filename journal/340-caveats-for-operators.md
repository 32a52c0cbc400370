# Warnings and caveats for operators and auditors

The question of [92](92-caveats.md), asked again of the servers, founding, governance, audits, the monitor and their pages: does it cover for a
wrong result, a loss or a leak under default settings? The verdicts come from reading, except where a test is named.

## It did

| Caveat | What it covered | Fix |
| --- | --- | --- |
| "Do not run `found install` again" | A validator that could contradict its votes | [341](341-second-empty-vote-log.md) |
| "Disable or encrypt swap" | Updates on an aggregator's or auditor's disk. Outside systemd, also in core dumps, which no page mentioned. | [342](342-swap-and-core-dumps.md) |
| "`audit impact` cannot see where another task's model 0 came from" | An incomplete answer after a poisoning or an erasure. The sentence was also false: the task's definition has the model's fingerprint. | `derived_tasks`, followed recursively |
| "Only a reader can follow it across the upgrade" | The refusal was suppressed, so the answer looked complete | `unchecked_tasks`. For a version 1 source, the command hashes the task's model 0 in the old way. Hashing every source in the new way could read a year of models. |
| An *unknown* condition | A guessed cause. An unreadable `acknowledged.json` and a timeout had the same text, and a failed count was "not counted yet". | The observation keeps each error. The status page's history sections still say only that they are unknown. |
| "Store the archive encrypted" | The documented `tar` wrote every private key to a file of mode 0644 | The command sets `umask 077` |

## It still does

A new aggregator that ends a stalled round can decrypt parts of earlier updates: [343](343-key-of-a-stalled-round.md).

## Inherent

| Caveat | Why |
| --- | --- |
| A disputed model is read with a warning | With at most 2 lying aggregators, a certified model is right. A trainer cannot check a dispute without the updates, so a refusal lets one auditor halt training. Requiring two auditors does nothing with one, and makes two a veto. The dispute is an error in every monitor, and `--require-audit` refuses to tag the model. |
| `failed a parity check` without a declared loss | If one other member holds `parity_shards` shards of every blob, it is in every group of k + 1, and can produce the same failures for a correct node ([165](165-parity-checks.md)). Acting would let it evict that node, and telling the two apart needs ciphertext. The liar is a tolerated holder, and reads verify each chunk. With the defaults this needs, for example, only 3 of 4 members' nodes to be active. |
| Holders of `parity_shards` shards can get a correct node declared lost; a liar can rebuild its shard for each challenge | The same distance of the code. The first moves shards and loses none, and the second is a tolerated holder. |
| Readers see plaintext, former readers keep their keys, bundles hold updates, models reveal inputs | They follow from recomputing models without secure aggregation. Settings that expose one update are refused. |
| What a verification does not show; `impact` cannot see what a member really trained from, or a model 0 that was edited | The information is in no record |
| Erasure misses liars, backups and bundles | Nobody can delete another's copy |
| A lying server omits reads from its log, or hides its faults; `storage status` has no proof | Each is a claim about itself, on which no read, repair or deletion depends |
| Evidence needs the current key; a reservation is in memory; an old vote log counts as a fault | No second update is certified within the f faults |
| A poisoned update is certified; validators can change who approves | Clipping bounds the first, and the second needs the governance threshold |

## It does not

| Warning or caveat | Why |
| --- | --- |
| "Beyond that" in the promises; `validator recover --absent`; a model's holders chosen by a liar | Outside the stated tolerance, or an explicit option |
| `cannot write owner`, `cannot identify the owner yet` | The contents are checked again, and another's directory is refused |
| `lacks public_key`, `the validators refuse this aggregator`, `no storage node with this name yet`, `cannot read the ledger yet`, `looking for a newer address` | The server counts as down, and retries |
| `failed a probe`, `declaring lost`, `a shard is damaged`, `cannot repair yet`, `will be retried` | Steps of a repair that continues, and that `blobs_degraded` shows |
| `keeping FILE`, twice; `discarding` a log or database | Nothing is deleted that the ledger cannot restore, and the validator recovers before it votes |
| `is absent`, `attested a wrong outcome`, `cannot read` an update | Tolerated faults. An excluded update stays saved, and the manifest names it. |
| `cannot maintain the group keys` | A round that awaits keys takes no update |
| Proxy, loopback name, `cannot accept a connection`, a failed request to the monitor | Availability only. A proxy is never bypassed. |
| `doctor`: BBR, open files, ISA-L, free disk, disabled submit key | Speed or availability |
| `doctor`: `privacy`, `redundancy`, `history` | Accepted by a proposal, inherited from 0.1, or the result of lost nodes. The last auditor with all keys cannot be removed. |
| The monitor's warnings and notices | Reduced margins, or changes to review |
| `--at` before the first close | Model 0 is the only candidate, and has no time |
| A server serves while its access log fails | Only authorized readers are served |
| The status page has no login | It listens on loopback, and shows no tensor |
| Keys are files | Mode 0600, which `doctor` checks |
| A round that cannot end; a lost adapter; the upgrade's ended round; the delays and budgets of `limits.md` | Promise 5. Saved updates stay saved. |
| The changelog's breaking changes for operators and auditors | Each is a refusal, a renamed value or a cost in time |
