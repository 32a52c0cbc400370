# A server's limits count organizations

## Problem

The limits of 0.1 counted keys, and a member may have 67. With default limits, on loopback:

| One member's action | 0.1 | Now |
| --- | --- | --- |
| 64 keys open 64 connections each | Another member gets "the server has reached its limit of 4096 connections" | 256 stay open, and the other member is served |
| 40 requests of 16 MB to a handler that waits, on one connection | 642 MiB more resident memory; the limit was 1,024 such requests | 2 MiB afterwards; each closes its connection |

The second was not in the report: a request stopped counting as buffered once it was decoded. Idle sockets from one
address also displaced everybody's handshakes. `tests/unit/network/test_quotas.py` has all three.

## Options

| Option | Drawback |
| --- | --- |
| A fixed share, the total divided by the members | 13 connections at 300 members; one audit uses 33 |
| A limit per organization only | 256 for each of 99 faulty members exceeds any total |
| Refuse the newest connection | A member's dead connections lock it out |
| **A limit per organization, and at every limit the largest user loses a connection** | A full server scans its organizations for each new connection |

The same rule applies among an organization's keys, so a stolen client key cannot disconnect its validator, and among the
source addresses of handshakes. The largest honest member has about 175 connections: 64 nodes with two pools each,
13 aggregator processes and 33 of an audit. The total rose to 16,384, which leaves each of 300 members 54.

## The size of a decoded request

Walking each decoded request would cost time on every call, so a request in progress counts as a multiple of its
encoded length. My first guess was 24. `tracemalloc` gave 12 for integers, 20 for two ASCII characters, and 28 for one
character outside Latin-1, so it is 32. A 1 MiB record then uses half of the 64 MiB.

## Not covered

What a service keeps after a synchronous handler has returned, such as a validator's batch of consensus messages, and
the shard buffers, are limited by that service.
