# Which TLS library, and how to drive it

## Problem

A round moves 13 GB over TLS. At the 1.5 to 2.0 CPU s/GB that the design measured, that is 20 to 26 of the
round's 40 to 54 CPU seconds. The ledger also holds keys, not certificates, and membership changes at run time.

## Options

`taskset -c 24-31 python benchmarks/tls_options.py --pairs 8`: 8 sender and receiver pairs on 8 cores of an AMD
EPYC virtual machine, blocking loopback sockets, Reno, 6 MB bodies that rotate through 120 MB. CPU s/GB over both
ends, median and range of 5 alternating runs.

| Option | OpenSSL | CPU s/GB | What it pays for |
| --- | --- | --- | --- |
| TCP without TLS | | 0.50 (0.45 to 0.51) | the floor: two kernel copies |
| `ssl` on the socket | 3.0 | 1.86 (1.74 to 2.04) | system calls for each 16 KiB record; older AES-GCM code |
| `ssl` with `MemoryBIO` | 3.0 | 1.66 (1.52 to 1.83) | a copy into the BIO, a new `bytes` per chunk; older AES-GCM code |
| pyOpenSSL on the socket | 4.1 | 1.52 (1.37 to 1.70) | system calls per record; `recv_into` allocates and copies |
| `cryptography`'s binding on the socket | 4.1 | 1.21 (1.10 to 1.32) | system calls per record |
| the same with `TCP_CORK` | 4.1 | 1.21 (1.13 to 1.23) | |
| **the binding with memory BIOs** | 4.1 | **1.01 (0.95 to 1.05)** | one system call per 256 KiB |
| the whole transport (`benchmarks/transport.py`, 8 copies) | 4.1 | 1.09 (0.98 to 1.19) | framing and the event loop add 8% |

The `ssl` rows use AES-256-GCM, because `ssl` cannot select a TLS 1.3 cipher suite. `ssl` on a non-blocking socket
was not run: it makes the same system calls as the blocking row, plus polling. The binding exposes neither
read-ahead nor buffer BIOs, and this kernel has no kernel TLS.

AES-256-GCM in the chosen design costs 1.35 against 1.32 for AES-128-GCM (both with BBR): within the noise. In a
profile the cipher is 13% of the samples, `memmove` 14% and the kernel 39%. We use AES-128-GCM, the mandatory suite.

## Decision

`network/tls.py` calls the OpenSSL that `cryptography` bundles, through the CFFI binding that it ships for
pyOpenSSL. OpenSSL does the handshake and the whole record layer; we only move bytes.

- Receiving: one `recv_into` a buffer shared by all connections, wrapped without a copy in a read-only BIO, then
  `SSL_read` with the caller's buffer as its destination. A writable BIO would keep its 256 KiB high-water size for
  each of 200 connections. The two were equally fast within the noise (0.59 and 0.68, one pair).
- Sending: `SSL_write` per record, drained at once into a shared buffer, then one `send`.
- An idle connection takes 37 KB in the server. `SSL_MODE_RELEASE_BUFFERS` costs no measurable time (1.09 with,
  1.11 without).
- The private key goes from memory to OpenSSL, and never into a file. Any self-signed certificate passes the verify
  callback; the key in it is the identity, and authorization is a live callback. `ssl` would need a trust anchor per
  member, and a new context for each removal.

Importing pyOpenSSL only to create contexts would add about 50 ms and 3 MB to each of 205 processes, and
`cryptography.x509` for the certificate about 35 ms and 2.6 MB. The transport itself imports in 37 to 52 ms, and a
process with it, asyncio, msgspec, PyNaCl and BLAKE3 has 33 MB resident.

**The cost:** the binding is not a stable API, and pyOpenSSL has deprecated the certificate-building calls that we
use. `pyproject.toml` therefore bounds `cryptography` below 52, as pyOpenSSL does; the tests pass on 50.0.2 and
51.0.1. When the bound is raised and those calls are gone, `_create_certificate` moves to `cryptography.x509`.

## Handshake

A handshake and first call take 1.06 ms in the client and 0.80 ms in the server (both on one core, median of 9),
against 8 to 10 ms in the design's measurement. With X25519 alone they take 0.86 and 0.67 ms. We keep the hybrid
X25519MLKEM768 exchange, since connections are kept. There is no session resumption.

## Wrong guesses

- Single-pair runs could not rank the options: one variant gave 0.77 to 1.61 over 11 runs. The receiver sleeps
  after each chunk, and waking an idle virtual CPU costs a variable amount. Saturating 8 cores, which is also what
  a burst round does, narrowed the range to about 10% either way.
- `TCP_CORK` looked like a 20% gain for one pair with BBR (0.81 against 1.03), and gained nothing under saturation.
- Huge pages for the source and destination gained nothing (1.16 against 1.00, one pair, within the noise).
