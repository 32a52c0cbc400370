"""The aggregator: the process that drives `coordination` on one machine."""
