"""The validator process: it executes a replica's effects and answers clients."""
