"""The validator, storage node, aggregator and inspector processes."""
