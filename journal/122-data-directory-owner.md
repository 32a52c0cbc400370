# A data directory knows whose it is

## Problem

Release 0.1 recorded a storage directory's owner only in `assignments.sqlite`, which the docs allow deleting, and recorded
no owner for a validator. With 8 of 16 storage disks swapped in pairs for 25 s and their databases deleted, all 34 of their
shards went to `trash/`, and 6 of 6 blobs were unreadable after the correction.

`test_swapped_directories_are_refused_and_work_after_the_correction` has 12 cases. Under 0.1 the process started in 10: a
validator also runs on another validator's vote log, and a storage node in a validator's directory.

## Options

| Option | Result |
| --- | --- |
| Keep the owner in the database | It is the file that operators delete, and that corruption discards |
| Put the node's name in each shard file | Files from 0.1 lack it, and an operator could no longer copy a shard to its holder |
| A marker, adopted without a check if absent | A disk that is swapped at the upgrade gets the wrong marker for good |
| A marker, required | An emptied directory, and one from 0.1, must start without a command |
| **A marker; without one, the contents decide** | Chosen |

The marker has a checksum. The history runs flip bits in any file of a data directory, and a flipped digit in a name would
otherwise look like another owner and stop a healthy node.

## What the contents say

- **Role:** the file names.
- **Validator:** the log's last vote must verify under a key of the home. That needs no database, and covers the consortium,
  which votes sign. A log without a vote is accepted: it is then an old log, which the restart rule handles.
- **Storage node:** the ledger's holder of each of 32 sampled files. The database is not enough, because 0.1 derived a new one
  on a swapped disk. "Any file of another node" would refuse healthy nodes, which keep duplicates from hedged uploads. So one
  other node must own most of the sample and, if this node lacks none of its own shards, more than 7 files.

A refusing node deletes the database that it derived, or the real owner would refuse the disk in turn. A directory without
a marker also gets its trash moved back: 0.1 may have put certified shards there, and they would expire within a day.

The sample is a heuristic, and neither error loses data. A wrong refusal stops one node. After a wrong adoption, the
collector keeps each file until its holder proves that it has it (journal 124).
