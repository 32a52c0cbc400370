# Name lookups

## Problem

libuv runs two lookups at a time, and 0.1 started one for each port of a host. With 4 members and a mock `getaddrinfo`
that fails after 10 s for one member's name (one run each, on a shared machine):

| | `submit` by another member | `doctor` |
| --- | --- | --- |
| 0.1 | 30.4 s | Exit status 1: "4 of 16 storage servers are ready" |
| One thread for each name | 1.0 s | Warnings about that member's servers only |

## Options

Only the last was built.

| Option | Drawback |
| --- | --- |
| A larger thread pool | A member has up to 66 names and can change them, so 13 members fill any fixed pool. `ThreadPoolExecutor` also joins its threads at exit. |
| A timeout alone | `getaddrinfo` cannot be interrupted, so the thread stays occupied. |
| A thread quota per organization | An endpoint does not name its owner, and aggregator workers have no config. |
| c-ares | Another compiled dependency, which bypasses the host's NSS modules. |
| **One daemon thread for each name in progress** | No fixed bound: the count is the number of distinct names that the process dials during one system timeout. |

`test_unanswered_names_delay_no_other_host` connects beside 500 lookups that never return.

## Timeouts and the cache

The first lookup gets 6 s, not the 3 s of a connection attempt, because glibc asks its second name server after 5 s.
Every connection looks its name up again, and uses the last addresses after 0.25 s or a failure. Answering from the cache
at once would send the first call after a changed record to the old address. Failures are not cached, because a call that
is made long afterwards would fail for a fault that has ended.

## Found on the way

A pool never forgot an endpoint. A member that kept changing its names, and kept the old connections open, cost every peer a
descriptor for each name. A pool now closes its least recently used idle connections beyond 4,096 endpoints, or a quarter
of the descriptor limit (`test_member_that_changes_its_name_often_leaves_few_connections`).
