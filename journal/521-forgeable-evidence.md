# 521. Evidence that liars can forge, and shards that they can read

This revises [165](165-parity-checks.md).

## Problem

165 excluded one member as the cause of a failed parity check, but `parity_shards` (m) are tolerated. In a review, 2 liars among 7 members had 7 of the 10
correct nodes declared lost, and went from sharing 18 of 32 blobs to all 32. On a slow host, nodes also reported four correct ones whose answers had timed out.

No better attribution exists for one blob. Beside the accused and m liars, only k - 1 holders are left, and a group needs k others. So every group of the accused has a liar.

## Options

| Option | Verdict |
| --- | --- |
| Intersect the possible coalitions over many blobs | The tolerance is per blob, so different liars may accuse in each |
| The accused sends a chunk of any blob to validators that never had the key | A validator's key would then fetch other members' updates, for a former reader to decrypt |
| Only an alert | Safe, but a node that discards every chunk would stay active |
| **An alert, and a chunk of a model for validators whose member may read it** | Chosen. The hash table verifies the chunk, so no other holder has a say |

Validators no longer run parity checks, and the sets of possible liars are deleted. A holder that does not answer has no result. A node that keeps
its models and discards its updates used to be declared, and now only raises `parity_check_failed`; by never answering, it avoids that too. So does every liar in a
task whose participants are fewer than a quorum of validators. That is the price.

## The liar that has its shard rebuilt for each challenge

I looked for a defense, and built none.

| Option | Fault |
| --- | --- |
| Holders refuse a rebuild just after a challenge | One validator's continuous challenges then block a correct node's repair |
| Count a node's signed damage reports | They have no time, so a lying repairer replays a correct node's old ones |

Neither would buy a promise. A liar can also store everything, pass every possible proof, and discard it all when a region fails. So no check makes a liar plus a
region survivable: that is 5 holders, and the tolerance is 4 holders or one region. The manual now says that.

## Former readers

A former reader keeps the keys of its term, and each repair could move another shard of those rounds to it.

I first made the ledger refuse such a move while another member had a slot (04df51a). `test_former_readers_repair_what_no_other_holder_can` then timed out
after 180 s: the one other member was down, and a full or lying one would have blocked the repair for good. The rule also protected nothing, since a
colluding repairer has the whole ciphertext anyway.

So correct repairers and uploaders now rank a former reader last, and offer it a shard only after the other members with a slot have failed. That exception
stays: changing `update_readers` from `members` to `auditors` makes 35 of 40 members former readers. Losing data is worse than one more shard for a member
that was entitled to all of it.

With the defaults, the 13 other holders fill at most three regions, which have at most 21 members. Of the remaining 19, one can be a holder and one the member that lost
the shard, so at least 17 have a free slot. With up to 3 former readers, more than 13 members must therefore fail first, and with up to 9, more than a region. A
sender whose own link fails can count them all as failed. A strict ban while more than f other members have a slot would close that case, but would stop repair
once more than f members are full. So the rule stays, and promise 8 says what a reader can decrypt.

A review found that an upload, unlike a repair, sorted by this rule after the rule of [361](361-members-with-many-nodes.md). With only 5 members that were no former
readers, it asked all 64 nodes of one that stalled, and took 476 s in virtual time. With the repair's order it asks one, and takes 3 s.
