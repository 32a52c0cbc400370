# 423. A second reading of a damaged node's outage

A model that wrote neither checked the change to `losses` of [419](419-a-wiped-node-with-large-shards.md) and the refactorings of [421](421-one-job-per-file.md).

## The test was wrong

The manual says that a node that fails its challenges for `lost_after_seconds` is declared lost, and promises no restoration time. The old check gave any damage 5 s.

419 names the wrong limit, though. Nothing paces the damaged node's link. Each repairer reads 2.5 MB/s, and the 240 MB of [315](315-concurrent-restorations.md)
allow 8 requests for 30 MB shards. That this makes 10 MB/s, or 8% of the link, is a coincidence. By calculation, the pacing of the 24 other members' nodes allows
30 MB/s, at which 1,620 MB would still take 54 s. So the verdict holds. But a tenth of the link is no upper bound: blobs up to 40 MB can reach 12%, or 48% with one
node per member. The manual now says so.

## The replacement was not as strict

It credited the damaged bytes to every declaration of that node in the run. After 490 MB of damage, all of these passed, and the old check had refused them:

| Fault | Condition for the credit now |
| --- | --- |
| The node restores nothing, or stalls | It has rewritten files at a quarter of the rate or more, while it was active and under no fault |
| A declaration before the damage, after the restoration, or after a reinstatement | A thread saw that ledger index commit while files were still missing |
| A declaration before `lost_after_seconds` have passed | The outage ends when that thread sees the declaration |

After each fault, the node first gets the time to rebuild one blob: 30 s for 60 MB, from the 8% share and the four fifths that 419 measured.
The quarter is my margin for lying and paused repairers. `test_restoration.py` has an accepted and a refused history for each condition.

`repair` is unchanged. Its exemption for a lost node relies on `losses`, which is why a node that restored nothing had passed both.

## Runs

Each had 7 members, 1 lying, 0.9 MB updates and `link_mbit` = 20, so a blob takes three quarters of its time at 60 MB. Each wiped node lacked about 30 MB.

| Node | Declared after its start | Before 419 | 419 | Now |
| --- | --- | --- | --- | --- |
| Correct, in two runs | Never | Passed | Passed | Passed |
| Every repair job hangs | 33 s, with nothing restored | Failed | **Passed** | Failed |
| Only `obtain_own_shard` hangs | 36 s, with 2.3 MB restored | Failed | **Passed** | **Passed** |

The last node got 5 shards back, probably together with moves for which it was elected, and needed only 0.5 MB by then.

## What remains

With large damage, the check is still weaker than the old one: a declaration can come too early to tell a slow node from a correct one. With 60 MB updates, a node that
restores nothing fails only if it runs for 35 s before its declaration. A failed attempt in a scrub also passes if a justified declaration follows before the scrub ends.

No correct node was declared in these runs, and I did not repeat seed 41002. By the figures of 419, its wiped node would need 34 MB, and had restored 380 MB.

## The refactorings

920ea33 to e732212 change no behavior. These were the candidates:

| Change | Why it is equivalent |
| --- | --- |
| `KeySharer` indexes the recipients by round, which could raise KeyError | The round and the recipients come from the same immutable head |
| Both sets of recipients are now always computed | Both functions are pure, and `Keyring` adds the round's set only for the current round |
| `sort_by_owner_failures` | Both callers keep it as their last stable sort, and a repeated node counts as before |
| The repairer's three classes | They share one election, and no `await` was added or removed. The new poll interval has the old 0.5 s |
