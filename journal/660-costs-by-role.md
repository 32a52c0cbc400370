# Requests and bytes by role

## Problem

Most of a round's CPU time is Python's work for each request, but `bench` reported only CPU time, which changes with the machine's
load. No test noticed a change that doubled the requests.

## Decision

Each server counts its requests by type, with one dictionary update for each, and returns the counts on request in its status.

Bytes come from the kernel's counters of each process's sockets, through `sock_diag`. Counters in the transport were not built:
they would have to be collected from clients and worker processes too, and release 0.2 could not be compared. Parsing `ss -tinp`
worked, but needs iproute2 and scans every process for each namespace. The cost is that a connection which closes during a round
is missed, and that a member's traffic to its own servers counts.

`tests/cluster/test_round_costs.py` bounds the least of three bursts, because load only adds requests. Bursts of 4 MB updates with
two storage nodes for each member, on a shared machine, for each update:

| | 7 members | 14 members |
| --- | --- | --- |
| Validators' requests, without consensus messages | 56 | 105 |
| Storage nodes' requests | 107 | 279 |
| Aggregators' requests | 49 | 98 |
| Updates' worth that members send; receive | 1.71; 1.01 | 1.49; 1.02 |
| Updates' worth that aggregators receive | 3.08 | 4.86 |

Consensus messages have no bound: at 14 members they went from 237 to 527 for each update as the round went from 3.7 to 7.5 s.
