"""Reading a new model from its aggregators, as a holder or as a relay."""
