"""The arithmetic of masked rounds, which docs/masking.md specifies.

`bounds`, `rounds`, `seeds` and `decision` do not load numpy, because the ledger's rules use them.
"""
