"""Mutual TLS, framing and connection pools."""
