"""A test network on one machine: link limits, delay and loss inside private network namespaces."""
