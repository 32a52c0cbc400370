# A node is declared lost only for a shard that it could have rebuilt

## Problem

A healthy node rebuilds a missing shard long before `lost_after_seconds`, unless the blob is unreadable. Then its challenge
fails forever. With one update's shards deleted and `lost_after_seconds = 2`,
`test_unreadable_blob_is_no_evidence_against_its_holders_and_hides_no_real_loss` failed under 0.1 with "member-01-storage-0 is
already lost". Declaring it repairs nothing, and moves all of its other shards.

## Options

| Rule | Fault |
| --- | --- |
| Believe a node that calls the blob unrepairable | A node that withholds data says the same |
| Require failures for several blobs | A real loss makes many blobs unreadable, and one withheld blob is never caught |
| Count a failure only while `data_shards` other holders pass | A sender can pass those challenges and refuse the repair's reads |
| The same, not counting the member with the most shards | In a small consortium, a member that withholds all its shards is never caught |
| **The latter for one blob, or the former for blobs of two senders** | Chosen |

Several colluding holders can still confirm their shards and block the repair of one that a node has really lost. That is
more faults than the code tolerates for that blob.

## Reports

A validator had one watch for each reported node and blob, and 64 for each reporting organization. With the new rule each would
challenge every holder. From reading the code, a liar could also fill every organization's 64, because validators forward
reports under their own name. There is now one watch for each node. It runs once an interval, and keeps the blobs that counted
and each organization's last two reports, so it needs no limit.

A challenger used to repeat only the blob that a suspect had failed. An unreadable blob would then have hidden the loss of all
others, so suspects get random blobs too.
