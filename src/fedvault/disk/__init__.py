"""Durable files: the vote log, the ledger database, shard files and homes."""
