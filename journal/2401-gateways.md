# 2401. Gateways

## Problem

Hospitals allow a few addresses, on port 443, through a proxy that limits and resets connections. A trainer has sessions with about 240
servers. Whoever forwards for it is a competitor, and a member can put a host of the forwarder's private network on the ledger.

## Choices

- **Streams in four connections.** A tunnel for each session would exceed a proxy's limit; tinyproxy's default is 100. One connection cannot fill
  a link that loses packets. A session gets one end of a socket pair, so TLS, liveness and resumption are those of a direct one.
- **A window of 1 MiB for each stream,** so that a stalled server blocks no other, and the buffers count against the member's limit.
- **The proof comes first.** The gateway makes its own handshake, pinned to the ledger's key. Then both ends discard that session and keep
  the TCP connection. A check on another connection would prove nothing about a name that resolves differently the next time. Keeping the outer TLS would
  encrypt each byte twice more. Opening a session takes about four round trips between the gateway and the server.
- **The first storage node forwards.** It follows the ledger and has no consensus timers. One process for each port keeps the quota exact.
- **An end-to-end echo decides when to leave.** Silence does not, since a gateway can answer pings and pass a byte a second. An echo waits behind
  the session's bodies, so it is late under a stall, a delay and a throttle alike. It is excused while bodies arrive at 1 MB/s.
  `network/tunnels.py` has the rules.

## What failed

- A silent connection to a gateway got a probe, like any session, which made 12 connections through the proxy. It is now closed at once.
- On a link of 7 Mbit/s, every session alternated between two correct gateways, and an upload of 97.7 MB took 113.8. A slow gateway is now kept
  if the others were no faster. With a smaller update, the upload then took 41.1 MB, against 39.9 through the proxy alone (one run each).
- A reset that arrived together with data left a stream open, because uvloop reports an error once. Direct connections had the same bug, and waited for a ping.
- A gateway can forge the alert `no_application_protocol`, which was a final error.

## Measurements

A trainer in its own namespace, behind tinyproxy and a token bucket of 100 Mbit/s without delay, submits a masked update of 32 MB as 2+4 shards to 4
members. The rows without resets are two alternating runs, and the others one.

| | `submit`, s | Sent, MB | Model, s | Tunnels opened during the round |
| --- | --- | --- | --- | --- |
| Proxy alone | 8.9, 8.7 | 97.5 | 1.4 | 12, 19 |
| Two gateways | 8.7, 8.7 | 97.7 | 1.4 | 0, after 4 |
| Proxy alone, restarted every 3 s | 8.9 | 98.2 | 1.8 | 50 |
| Two gateways, likewise | 8.9 | 98.6 | 1.6 | 13 |

`python -m benchmarks.shared_port` downloads 1 GB on loopback. Directly, that ran at 0.80 to 1.32 GB/s, and cost the client 0.7 to 1.0 CPU seconds a GB.
Through a gateway it ran at 0.37 to 0.41 GB/s, and cost the client 2.3 to 2.6 and the gateway 1.5 to 1.9. A trainer at 100 Mbit/s thus takes 2% of a core from its gateway.

## What remains

- Nothing was measured with delay or loss. With 40 members on loopback, 20 of which used two gateways, a round of a 12 kB model had all 40 inputs. Between the gateway and a server, a session has one TCP connection.
- A gateway that passes 1 MB/s is kept, although another might be faster.
- A reset ends the sessions inside, which then repeat their handshakes.
