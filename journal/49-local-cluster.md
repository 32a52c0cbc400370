# Starting and stopping 205 processes

## Starting
Each server spends most of its start importing the same modules. Time until all 205 processes are ready and model 0 (12 KB)
is certified, on 2 pinned cores of a busy machine, without cached bytecode for our own modules, run alternately:

| Method | Ready, s | Servers' CPU, s | Proportional set size, MiB |
| --- | --- | --- | --- |
| One `fedvault serve` per process | 82.4, 76.3, 68.9 | 157, 146, 132 | 5,227-5,232 |
| One importer per role, which forks | 24.7, 29.8, 28.8 | 42, 51, 49 | 2,634-2,710 |

Forking is 2.6x as fast and halves the memory. `gc.freeze()` precedes the forks; its gain alone was not measured. There is
one importer per role so that validators never map numpy. The cost: a service module may create no thread or secret at
import, and `ps` shows the launcher's command line. The remaining time was not profiled; the likely cause is the 8,000 TLS
handshakes, since each storage node asks every validator for a read barrier.

## Which processes run
| Option | Problem |
| --- | --- |
| A pid file | After a crash or reboot the pid may be another program's |
| Pid and start time from `/proc` | Also needs the boot id, and a case for zombies |
| The data directory's lock | Tests empty or replace that directory, and `flock` does not name its holder |
| **A POSIX lock on `run/NAME.lock`, read with `F_GETLK`** | None found. The kernel names the holder, and drops the lock at exit |

The lock also settles concurrent starts: the loser exits. `F_GETLK` reports pid 0 for a holder in another PID namespace,
which `kill` would take as our own process group, so it is ignored. A `stop` could miss a process that was forked but held
no lock yet. Launchers therefore inherit a shared lock on the cluster directory, which `stop` first takes exclusively.

## Ports
Outgoing connections take ports from 32768, and could take a stopped server's. Ranges come from 10000 to 32000. Testing
that a range is free is racy between parallel tests, so each block of 20 ports is reserved by binding an abstract socket
name. It has the same scope as the ports and leaves no file behind.

## Cleanup
`finally` does not run after SIGKILL or an out-of-memory kill, and the servers are detached. A guard process waits on a pipe
and cleans up when the pipe closes. The demo and every test cluster use it.

## Bug
The validator and the `serve` wrapper each locked the data directory. Two `flock` calls on different descriptors conflict
even within one process, so no validator could have started. Found by reading; there is now one function.
