# The start-up cost of commands

Targets: `--help` under 0.2 s, and `submit` of 60 MB under 0.5 s above the API's time. All figures are from a 32-core virtual
machine that ran other work, so compare only within a row or table.

## Changes, each by itself
| Change | Before | After |
| --- | --- | --- |
| Commands import their dependencies inside the function | 0.21 s more to import the client, 0.09 s for the adapter reader | `--help` imports only click; a test enforces it |
| `OPENBLAS_NUM_THREADS=1` | `import numpy` spins for 3.2 CPU s | 0.1 CPU s |
| `gc.freeze()` before exit (import and exit only, median of 10) | 0.415 s | 0.312 s |
| No huge pages in one-shot commands (`submit`, 60 MB, alternately) | 1.34-2.20 s, 8 runs | 0.67-0.80 s, 6 runs |

The last was a surprise. Huge pages cut the page faults from 43,700 to 8,600, and a loop that touched 144 MiB took 0.006-0.064 s
with them and 0.10 s without. But `submit` spent 0.65-1.6 s in the kernel with them, and 0.14-0.20 s without. The probable cause
is that the guest returns free 2 MiB blocks to its host, which must back each one again; the loop reused memory that had just
been freed. A long-lived client reuses its buffers and keeps huge pages. On bare metal a command would lose up to about 0.1 s.

A wrong first measurement: the shell had `PYTHONDONTWRITEBYTECODE` set, so each run compiled our modules.

## Result
Seven members, default settings, median seconds. `submit` has 8 runs, the API 6 and the others 3. `--help` takes 0.10 s.

| Command | 12 KB | 60 MB |
| --- | --- | --- |
| `Client.submit_update`, connected | 0.04 | 0.23 |
| `submit` | 0.39 | 0.72 (maximum 0.76) |
| `model get` | 0.37 | 0.54 |
| `update get` | 0.29 | 0.58 |
| `revoke`, `round show`, `evidence list`, `ledger log` | 0.26-0.28 | 0.22-0.25 |
| `cluster status`, `governance status`, `storage status` | 0.26-0.33 | 0.26-0.28 |
| `doctor` | 0.38 | 0.36 |
| `audit replay` | 0.49 | 4.2 |

`submit` adds 0.49 s, which only just meets the target. About half of that is imports.

## A crash at exit
One of these runs ended with SIGSEGV after printing its result, with "memoryview has 1 exported buffer". The TLS context kept
cffi pointers that were exported from memoryviews. When both are garbage in a cycle, CPython may clear the memoryview first, and
crashes when the pointer is released. It could also have hit any program that dropped a `Client`. The pointers now export from
the underlying mappings. A first test did not reproduce it; one that controls the order of creation does so every time.

## A lost SIGTERM

A test that terminates `audit export` hung once under load. The command's standard error had the cause: the signal's
`KeyboardInterrupt` was raised inside a weak reference callback, where Python prints and discards exceptions. Any command could
so ignore Ctrl-C. `sys.unraisablehook` now sends the signal again, and a test raises it inside a finalizer.
