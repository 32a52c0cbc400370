# Timeouts and failure detection

## Problem

A paused leader must add under 1 s, so the timeout must be short. On two overloaded cores a block takes seconds, so
it must be long. Thirteen dead leaders in a row must not make it long.

## Decisions

**Back off on evidence.** Doubling at each expiry would reach the cap after four paused leaders. The timeout doubles
only when the expired view's proposal does arrive, or after f + 1 expiries in a row. A lost quorum expires one view
once, so the length of an outage does not matter.

**Skip one view at a time.** Voting `nullify` ahead for a run of down leaders would save round trips, but it breaks the
argument for a lost vote log: a validator could then have voted above the view that commits its nonce. Instead, the
leader order has a stride, so that neighbors in the member list do not lead consecutive views, and an idle ledger also
skips down leaders. The stride's gain was not measured by itself.

| Case (entry 10 has the method) | 32 cores, load 5 | 2 cores |
| --- | --- | --- |
| One update, healthy | 29 ms | 288 ms |
| Leader killed (3 runs) | 33-34 ms | 525-972 ms |
| Leader paused (3 runs) | 728-737 ms | 1,068-1,214 ms |
| Round, healthy | 215 ms (198-234) | 2.5 s (2.3-2.5) |
| Round, 13 killed | 223 ms (197-297) | 2.5 s (2.5-2.9) |
| From spawning the 27th validator to a commit | 1.4 s | 1.9 s |

## Thirteen paused validators

The first version knew only broken connections, missed proposals and 6 s of silence. A paused or cut-off validator
breaks no connection, so each one cost a timeout until the silence limit. Now a validator that sends nothing within
half a timeout of a quorum's votes is down. The first six rounds after the pause, in ms, alternating, at load 34 to 50:

| Without | With |
| --- | --- |
| 787, 1425, 1860, 1306, 347, 348 | 555, 331, 329, 424, 436, 438 |
| 697, 1207, 1535, 1732, 346, 320 | 970, 253, 298, 277, 310, 315 |
| 1090, 611, 1113, 1415, 994, 259 | 404, 268, 340, 300, 295, 235 |

## A livelock under overload

The 40 validators alone stay live on 2 cores. To stand in for 165 other busy processes, they were then run at nice 10
beside 18 busy loops on those cores, which leaves each about 1% of a core. No update committed within 120 s.
Another cluster turned out to have shared those cores, but the "Without" run below, on other cores, stalled as well.

The guess had been that backing off on late proposals was enough. But the timeout stopped growing at 4 s while views
kept being nullified. The likely causes: idle heartbeats alone need 0.33 of the 0.39 cores that were left, and a slow
leader that looks down is skipped without an expiry, which is no evidence for a longer timeout.

Now a validator measures how late its own timers fire, and stretches heartbeats, the silence limit and the view
timeout by a factor of up to 8, one doubling per heartbeat. Side by side on two pairs of cores, one run each, on a
machine with a load average above 130:

| | Blocks in 70 s | First round |
| --- | --- | --- |
| Without | 0, in 13 views | Did not finish |
| With | 5, in 8 views | 37 s |
