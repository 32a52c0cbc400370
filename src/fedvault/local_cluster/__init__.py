"""A whole consortium on one machine, with one process per server."""
