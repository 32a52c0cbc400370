"""One round on one aggregator machine, as a state machine. Pure."""
