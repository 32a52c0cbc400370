# Swap and core dumps

## Problem

An aggregator encrypts the slices that it writes to disk, but the kernel could write the same plaintext. The manual asked for swap to be
disabled. Only the systemd units disabled core dumps, so a container, a shell's `fedvault serve` and `audit replay` had the host's setting.

## Options

| Option | Verdict |
| --- | --- |
| **`RLIMIT_CORE` of 0, and an empty `coredump_filter`** | Chosen, for every command and server. The kernel ignores the limit when it pipes the dump to a program, and the filter then omits all memory. Workers inherit both. The Python API leaves its caller's process alone. |
| `PR_SET_DUMPABLE` | It also closes `/proc/PID/fd` to the same user, through which a replay's workers open their shared memory |
| **`MemorySwapMax=0` in the units** | Chosen. It covers workers and shared memory. |
| `mlockall` | An unprivileged process may usually lock 8 MB, and a round takes 2.4 GB |
| Encrypt the slices in memory | The key and the working buffers are swapped as well |
| Refuse to start on a host with swap | A process cannot tell reliably whether swap is encrypted, and the demo would fail on most laptops |

So outside the units, swap remains the operator's setting: no unprivileged process can exempt itself. A test reads both core dump settings of
every running server. `systemd-analyze` accepts the unit, but nothing ran under systemd or with swap.
