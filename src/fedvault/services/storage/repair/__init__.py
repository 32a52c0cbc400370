"""Rebuilding shards, moving them to new holders, and the election of a blob's repairer."""
