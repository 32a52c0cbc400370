# 2400. One port for each member

## Problem

A member was 6 services with a port each, so a trainer among 40 members needed 205 outbound rules, and port 443 took six IP addresses.
Sharing a port must not put a process into the path of the shards, nor make one server's pause or death another's.

## Options

| Option | Why not |
| --- | --- |
| One process for all roles | Consensus timers would share the GIL with shards, and one failed `fsync` would stop every role. |
| A TCP proxy in front | Every byte crosses it. The [gateway](2401-gateways.md), which is such a process, costs 1.5 to 1.9 CPU seconds a GB. |
| `SO_REUSEPORT`, and servers that pass on what is not theirs | A paused server would stall a share of everyone's connections. |
| A front inside `serve all` | `cluster start`, `serve ROLE` and a change of address would each need their own way to start it. |
| A front only if the config shows a shared address | A server with an empty disk has an old config, and two servers would race for the port during a move. |
| The target in SNI | Proxies compare SNI with the `CONNECT` host. ALPN also takes a list: the key first, then the server's name. |

Only the chosen design was built, so the other rows are arguments and not measurements.

## Choice

Every server attaches to a *front* through an abstract Unix socket, and the one that can bind that name starts it. The front reads the
ClientHello, passes it with the socket by `SCM_RIGHTS`, and exits with its last server. It needs no configuration, so `serve all` is only a
supervisor, and `cluster start` did not change. It is an orphan, so that a signal to one server's process tree misses it.

- A route without a server gets the alert `unrecognized_name`, which the client treats as a refused connection.
- A call can also name the server. A client with a validator's old key therefore still learns that the key has changed.
- Two processes cannot have the same route, as they could not have the same port. That keeps a second validator from voting.
- Incomplete hellos, and the connections of each busy server, wait in separate bounded queues, where the largest source loses its oldest.
- Ledger version 4 lets one member's servers share an address. Only an aggregator's machines, which share a key, cannot.

## Cost

`python -m benchmarks.shared_port` on 3 cores of a busy machine, three alternating runs of 3,200 connections with one call each:

| CPU microseconds a connection | Client | Server | Front | A refusal, in wall time |
| --- | --- | --- | --- | --- |
| Own port | 1352, 1414, 1447 | 1071, 1128, 1133 | | 211, 205, 228 |
| Shared port | 1504, 1440, 1457 | 1146, 1111, 1158 | 199, 166, 198 | 771, 809, 754 |

The front adds about 7% to a handshake, and nothing to a byte. The 170,000 sockets of a stock round are 85,000 connections, which later
rounds reuse: 16 CPU seconds once, or 0.4 s on each of 40 hosts. Their number is unchanged.

A local cluster of 40 members had 43 fronts with 247 MB of proportional memory. They used 3.8 CPU seconds until all servers were ready, and 4.4 more for
a masked round of a 12 kB model, with a new client for each member, and four runs of `doctor`.

## What remains

- A dead server's refusal takes two round trips instead of one, and a ClientHello.
- `bench` counts process trees, so its CPU figures omit the fronts.
- A local user who takes the abstract name first keeps the servers from starting, also on a port below 1024. The error names that user.
- The front has no log. Its servers log its exit.
