# Sockets on ordinary hosts

## Problem

Each row is a test in `tests/unit/network/test_sockets.py` that failed before the change.

| Host | Before | Now |
| --- | --- | --- |
| A name with several addresses | "Connection refused" at all but the first | Every local one is bound |
| `--listen [::]:7400` | IPv6 only | Both families |
| A first address that drops packets | The next waited for the whole connect timeout | It starts after 0.25 s, and families alternate |
| Loopback | Reno and a default receive buffer, unlike every real link | The same options everywhere, with BBR if the kernel allows it |
| A low descriptor limit | Never raised | fedvault's own processes raise it, and connection counts are fractions of it |

Journal 22 measured that Reno saves 16% of the transport's CPU time on loopback. That gain is given up, so that tests run
what users run; I did not measure it again. A `Client` in a training process does not raise the limit, because other
libraries there may use `select`.

A forked child now closes its copies of the parent's connections, and a call of an inherited `Client` raises
`InvalidInputError` (`tests/cluster/test_forked_client.py`). The keys remain in the child's memory.

## Library code

| Candidate | Result |
| --- | --- |
| `loop.sock_connect` | Built and reverted. uvloop passes even a numeric address through its lookup threads: a process went from 1 thread to 5, and `test_stalled_client_does_not_mistake_its_own_delay_for_a_connect_timeout` failed, because the timeout came before the SYN. |
| `loop.sock_accept` | 202 loop iterations for 200 waiting connections. Ours takes 32 in each, and a busy server's iterations are long. |
| `loop.create_connection`, `loop.create_server` | They return transports, and journal 20's gain needs the socket. Not built. |
| aiohappyeyeballs | Another dependency for about 30 lines. Not built. |
| The kernel's inheritance of socket options | **Used:** the listener is configured once, and a test checks an accepted socket. |

## A name that resolves only to loopback

Debian's installer maps the host's own name to 127.0.1.1. Binding the wildcard address then would expose a consortium
that is meant to run on one machine under local names, and a refusal would stop one that 0.1 ran. So the server binds
what the name says, and both its log and `doctor` give the address and the two remedies.
