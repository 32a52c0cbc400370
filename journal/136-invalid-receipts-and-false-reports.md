# Two ways for one member to slow a round

Both were suspected from reading, and a test confirmed each.

## A holder invalidates its receipt

A node that drains or changes its key makes its receipt invalid. The sender noticed at its next 2 s poll, and then chose the next node
of the ranking, which could belong to the same member. `test_member_that_invalidates_its_receipt_is_replaced_once_and_without_a_timer`
found the certification still pending.

A shorter poll would keep the repetition. The sender now follows the heads while its record is pending, and ranks all nodes of that
member last. A member can cost an upload one more shard transfer, unless no other node fits. The cost is one head request for each block
while the record is pending.

## False reports of unreadable inputs

With one false report a second, an aggregator read one input 200 times in 600 s of virtual time.

| Option | Result |
| --- | --- |
| Ignore reports about an input that was read | Rejected: the input may be lost later, and the exclusion may need this aggregator's signature |
| One read at a time for each reporter | Rejected: in an outage, the count of failing inputs would grow too slowly to select the longer timeout |
| Act only from 4 s into a closed round, and double the delay after each read, up to 64 s | Chosen |

The test now counts no read in an open round or in the first 3 s of a closed one, and at most 15 in 600 s of a stalled one. An exclusion
that needs the signature of an aggregator that had read the input now comes at least 19 s after the close.
