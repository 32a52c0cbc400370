"""The validator, storage node and aggregator processes."""
