# 1027. Checks after the fixes of entries 900 to 1122

## Two mistakes that they found

`fedvault bench` printed one row for each member and round, because a stage's name had both. The stage no longer names them. It has no test.

The new write of a sketch failed before that of the signing log, with another message, so `test_client_that_cannot_record_the_fingerprint_signs_nothing` failed. Both
messages now say that the update was not submitted, and the test has a case for each write.

## What the fixes cost

[Performance](2004-bursts-on-one-machine.md#release-03-against-release-02) has the comparison with bc2ea0d. It covers every change since then, and I timed none alone. A submission now also waits
for a shared block, a read barrier and its holders' confirmation. In the six rounds of each commit, a burst took 6.0 to 13.1 s with 0.2, and 5.4 to 6.2 s now.

An earlier comparison with 1b18e70 lost that commit's figures, because the rows above filled its output. Its whole runs took 82, 82 and 108 s, against 89, 76 and 86 s,
and 1,203 to 1,499 CPU seconds against 1,015 to 1,301.

## The default rule

At 0f7174a, I repeated the twelve runs of `benchmarks.unequal_members` for `mean` and `scaled_clipped_mean`. Every loss after 3 and 20 rounds equals that of
[570](570-a-bound-that-knows-the-sizes.md), and no update was clipped. The rule has not changed since.

## History runs

All have `--deadline-seconds 4 --phase-seconds 180 --seconds 180 --second-task`. Each ran once, on a machine that other tests were loading.

| Commit | Seed | Members, lying | Options | Cores | Result |
| --- | --- | --- | --- | --- | --- |
| 0f7174a | 31514 | 40, 4 | 30 kB in bursts every 30 s, audit watch, in memory | 12, at the lowest priority | Passed in 1,184 s. It precedes these fixes |
| 1b18e70 | 41002 | 7, 1 | 60 MB, continuous; half of the nodes and all validators in memory | 8 | Passed in 1,077 s |
| 1b18e70 | 70202 | 7, 1 | Lifecycle, audit watch | 8 | **Failed** `errors` once: [1028](1028-a-lagging-validators-refusal.md). Not repeated |
| 1b18e70 | 70201 | 7, 1 | Members aggregate, erasure, power loss, audit watch | 8 | Ended without a verdict: the checker's wrapper of `erase_file` lacked a new option, and crashed the nodes at an erasure. The wrapper is corrected |

Seed 43003 was not repeated.

## A fixture that counted too early

`test_damage_is_repaired_without_an_operator` failed once in a full run, with 4 shard files where its fixture had counted 6. The fixture counted before it waited for the
deletion of unassigned files, such as the spare copies of slow uploads. It now counts afterwards. The run's logs were gone, so that cause is inferred. No assertion changed,
and no second reader has seen this.
