# 840. A slow holder got a saved update excluded

**Found by** a model that tested the transfers. With 4 holders of an update down and an uplink of 8 Mbit/s at a fifth, the aggregators excluded it as `unreadable` after about 75 s,
while that holder sent at its full rate. A trainer on 5 Mbit/s never got a model of 60 MB.

**Cause.** A transfer's timeout was fixed at 20 s plus 10 s for each MB. Requests that share a slow link all timed out partly sent, and so did their retries.

**Fix.** A read from a holder, and a trainer's upload, start their timeout again if the session's bodies have advanced at 5 kB/s during it. A server sends its bodies in order, so
a request that waits behind others counts their bytes. Only the bytes of the bodies in progress at the first deadline count, so a holder cannot starve one request by serving others.

Repairs, relays and reads from other aggregators keep the fixed timeout. They have other sources or other work, which a liar would delay.

**Tests.** `tests/unit/network/test_slow_bodies.py`. The reported round now ends with every input after 122 s, and its trainer gets the model after 129 s, where the link needs 96.

**Cost.** If 4 holders fail, a lying fifth can send 5 kB/s instead of about 100, and delay the round 20 times as long. A holder that stops in a body times out one period later.
