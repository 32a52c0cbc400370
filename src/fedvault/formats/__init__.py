"""Signed statements, records, blocks and their canonical encoding. Pure."""
