"""Which transfer starts when, and from which peer. Pure."""
