# 540. The timeout for exclusions

## Problem

With two lying aggregators, one correct signature excludes an input. The timeout was 300 s while over a third of the inputs failed, and 15 s otherwise. When the
store returned after 25 s, the reads succeeded one by one, the count fell below a third, and the rest were excluded for failures that nobody had repeated. A review
got 13 of 40 correct updates excluded, and a disputed round. The unit test of an outage had missed it, because its reads took no time.

## Decision

The timeout is one value for each machine and round. It becomes 300 s once over a third of the inputs fail in the closed round, and never returns to 15 s. It runs from
the read's first failure, or from the close if that is later. A signature needs a failed attempt that began after it, with the holders and with the
[peers](541-aggregators-serve-what-they-have-read.md).

| Rejected, on paper | Reason |
| --- | --- |
| Only require a fresh attempt | Nodes that restart one by one still leave a third of the inputs failing at the wrong moment. With the timeout allowed to shorten again, 4 of the new tests fail. |
| Restart the 15 s whenever the count falls | A store that takes a minute to return loses its last inputs |
| Start the timer with the first attempt | A standby's attempt can wait in the scheduler for longer than the timeout. An outage of a second at its end would then be a verdict. |
| Cancel the running attempt at the timeout | It discards slow reads that make progress, and a silent holder still costs 15 + 20 s |

The first failure is dated at the attempt's last request, since nothing arrived after that. Silent holders therefore cost two read timeouts instead of three: 42.6 s on
a local cluster, against the review's 70.5 s. That is still not 15 s, and the manual now says so. Less needs a shorter read timeout, which would exclude updates on slow links.

## Costs

An update that is lost before the close now delays its round by the full 15 s. One that is lost in a round with any outage after the close, however short, delays it by 300 s.
The simulator's bound on a round gains those 300 s in exactly that case.
