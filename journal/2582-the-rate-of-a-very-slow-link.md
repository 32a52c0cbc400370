# 2582. The rate of a very slow link

Revises [2402](2402-gateways-and-slow-links-under-test.md), which left 12 to 17% of additional bytes on 2 to 4 Mbit/s.

A trace of a download at 2 Mbit/s had 19 hedges, all of transfers that were waiting for their turn. The scheduler excuses a transfer for twice the backlog's time at
the peak rate, but had measured 470 to 700 kB/s on a link of 240: a gateway's frames arrive together. For an upload it measured 2.4 MB/s, which only filled local buffers.

Below 2 MB/s behind a proxy or a gateway, the rate is now that of the last megabyte of completed transfers, and the backlog counts whole transfers, twice.
After 3 s without a completion the earlier rule applies, so silent peers on a fast link are not taken for a slow link.

The trainer had its own network namespace, a token bucket, tinyproxy and two gateways. The figures are the link's bytes for 10 MB, one run each. They include about
6% of headers and 1% of padding, and for an upload 2.4% of hash tables. So **1.07 and 1.10 mean that nothing was resent.**

| | 4 Mbit/s | 2 Mbit/s | 4 Mbit/s, a reset each 10 s | 2 Mbit/s, a reset each 20 s |
| --- | --- | --- | --- | --- |
| `model get`, before | 1.21 | | | 1.28, 1.21 |
| With the completions' rate | 1.09 | | | 1.18 |
| **And the doubled backlog** | 1.07 | 1.07 | 1.10 | 1.12, 1.10 |
| `submit`, with 12 windows in flight | 1.10, 1.18, 1.10 | 1.25 | 1.19 | 1.22, 1.22, 1.26 |
| A further window after each that took under 2 s | | 1.16 | 1.16 | 1.18 |
| **Four windows at 2 Mbit/s, and up to seven at 4** | | 1.10 | 1.16 | 1.15 |

The twelve windows were my own regression ([2580](2580-forwarders-and-holders-of-a-slow-upload.md)): the sessions' echoes waited behind them, and the client left correct gateways.
The last row limited the windows to two seconds of the link. That would also have limited them on busy servers, so the rule is now four windows below 1 MB/s.

A kill after about half of 48 MB on 24 Mbit/s gave 1.06 for `submit` and 1.04 for `model get`, without the headers. Through 0.7 Mbit/s, a `Client` and a Flower client both had
a model of 32 MB after 399 s and 34 MB.
