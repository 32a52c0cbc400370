"""Rules for where shards are, when they move, and the states of storage nodes."""
