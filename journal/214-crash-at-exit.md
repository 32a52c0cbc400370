# A client that is never closed can crash its process at exit

## Problem

One of five benchmark members ended with signal 11 in a test run, after its last round and with nothing on standard error. That script never
closes its `Client`, like many users' scripts. The client's event loop is a daemon thread, so it still runs while the interpreter finalizes.

## Reproduction

| Script: read a model, then exit without `close` | Crashes |
| --- | --- |
| Exit around the time at which the client opens its idle connections | 0 of 400 |
| The C library sleeps for 2 s after finalization, as a descheduled process would | 2 of 16 |
| The same, with the fix | 0 of 96 |

My first guess was a race between a handshake and OpenSSL's cleanup, which the first row tried to hit. The second row suggests that the loop must
wake only after finalization has ended: one that wakes earlier is stopped when it asks for the interpreter lock. I took no native stack, so the
faulting function is unknown. A loaded host widens that window, which fits a failure that appeared once, in a parallel test run.

## Decision

An `atexit` handler closes every open client, and joins its thread. It is registered at import, so handlers that a program registers later can
still use their clients. A non-daemon thread would hang the same scripts instead. Closing the client in the benchmark would have hidden the fault.

The test asserts that no thread is left at the end of the exit handlers, which does not depend on timing. Tests now enable `faulthandler` in
their subprocesses. The resolver's daemon threads stay: they return from `getaddrinfo` through the interpreter's own lock call, which ends them safely.
