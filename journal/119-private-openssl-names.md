# Fewer private OpenSSL names

## Problem

`network/tls.py` used 62 names of `cryptography`'s private binding, among them the certificate setters that pyOpenSSL has
deprecated. Its CFFI callbacks also need writable executable memory, so the transport did not start under `PR_SET_MDWE`
(`test_transport_needs_no_writable_executable_memory`).

## The certificate

| Option | Cost |
| --- | --- |
| `cryptography.x509` at each start | 18 to 29 ms more CPU time in every command, on 200 to 270 ms of imports (5 runs, shared machine) |
| `cryptography.x509` when a key is created | A second file for each key, which homes of 0.1 lack and read-only homes cannot get |
| **The fixed bytes of that library's output, with the key and a PyNaCl signature** | Six constants. Ed25519 is deterministic, so a test compares the result with the library's, byte for byte. |

47 names remain, and none builds a certificate. They configure a context, load a key, run the handshake and move records,
which is where journal 20 measured the gain. The bound `cryptography<52` stays: that release does not exist to be tested.

## The callbacks

`ctypes` callbacks work under `PR_SET_MDWE`, with both the pyenv and the conda-forge interpreter, and CFFI accepts their
addresses. Commands already import `ctypes`. So the restriction is removed instead of documented. SELinux was not tried.
