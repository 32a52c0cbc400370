# Templates of the partitioned round, and timeouts that start at an event

## The problem

The generator of [153](153-message-generator.md) built the new messages from their annotations alone. From reading, it also left
permits and exclusions unsigned, and sent `GetModelTable` and `ReportAbsence` with a key of the wrong role. Its payload had one slice.

## The design

Each new type has a template, which takes other parties' signatures from replies and pending records. The liar also sends a
phase's messages when the record that starts the phase commits. Of its updates, 40% have one of six mismatched shapes, correctly
encoded. A payload has three slices. Two tests send the unmutated requests, and each shape, to honest servers in a fixed order.

| Option | Result |
| --- | --- |
| Require an accepted request of each type in the random run | Rejected: one run had 1 accepted `PullModelShard` of 36 |
| Keep the product's pacing shares | Each read by the checks took 2 to 3.5 s, and a cycle was unfinished after 500 s. I first suspected a starved record. Below 10 MB an update, audits get 100 kB/s of a node while rounds are active. The run now raises the shares. |
| Add a random run with `aggregators = "members"` to the suite | It passed twice in 51 to 54 s on two shared cores, but was unfinished after 170 s on one. Beside the default run on one core, neither had finished after 200 s. It stays an option of the command. |
| Stop the front-runners while the test waits for coverage | Tried and undone, because it lightens a fault test. Two runs on one core were both in that wait after 115 s, and front-runners took 77% of the liar's time. Without them, both passed in 81 s. With them again, one run on two cores passed in 45 s, and two that shared two cores were unfinished after 115 s. |

## Results

No product bug was found: six random runs (seeds 1 to 5 and 7; 11 cycles; three runs with `"members"`) and a sweep with `"members"` passed.
Seeds 1, 2 and 4 ran before the last changes to the liar's schedule.

The planted-bug tests ran three times, two at a time on two cores of a shared machine. All 24 passed. The "after" runs mostly followed the others.

| Test | Before, s | After, s |
| --- | --- | --- |
| Unsigned holders | 97, 92, 105 | 121, 73, 90 |
| Blocked generation | 98, 79, 81 | 104, 81, 84 |
| Deferred records | 62, 48, 59 | 65, 60, 57 |
| No proof of possession | 46, 49, 57 | 71, 43, 53 |
| Sum | 303, 268, 302 | 361, 257, 284 |

With the product's repair share and with thresholds added to every proposal, the sums were 345 and 342 s; I did not separate the two.
A sweep of one update has 6,296 candidates instead of 7,783.

## Timeouts

Seven tests needed a call to reach a stage within its timeout of 2 to 5 s. With 6 s of delay at the start of each such call, all
seven failed. `defer_timeouts` starts the timeout at the event, and all seven passed with that delay and unchanged expectations. The
test of 40 validators ran as a copy with 7. A longer timeout would only move the limit. Cancelling at the stage would lose the check
of the error, and retrying would accept a first call that never reaches the stage.

## What remains

No `AbsenceRecord` or `PartitionEvidenceRecord` of the liar was seen to commit in a cluster; both commit on an in-memory ledger. The
cluster is too small to have relays, so a storage node refuses every `ReadModelSlice`.
