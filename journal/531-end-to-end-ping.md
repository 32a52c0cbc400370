# An end-to-end ping

## Problem

Only TCP keepalive and `TCP_USER_TIMEOUT` detected a dead peer, and both end at a proxy. When a tunnel stopped forwarding, four
submissions of 30 s each failed on it, and no new tunnel was opened. A validator's connections carry only notifications, so no call's
timeout could even reveal it. `TCP_USER_TIMEOUT` also had the opposite fault: it ended the connection to a live reader that paused for 10 s.

## Options

The rejected ones were not built.

| Option | Result |
| --- | --- |
| Close a connection that received nothing during a call's timeout | Misses notifications, and closes a healthy connection after a short timeout |
| A ping that needs its own reply in time | It queues behind the megabytes in a proxy's buffer, so a slow upload looks dead |
| A heartbeat every 5 s on every connection | 40 members have up to 40,000 connections, which would be 8,000 pings a second |
| Any byte counts. A server acknowledges input within 2.5 s, and a client pings during a call, or once a minute | Chosen |

Silence is the sum of the intervals that were checked, and not a difference of clock times, so a process's own pause adds one interval.
A check first reads what lies below the socket's low watermark, or 128 KiB on a slow link would look like silence.

One timeout cannot serve both a stale tunnel, which should go soon, and a starved server, which should keep its calls. A second connection
tells them apart. After 7.5 s the client marks the peer as down, and opens one. If that cannot connect, or completes its handshake while
the first stays silent, the first is closed. A paused server delays both, and gets 30 s.

TCP keepalive stays, with 5 probes, because it finds an idle connection's vanished host without waking a process.

## Results

On loopback in a private network namespace, one run each, on a busy machine:

| Case | 0.2 | Now |
| --- | --- | --- |
| A relay discards the connection's bytes | Never detected | Closed after 15.2 s |
| The interface goes down | Closed after 10.7 s | Closed after 12.6 s |
| The server is paused for 22 s during a small call | Succeeds | Succeeds |
| The client's loop stalls for 22 s during a reply of 64 MiB | No reply in 60 s | Succeeds |

A peer that is paused for over 30 s now loses the connections that wait for it, also those with only a small call.

I expected the idle cost to be negligible without care. It was not, because each connection's timer woke the process by itself. Rounding the
timers to a quarter of the interval lets them share a wakeup. A server's CPU time with 1,000 connections, as a share of one core, in four
simultaneous runs of 135 s:

| | Exact timers | Rounded timers |
| --- | --- | --- |
| Idle | 0.86% | 0.18% |
| Each with a pending call | 7.0% | 2.5% |

All clients were in one process, so their pings were aligned too. Those of 1,000 machines would each wake the server.
