# A burst of updates in one block

## Problem

A round of 8 kB updates at 40 members took 0.504 s against a target of 0.5 s, and the same ledger work was 0.35 s of a
60 MB burst. Entry 06 blamed the sequence: the leader checks 600 signatures, and then everyone else does.

A trace of every `handle_events` call, `fsync` and follower fetch in all 200 processes showed something else. The round
used 11.5 CPU s, which is 0.36 s of 32 cores, so it was bound by CPU time and not by any sequence.

| Work in one round | CPU s |
| --- | --- |
| Validators: 600 signatures each, at 118 µs with all cores busy | 2.8 |
| Validators: 5 or 6 blocks, such as 1, 10, 24 and 5 updates, the close and the model | 0.7 each |
| Storage nodes: one fetch each, with 27 signatures | 1.0 |
| Storage nodes: 574 uploads and 1,600 reads; members; aggregators | 2.4; 1.0; 0.6 |

## Each change by itself

The host's speed drifted by 30% within minutes, more than any gain. Five clusters timed one after the other gave 546,
576, 560, 529 and 461 ms, and the members' CPU time, which no variant touched, fell with the last. From then on four
clusters ran side by side and took turns, three timed rounds at a time. Only figures in one column compare. Medians in ms;
A had 10 rounds of each variant, B 9 and C 15.

| Variant, each including the chosen ones above it | A, in sequence | B | C | Blocks | Validators' CPU s |
| --- | --- | --- | --- | --- | --- |
| Before | 546 | 518 | 639 | 5.6 | 6.9, 7.1, 7.8 |
| **Updates go to all validators at once** | 576 | | | 6.8 | 8.4 |
| With that, a submission overtakes the signature checks of a batch (4cf8ebf, reverted) | 560 | | | 5.5 | 7.4 |
| With both, a close vote as soon as every update is pending | 529 | | | 4.8 | 7.4 |
| **The leader collects a burst, and the close joins its block** | | 462 | 576 | 2.7, 3.1 | 6.1, 6.8 |
| The same with 4cf8ebf | | 479 | | 3.4 | 6.5 |
| **A round's first update counts as a burst** | | | 533 | 2.2 | 6.1 |
| Upper bound for answering before the database's `fsync`: no `fsync` at all | | | 517 | 2.0 | 6.1 |

**Sending updates to all lost by itself**, where entry 06 had estimated a gain of 70 ms. A leader that does not have to
wait for a backlog proposes sooner, so there were more blocks. It is kept because it makes waiting free: while the leader
collects, everybody checks, and the proposal then needs 8 ms of work per validator. It adds 1,560 messages to a round and
no message delay.

**Collecting** needs a sign that more is coming, or every update would pay for it. Three pending updates are one. The
first version still spent a block on the one or two that came first, and its commit woke the 160 storage nodes' long polls
in the middle of the signature checks. So a round's first update waits too. With uneven arrivals that is 50 ms for one
member in 40. The wait is 2 ms per validator, so a consortium of 4 pays 8 ms. A last update that arrives alone never waits,
which leaves close-to-model time as it was. Followers apply the same rule to their view timers.

**The close in the same block.** The ledger accepts a complete close only where every member has a certificate, so a
validator may sign it once it holds a valid update from each. The cutoff for revocations moves forward by one block. A
faulty leader could already get these votes early, with a complete proposal that it lets fail.

The second row of column C also has two smaller changes. Validators send stored blocks without decoding them (174
fetches: 0.09 to 0.03 CPU s). They build a block's Merkle tree once, where five aggregators ask for 40 proofs each (281
proofs: 0.04-0.07 to 0.02 CPU s, although the blocks are larger).

## Result

`fedvault bench --rounds 8 --arrivals burst --layout benchmarks/layouts/tiny.json` on machine A: 0.427, 0.374, 0.387, 0.388,
0.411, 0.382, 0.387 and 0.390 s, median **0.388 s**. In column C, when the host was slow, the same code missed the target.

In one traced 60 MB burst, before the rule for the first update, the ledger took 0.24 s from the first record to the last
`saved`. With uneven arrivals the ledger's part of a close-to-model time of 391 ms is the model's block, 37 ms, and the
close commits while the model is computed. Nothing here shortens that.

