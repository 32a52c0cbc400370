"""Timed rounds on a local cluster."""
