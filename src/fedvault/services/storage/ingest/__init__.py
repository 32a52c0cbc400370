"""Receiving shards from trainers, and coding the payloads of those that send only once."""