`python -m benchmarks.consensus --faults`, the validators alone, one run of each; medians in ms:

| | 32 cores, before | After | 2 cores, before | After |
| --- | --- | --- | --- | --- |
| Round | 250 | 195 | 2,635 | 2,906 |
| Round, 13 killed | 254 | 175 | 2,382 | 2,106 |
| Round, 13 paused | 252 | 173 | 2,043 | 1,883 |
| One update | 32 | 30 | 350 | 391 |
| One update, leader killed | 36 | 55 | 473 | 437 |
| One update, leader paused | 735 | 548 | 1,145 | 957 |

A paused leader costs one timeout instead of 1.4, because every validator has the record at once. On 2 cores there is no
gain: a burst outlasts the 250 ms limit, and the extra messages remain. The killed leader's figure rests on 3 samples.

## Not adopted

- **Answering before the database's `fsync`.** A commit is already durable in a quorum's vote logs. Removing the `fsync`
  altogether took 5 ms off close-to-model time (109 to 104 ms in C). That does not pay for a state in which a validator has
  proved a commit that its disk lacks.
- **A faster verifier.** Signatures are 3.5 of the validators' remaining 6.3 CPU s. On one core, PyNaCl took 68 to 76 µs,
  Debian's libsodium 75, `solders` (Rust) 57 and OpenSSL 144. A quarter off is not worth a second opinion on which
  signatures are valid.
- **Letting 2f + 1 validators check each record** would save a third of those checks, about 27 ms on one machine and
  15 ms on separate ones, by calculation. Not built: every validator checks every record.

## Bursts of uploads

The rule above needs three updates within 50 ms. Large updates finish seconds apart, so a burst of 40 x 15 MB on 8 cores had 25 blocks of
updates. A block still in progress also counted as the burst's oldest update, which ended the wait for the next one.

Every validator already knows who is uploading, from the reservations. Once more than half of the trainers are, an update waits for the
others for a quarter of the burst's duration so far, and at most 25 ms for each validator. The wait ends when no upload is left, so the last
update never waits, and spread arrivals never start it. It also ends when the block has 8 updates and as many as are still uploading. So the
last blocks fit the 14 kB that a stock host sends in the first round trip after a pause; an update has 1.3 kB.

`fedvault bench --rounds 3 --arrivals burst --scale 4 --traffic plain` with a profiler, on 8 cores of a machine at a load of 50 to 90. The
first two rows ran one after the other, and the third at a higher load, after other commits. Counts are for one round; seconds are indicative.

| | Blocks of updates | Messages | Passes over the rules | Validators' CPU s | Nodes' CPU s | `saved`: median; maximum |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 25 | 94,500 | 20,700 | 35 | 32 | 5.7; 8.5 |
| Waiting for uploads | 7.3 | 43,900 | 16,000 | 23 | 23 | 3.8; 5.8 |
| And batches of votes and heartbeats | 9.3 | 50,900 | 5,600 | 25 | 27 | 4.7; 7.1 |

On these cores `saved` came sooner, because the blocks had competed with the uploads. Where CPU time is plentiful, the median must rise by up to
a quarter and the maximum stay; that was not measured here.

- **Batches.** The driver no longer runs the replica for a vote that cannot complete a certificate, or for a heartbeat without news. To the
  replica that is only a slower network. The rules' share of the samples hardly fell, from 12 to 11%, but the driver's own fell from 8 to 5%.
- **Empty blocks.** A leader proposed one if its parent's finalization took a quarter of the timeout: 29 of 95 blocks in an overloaded
  history run. It now adds twice the duration of the notarization, and 4 of 108 were empty. A forced block takes the waiting updates.
- **The view timer.** A validator that has seen fewer reservations than the leader would time out during the leader's wait. Its timer
  therefore assumes a burst from a quarter of the trainers, and twice the wait. A silent leader costs up to 1 s more in a burst.
- **Not built.** A leader that awaits the close votes for a single last update would commit the close one message delay sooner, and that update
  one later. Proposals that name their records by digest would permit larger blocks on stock hosts, but need a way to fetch a missing record.

What remains is flat: signatures are 18% of the samples, and sockets, TLS and dispatch 46%.
