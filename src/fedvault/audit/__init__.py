"""Offline verification of rounds, of the whole ledger and of single records, and the exports that feed it.

Only `live`, `readers`, `export`, `replay` and `queries` use the network. No other module here imports them.
"""
