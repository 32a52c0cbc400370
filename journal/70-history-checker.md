# The history checker

## Problem

Unit tests and the simulator are written with the code, so they share its misunderstandings. We needed a check that
knows only the promises and the public client, and that runs against real processes, real disks and real sockets.

## How an answer is judged

| Option | Verdict |
| --- | --- |
| A general linearizability search over a model of the ledger | Not built. It is exponential in concurrency, and 41 clients make about 70,000 calls in a run. |
| One hand-written staleness rule per pair of operations | Not built. Eight operations give dozens of pairs, and each new refusal adds more. |
| Each answer as an interval of ledger prefixes | Chosen. |

The ledger publishes its own total order, so no search is needed. After the run, the final log gives an index to every
certificate, revocation, close, model and piece of evidence. An answer *shows* some of those records and *denies*
others: "latest is round 7" shows model 7 and denies model 8; `round_closed` shows the close; `not_found` denies the
certificate. Two rules then cover every operation: an answer must not show a later record than one that it denies, and
must not deny a record that any call had shown before it started. That is one sort and one binary search per call.

The final log comes from the system under test. It cannot hide a loss, because every `saved` that a client recorded must
be in it, nor a fork, because every validator's own log at any time must be a prefix of it.

## Independence

The checker encodes payloads itself from the format page, so it knows each fingerprint before the call and records it
with the call's start. A client that is killed in mid-call leaves a start without an end, which may or may not take
effect. Models are recomputed in plain float64 with `numpy.linalg.norm`, not with the product's fixed-point kernels, and
must agree to half a float32 step. One test records a scripted session and applies 25 corruptions, at least one per
check; each must fail its check. One of them moves a single model element by two float32 steps.

## Searching disks for plaintext

Searching every file for samples of each of 15,000 updates is quadratic. Instead, every update leaves 6 of each 64
elements unchanged. Their delta is zero, so those bytes of model 0 occur in every update and every model, and 8 fixed
strings are enough. The test plants the first tenth of an update, which is one unencrypted data shard, and the scan finds it.

## Partitions on one machine

| Option | Verdict |
| --- | --- |
| Firewall rules or network namespaces | They need privileges that a test cannot assume. |
| A proxy per server, without knowing the caller | Only inbound cuts. A client could never be on the minority side with its own validator, which is where stale reads occur. |
| A proxy that finds the caller's process from the source port | Not built: a scan of the kernel's socket table for each of thousands of connections. |
| A proxy, and one loopback source address per member | Chosen. A 20-line `sitecustomize` binds the address. |

A stalled proxy is harsher than a cut link: the kernel still acknowledges, so TCP timeouts never fire and only the
product's own timeouts can help.

## What the faults may do

Outages may exceed every tolerance. Disk damage may not, or a loss would prove nothing. The first design let a damaged
node count again as soon as it reported ready, but a corrupt shard is invisible until it is scrubbed. So a run has
phases: each has a fixed budget of damage, and ends with a scrub, full redundancy and a new round. That also tests
progress ten times in a run, not once.
