"""Audit bundles and their offline verification."""
