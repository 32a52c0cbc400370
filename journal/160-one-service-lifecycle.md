# One lifecycle for the three servers

## Problem

A design review found that the validator, the storage node and the aggregator each had their own code to claim the data
directory, select a key and an address, listen, and restart. The copies had diverged without a reason: only the validator's
service took the directory's lock, and `serving.py` took it for the other two, with a test of the role's name.

## Options

| Option | Result |
| --- | --- |
| A base class with a method for each step | Not built. The roles open their stores in different orders and recover from different errors, so most methods would be overridden. |
| One function that claims the directory and repeats `serve` | Written first. The aggregator keeps its ledger client across restarts, and must create it between those two steps. |
| The same restart condition for all three | Rejected. A storage node that lacks its new key would stay ready, and sign invalid receipts. |
| `claim_directory`, `ServerIdentity`, `run_server` and `run_with_restarts`, composed by each service | Chosen. |

We expected less code. The source grew by 92 lines: the roles and `serving.py` lost 37, and `lifecycle.py` gained 126.

## What still differs

| | Validator | Storage node | Aggregator |
| --- | --- | --- | --- |
| `adopt`, for a directory without a marker | Checks the votes and the chain, and writes it | Restores the trash; the marker follows the catch-up | Writes it |
| Restarts when | The home has the new key, or the address is new | Its endpoint changes at all | As the validator |
| A historic address | Waits while `is_catching_up`; a key does not ([57](57-halts-at-epoch-changes.md)) | `is_address_outdated` catches up after a failure to listen | Reads a barrier before it listens |

## A consequence of moving the lock

A storage node's lock used to outlast its event loop, and so its threads. Now the service releases it. Of the threads that
change files, a shard's write already delayed a cancellation, and a move to the trash did not. It now does, because a successor
could otherwise store a shard that the old thread then moves. This was found by reading, and not reproduced.

## Opening a client

Four command modules created a `Client` themselves. They now use `cli/client.py`, so `governance`, `keys` and the other commands
of `run_operation` show their stage on a terminal, and an audit's main process avoids huge pages as its workers do
([97](97-command-times.md)). The effect on times was not measured. Audits, `storage scrub`, `monitor` and `keys sync --watch` write
their own progress to standard error, and pass `shows_stages=False`. `doctor` and the demo use the Python API.
