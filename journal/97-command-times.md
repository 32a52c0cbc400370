# The time of each command

Targets: `--help` under 0.2 s, and `submit` of 60 MB under 0.5 s above the API's time. [An earlier pass](52-command-start-up.md)
left `submit` at 0.49 s above it. **The machine was shared**, at a load average of 25 to 80 on 32 cores, and the command and
all 23 servers of a 4-member cluster were pinned to the same 4 cores. Compare only alternating runs.

## Where `submit` spent its time
Three traces: 0.20-0.28 s in imports, 0.06-0.08 s to read the adapter, 0.08-0.11 s to encode, and 0.35-0.49 s to connect,
upload and commit. Reading and encoding touch 150 MB of new pages, which a long-lived client has already.

Seconds from the first import to the encoded shards; 15 alternating runs each, medians:

| Change | Wall | CPU |
| --- | --- | --- |
| None | 0.470 | 0.481 |
| No garbage collection while the client is imported | 0.427 | 0.436 |
| A thread touches both buffers during numpy's import and the read | 0.370 | 0.492 |
| Both (kept) | 0.351 | 0.490 |

`MADV_POPULATE_WRITE` was tried first and dropped: 0.08 s instead of 0.095 s for 150 MiB. The cost is in providing the
pages, not in the traps, so only overlap helps. The thread uses `ctypes.memset`, which releases the GIL.
`--parent` now reads the parent into the payload's buffer instead of a third one; that was not timed by itself.

## Audit workers
`audit export` took 4.6 CPU s. Its workers' clients used huge pages, whose first touch is slow on this virtual machine.
Four alternating runs, wall (kernel) seconds:

| Command | Huge pages | Without (kept) |
| --- | --- | --- |
| `audit export` | 1.92-2.20 (2.9-3.6) | 1.12-1.34 (0.8-0.9) |
| `audit replay` | 1.32-1.73 (0.8-1.7) | 1.47-1.70 (1.1-1.4) |

`replay` shows no difference here, although it took 2.4 s in the run below. The cost of a huge page seems to depend on what
was freed just before.

## Result
Median seconds, wall / CPU of the command and the children that it waited for. `submit` has 8 and 12 runs, `--parent` 4 and
6, the API 3 and 5 and the others 3. The ledger had 4 and 6 rounds. The rows with * precede the change to the audit workers.

| Command | 12 KB | 60 MB |
| --- | --- | --- |
| `--help` | 0.10 / 0.10 | 0.08 / 0.08 |
| `completion` | 0.11 / 0.11 | 0.11 / 0.11 |
| `Client.submit_update`, connected | 0.05 / 0.02 | 0.30 / 0.17 |
| The same, a client's first call (1 run) | 0.09 / 0.04 | 2.28 / 1.31 |
| `submit --round` | 0.44 / 0.37 | 0.78 / 0.71 |
| `submit --parent` | 0.43 / 0.41 | 0.83 / 0.77 |
| `model get` | 0.35 / 0.35 | 0.64 / 0.59 |
| `update get` | 0.30 / 0.30 | 0.70 / 0.63 |
| `revoke`, `round show`, `evidence list`, `ledger log` | 0.26-0.31 / 0.24-0.30 | 0.29-0.35 / 0.29-0.33 |
| `storage status`, `locate`; `node drain`, `reinstate` | 0.30-0.36 / 0.25-0.32 | 0.26-0.39 / 0.24-0.36 |
| `storage scrub` | 0.34 / 0.28 | 0.59 / 0.27 |
| `governance status`, `list`, `propose`; `keys list`, `sync`, `rotate` | 0.25-0.32 / 0.22-0.28 | 0.29-0.38 / 0.29-0.37 |
| `doctor` | 0.42 / 0.41 | 0.42 / 0.40 |
| `audit impact`, `signatures` | 0.29-0.32 / 0.29-0.31 | 0.26-0.32 / 0.26-0.32 |
| `audit export-ledger`, `-certificate`, `-record` | 0.36-0.48 / 0.35-0.47 | 0.42-0.50 / 0.40-0.49 |
| `audit replay` * | 0.37 / 0.35 | 2.38 / 4.02 |
| `audit export` * | 0.43 / 0.40 | 2.16 / 4.63 |
| `audit verify` | 0.22 / 0.22 | 0.76 / 1.48 |
| `found show`, `cluster status` | 0.21-0.23 / 0.21-0.22 | 0.20-0.24 / 0.20-0.23 |
| `cluster init` | 0.63 / 0.56 | 0.80 / 0.64 |
| `cluster start` | 2.49 / 1.20 | 4.64 / 1.37 |
| `cluster stop` | 0.46 / 0.24 | 0.98 / 0.24 |

The other `found`, `governance` and `keys` commands ran only with the small adapter, in 0.2 to 1.0 s.

`--help` meets its target. `submit --round` adds 0.48 s in the median (its runs: 0.61-1.07 s), and `--parent` adds 0.53 s, a
miss. What remains is imports, and new connections. A client's first API call took 1.70 and 2.28 s in two runs, probably
because of huge pages again.

## A client's first submission
A member reads a model, trains for minutes, and then submits. So one second after `get_model()`, a member's client now maps the
two buffers on a thread, with the function that `submit` already used, and connects to the storage nodes. Giving up huge pages
would also have removed the cost, but might slow every later round; that was not tried.

Each run was a new process that read the model, spent 3.5 s and submitted 60 MB to 4 members. Old and new alternated, with the
machine otherwise idle:

| | First `submit_update`, s |
| --- | --- |
| Before | 1.46, 2.41, 2.55, 2.80 |
| After | 0.63, 0.70, 0.38, 0.68 |

A member's client that only reads holds these buffers too: 144 MB with the 10+4 code. One that submits without reading first
still pays for the pages.
