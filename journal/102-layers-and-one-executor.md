# Layers, and one block executor

## Layout

A design review of 0.1 found two package cycles and five packages with several jobs. Its target layout is built, with three changes:

| Proposed | Built | Reason |
| --- | --- | --- |
| `core/` above the five pure packages | They stay at the top | It would lengthen most imports of the project, and the purity test already names them |
| `admin/` with founding, governance and `doctor` | Three packages | They are three jobs, and on three layers: a local cluster needs founding only |
| The demo in `local_cluster/` | It stays in `cli/` | Nearly all of it is terminal output. The benchmark moved |

The test reads the layers from the table in `docs/architecture.md`, so the page cannot drift. It counts imports inside functions and
for typing. Only one import ran upward after the move: the aggregator used the client's blob lookup, which is now in `remote/`.

The move and the renames were two scripts, and each made one commit. Work in progress crossed them by running the same scripts.
Class names that remain doubled are the API's result types, which mean the same as the formats that they present.

## Executor

Validators, auditors and storage nodes each had a loop over a block's records, and chose the rules with the positional booleans
`verify_signatures` and `has_history`. The storage node's loop also lacked the checks on epochs and on records after a round's end.

`ledger/executor.py` now has the only loop. The choices follow from types: signatures are skipped for an `AcceptedBlock`, which
only a verified batch or a certified digest gives, and history checks for `PartialTables`. Rules still ask the transition, but no
caller can set either. A storage node keeps no history peaks, so it uses the executor's first half and checks the state digest.

`AcceptedBlock` is a subclass, not a wrapper, so the code that only reads or encodes blocks did not change. Decoding names the base
class, so nothing from the network can have the accepted type.
