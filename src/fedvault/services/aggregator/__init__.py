"""The aggregator: one coordinating process, and worker processes that share its buffers."""
