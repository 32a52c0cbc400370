"""Submitting updates, and verified reads of the ledger and of blobs."""
