# A test network on one machine

## Problem

Users run over WAN links. CI and the headline figure ran on loopback, where a burst takes 3 s, against 25 s on separate
machines (journal 80). Work on the aggregators' links needs a network that starts in seconds.

## Decision

Each member gets an anonymous network namespace, a veth pair to a router namespace, and a `tbf` in each direction. Only
descriptors and processes hold the namespaces, so the kernel removes them after SIGKILL; `ip netns add` would leave mounts.
The benchmark calls `unshare` and `setns` itself, so the launcher still forks all servers of a role from one import, and a
server that a fault script restarts returns to its member's namespace.

Delay and loss come from one Python relay for each sender, on a TUN device. The development kernel has no `netem`. A second
implementation that most users' kernels would select, and that no test here could run, was left out.

| Relay, in a burst of 7 members on a busy machine; one run each | Relays' CPU time | Round trips between regions |
| --- | --- | --- |
| Wakes for each packet | 8.1 s in 8.7 s | 1.3 to 1.6 ms too long |
| Wakes at most once a millisecond (chosen) | 5.4 s in 7.6 s | 0.3 to 0.6 ms too long |

At 40 members the relays use 2 to 3 cores, or 6 to 7 with 1,500-byte packets. The default of 15,000 bytes at scale 4 gives
the packet counts of the separate machines' 60,000 bytes.

## The network against its profile

`python benchmarks/network.py`, 40 hosts at scale 4, on a 32-core virtual machine that ran nothing else; one run each:

| | `equal` | `--mtu 1500 --loss-percent 0.1` |
| --- | --- | --- |
| Start | 0.9 s | 1.1 s |
| Round trips for 20, 37.5, 55, 72.5, 90 and 2 ms | 19.6, 37.2, 54.9, 72.5, 89.9, 1.1 | 20.1, 37.6, 55.2, 72.7, 90.1, 1.1 |
| Lost of 200,000 datagrams | 18, expected 20 | 215, expected 200 |
| One TCP flow over 90 ms, share of the limit | 98.3% | 66.2% |
| One host to all; all to one | 100.1%; 98.3% | 99.9%; 104.3% |
| All 40 links full in both directions | 99.0%; 8 of 589,000 packets over 5 ms late | 69.6%; 12% of the packets late |

The script counts bytes as the receiver reads them in a 3 s window, so bytes that waited for a retransmission can lift a share
over 100%. Its first version ran all flows as threads of one process, and reached 83% in the last row on a busy machine.

## Limits

- The relays do not carry 40 full links of 1,500-byte packets at scale 4. The report counts late packets and warns above 5%.
- A namespace's default congestion control must be in the machine's `tcp_allowed_congestion_control`. That had only Reno and
  BBR here, and the test network changes no setting of the machine, so CUBIC was not measured until routes were locked ([150](150-figures-to-beat.md#cubic)).
- The scale does not apply to limits in bytes: an aggregator of 0.1 reads 8 updates of 15 MB at a time, but 2 of 60 MB.

## Stock hosts

Release 0.2 needs 42 to 54 s from close to model on separate stock machines, and the `equal` profile showed none of it: it has
BBR, large packets, and links that are scaled while TCP's windows are not. The profiles `stock`, `tuned` and `jumbo` are unscaled.

A namespace cannot have its own list of allowed algorithms, and `rmem_max` and `wmem_max` are read-only in it. So `stock` locks CUBIC
on each host's routes, which overrides a socket's request at both ends, and sets `tcp_rmem` and `tcp_wmem`. A program that set
`SO_RCVBUF` or `SO_SNDBUF` could still get more here than on a stock host.

At 1,500 bytes the relays used as much CPU time as everything else together. Their TUN devices now have segmentation offload, so
one read returns up to 64 kB of consecutive segments. The gap to the next loss is drawn in segments, and only a frame that contains
a loss is split: 1% loss gave 116 lost packets of 12,098, and 114 retransmissions. As with a real card's receive offload, one
acknowledgement covers a frame, and a full queue drops a whole frame.

8 members x 60 MB, arrivals over 5 s, on 3 cores of a shared machine; one round each, on commits in which the reads also changed:

| Relays' CPU time in a round | `stock` | `tuned` |
| --- | --- | --- |
| One packet for each read | 43.4 s | 43.4 s |
| Segmentation offload | 20.9 s | 6.7 s |

With the first relay, those cores bounded both profiles at 14 s, and hid the difference. With the second, bc2ea0d took 7.0, 8.2 and
12.2 s from close to model on `stock`, and 3.2, 3.5 and 5.3 s on `tuned` (arrivals over 20 s, no audit reads, the same cores; 10 to
13% of the packets were late). That is the collapse, but less than the 20 s that an earlier measurement of 8 members gave for CUBIC.
