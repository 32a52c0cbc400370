# 841. Reads collapsed on a slow link with a short queue

**Found by** a model that tested the transfers. Aggregators on 20 Mbit/s with a queue of 5 ms each received over 1,000 MB for 420 MB of updates, completed none, and excluded all 7.

**Cause.** The limit of [680](680-limit-by-queueing-delay.md) grew to 256 MB whenever the queue was short. Hundreds of transfers then shared the link, and reached the fixed timeout.

**Fix.** The limit grows only to what the link delivers in 4 s, and a read that advances outlasts its timeout ([840](840-slow-holder-and-exclusion.md)).

**Tests.** `test_limit_stays_small_on_a_slow_link_with_a_short_queue`. The reported round now ends with every input after 179 s and about 440 MB, where the link needs 168 s.

**Cost.** The limit stays at its first 16 MB until a process receives 4 MB/s. That was not timed; the link simulations keep their bounds.
