"""Encryption, erasure coding and chunk hashes of blobs. Pure."""
