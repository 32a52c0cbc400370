"""Offline verification of rounds, of the whole ledger and of single records, and the exports that feed it.

Only the package `online` uses the network. No other module here imports it.
"""
