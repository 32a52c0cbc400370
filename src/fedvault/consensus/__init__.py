"""Simplex consensus as a state machine: input events in, effects out. Pure."""
