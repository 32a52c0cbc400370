# 845. One liar set the pace of a restored validator

**Found by** a review of 0.2. A validator whose old disk had only a liar's current key got one block from it every 2 s, and never asked another address.

**Cause.** The bootstrap ran only while the head stood still.

**Fix.** While the head advances, it still asks the next address every 30 s.

**Test.** `test_every_source_is_asked_while_a_peer_sends_each_block_just_in_time`.

**Cost.** A long catch-up fetches some blocks twice, and a validator tries a peer that is down once more in every 30 s.
