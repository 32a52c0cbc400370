"""The storage node: uploads, reads, repair, scrubbing and garbage collection.

A node checks an upload's statement, round and hash table before it accepts the bytes. It verifies the shard,
syncs the file and its directory, and only then signs a receipt. It serves a model only once that is
certified, and `access` decides who gets which shards.

Repair has no coordinator. `ledger.storage.repairers` orders a blob's holders, and `repair.repairer_election`
decides when the next one takes over. The repairer rebuilds all missing shards in one pass, blobs with the
least redundancy first, and checks them against the certified shard root. It sends each to the next node of
the blob's ranking, and commits the moves under the rules of `ledger.storage.repair`. `repair.repairer` orders
the queue, `repair.repair_jobs` runs each attempt, and `repair.node_states` tracks the declarations that an
attempt waits for.

Five checks find damage: the inventory and the scrub (`maintenance.scrubber`), each read from disk, and the
challenges and parity checks of other members' nodes (`maintenance.challenges`). A failed challenge counts
only for a model or a round's input, and only while `data_shards` other holders pass theirs, so an unreadable
blob gets no node declared lost.
"""
