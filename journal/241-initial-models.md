# 241 Who keeps model 0 of a proposed task

## Problem

Round 1 of a new task must open with the last approval, which may come days after the proposer's command has ended. The ledger holds
only fingerprints, and the task has no keys before it exists.

| Option | Result |
| --- | --- |
| The proposer uploads after the approvals | Needs a further command, and someone who notices. |
| A blob on the storage nodes at the proposal | Needs a key: that of `default` may reach members outside the task. It also needs a name and a collection rule for blobs that no round certifies. |
| The task exists from the proposal on | One member could make aggregators create keys and rounds. |
| **The proposer sends it to the first committee, before it proposes** | Chosen. Round 0 then runs as it does for `default`, from a file. |

The command succeeds only once the threshold has the model, so a correct aggregator does. The others, also those appointed later,
fetch it from their peers and check the fingerprint. Files are encrypted under the aggregator's own key, and each member has its
own directory and limit, so a liar can neither replace another's model nor fill the disk. An aggregator's disk is disposable, so
`task upload-model` remains for the case that all copies are lost.

The spec is in the proposal, which every approval repeats within 64 KiB. It is therefore a zlib stream with a bounded output.

## What went wrong

The parts first travelled as a 4 MiB field of the request. A server charges 32 times a request's length to the sender's 64 MiB
limit, so every model above 2 MiB closed the connection. The tests had a 4 KB model, and passed. Parts of 512 KiB worked, but made
one round trip and one scan of the directory each. The parts are now request bodies, and a cluster test has a model of two.
