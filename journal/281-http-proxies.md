# Trainers behind an HTTP proxy

## Problem

Release 0.1 made 0 connections to the proxy of `HTTPS_PROXY`. [Roles](../docs/configuration.md#roles) removed a trainer's inbound ports, but a hospital's
machines often have no route except the proxy.

## Decisions

The tunnel is opened where a connection gets its socket, so clients and servers share one path, and mutual TLS is unchanged.

| Question | Choice | Rejected |
| --- | --- | --- |
| The proxy fails | The connection fails | Falling back to a direct one: it defeats the operator's policy, and hides the mistake until the firewall closes |
| Loopback addresses | Direct, unless `FEDVAULT_PROXY` is set | Always proxying: each local cluster would break in a shell that has a proxy for pip. Proxying them if the proxy is on loopback too: local forwarders to a corporate proxy are common. |
| The class of the error | `unavailable`, with a warning once and the cause in the timeout's message | `invalid_input` for status 407: it promises that nothing was sent, which is false in the middle of a submission |
| A malformed variable | An error at the first connection that would use it | At the start: a SOCKS proxy in the shell would stop local clusters |
| The URL | The credentials end at the last `@` | `urlsplit` on all of it: with the password `12/a`, the user becomes the host and 12 the port, and an error message would show them |
| The round trip for the scheduler | The duration of the TLS handshake, at most 0.3 s | The kernel's figure, which is that of the way to the proxy, and would shrink the window |

`is_loopback` accepted any name that starts with `127.`. A member could have chosen such a host name to make trainers bypass their proxy.
It now parses the address.

## The test

A count of tunnels does not show that nothing went directly. So the trainer runs in a network namespace whose only route leads to tinyproxy,
and first fails without the variable. The proxy allows only the ports that `fedvault firewall` printed in that state, and is replaced between two
rounds of one client. tinyproxy 1.11 answers wrong credentials with 401 and missing ones with 407, so both get the same advice.

## Not done

Throughput through a proxy was not measured. TLS to the proxy, NTLM, Kerberos and SOCKS are refused with a message. TCP keepalive reaches only the
proxy. One port for all of a member's servers would need a multiplexer in front of them; a trainer without servers does not need it.
