"""Finding damaged shards, and deleting those that the ledger does not assign."""
