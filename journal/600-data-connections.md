# Data connections

## Problem

A stock host has CUBIC, 1,500-byte packets and slow start after idle. At 20 to 90 ms and 0.01 to 0.1% loss, one connection carries 10 to
80 Mbit/s, so a 6 MB shard took up to 10 s on a 1 Gbit/s link. A small call also waited behind the body on that connection.

## Decision

The transport stripes every body, and no caller changes. A *session* is a control connection and up to 16 data connections.

| Question | Choice | Alternative, not built |
| --- | --- | --- |
| Where to stripe | Below `pool.call` | Uploads in parts need a new `StoreShard`, and every reader its own rule |
| How a connection joins | The same key, and a session id from the control connection's TLS exporter | A chosen id needs a frame, which a JOIN could overtake |
| How many | Body bytes in progress times the round trip, over 32,000; none below 5 ms | A rule from the sender's reported window trusts the sender, and differs for BBR |
| Where messages go | The control connection, which carries no body while a data connection exists | Sharing it saves a socket, but a reply then waits for the congestion window |
| A piece before its request | The server spools it within the existing 2 MiB window | Waiting for the acceptance costs every upload a round trip |
| When a piece is delivered | When the peer acknowledges it, by a count for each connection | TCP's acknowledgement ends at a proxy, and says nothing after a reset |
| What the receiver records | Exact ranges, at most one for each 32 KiB | A count of bytes would let repeated pieces complete a body with stale contents |
| Liveness of a data connection | One ping a minute without an answer, and no TCP keepalive | Probes every 5 s on thousands of idle sockets |
| A full server | The largest organization loses a data connection first | Refusing a JOIN lets old idle connections keep the capacity |

A connection takes a piece of up to four congestion windows when its socket is nearly empty. A body uses only as many of the open
connections as the rule gives it. A stalled connection's pieces are copied to another, within an eighth of the bytes, or else
one at a time while nothing else is in flight ([691](691-whole-suite-and-second-reading.md)). If all data
connections are lost, the control connection takes over after 7.5 s.

## Results

`benchmarks/striping.py`: one host and 39 others on the test network, without the scheduler. It uploads 14 x 6 MB, or downloads
77 x 780 kB. The link needs 0.70 and 0.50 s. Six cores of a shared machine, so the times are indicative. Cells are the median and the
maximum of 3 to 7 transfers, or both of 2, in seconds. "One" is the same code with `--single`. The variants ran in turn, not alternately.

| Network | Upload, one | Striped | Download, one | Striped |
| --- | --- | --- | --- | --- |
| CUBIC, 0.01% loss | 4.69; 5.38 | 0.80; 0.89 | 1.07; 2.95 | 0.76; 1.13 |
| The same, opened only with the calls | | 0.90; 0.99 | | 0.81; 1.00 |
| CUBIC, 0.1% | 6.27; 8.02 | 1.16; 1.36 | 2.04; 2.40 | 0.87; 1.10 |
| BBR, 0.01% | 1.06; 1.19 | 0.90; 0.97 | 0.88; 1.09 | 0.60; 0.78 |
| BBR, 0.1% | 1.00; 1.17 | 0.90; 1.10 | 0.69; 0.77 | 0.63; 0.86 |
| CUBIC, 100 Mbit/s | 7.23; 7.87 | 7.04, 7.05 | 6.73; 7.20 | 5.17, 5.37 |
| BBR, 100 Mbit/s | 7.24, 7.25 | 7.13, 7.15 | 10.2, 14.0 | 12.2, 14.4 |

In the last row 39 senders overflow the queue with either design, so the scheduler must limit the link. At 100 Mbit/s, a small call to a host
at 90 ms took at most 0.15 s, against 1.8 to 2.8 s on one connection.

## What each step changed

| Step | Effect |
| --- | --- |
| First version: pieces of the free window plus 32 KiB, on every open connection, acknowledged every 20 ms | Upload 0.96 s and download 0.75 to 1.02 s at 0.1%. But a whole round's pieces averaged 46 kB, and on 40 machines CPU time became the limit. |
| The low watermark covers the whole piece, from the position of its header's TLS record | The last 16 KiB of each piece had woken the receiver for every packet. A download at 100 Mbit/s fell from 1.51 to 0.65 CPU s. |
| Pieces of four windows, only the needed connections, acknowledgements every 250 ms | An upload's reads fell from 2,008 to 747, its acknowledgements from 251 to 28, and the client's CPU time from 0.26 to 0.15 s. A round's pieces average 171 kB. The upload takes 0.04 to 0.2 s longer at 0.1%. |
| A stall also needs a check without TCP progress | Age alone took a slow link for a stall. At 100 Mbit/s, 33 copies fell to 1, and the download from 5.86 to 5.27 s. At 20 Mbit/s an upload had failed the server's rate check; it now takes 37 s, where the link needs 35. |

## Tried and not kept

- **Replacing connections while idle.** A loss leaves a low slow start threshold. At 0.1%, new connections took 0.90 s instead of 1.16 for
  the upload, and 0.80 instead of 0.87 for the download. At 0.01% they gained nothing. Each costs both ends about 1 ms of CPU time.
- **More connections.** With 20,000 instead of 32,000, the download at 0.1% took 0.85 s instead of 0.97, on 1.6 times the sockets.
- **Smaller last pieces,** 64 or 96 KiB instead of 128: within the noise.
- **A fixed `SO_SNDBUF`.** It halved the partial writes, changed no CPU time, and would cap a connection's window.

A wrong guess was that copies of the last pieces would shorten most transfers. The sender learns of a loss when TCP does, so a copy cannot
beat a fast retransmission. At 1 Gbit/s none is sent. They serve connections that have stopped.

A review found two missing bounds, on a message's partial frame in a data connection and on unacknowledged pieces. It also found that 16
silently dropped connections would time out one after another.

## Costs and limits

- A reply's buffer is held until the client acknowledges it, about one round trip longer than before.
- A pool keeps up to 2,048 data connections for 30 idle minutes. An organization may have 512 connections to a server instead of 256.
- Behind a proxy, the client sees the congestion window of the first hop only. That case was tested for correctness, and not timed.
