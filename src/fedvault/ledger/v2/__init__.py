"""The rules that only blocks of ledger version 2 follow, and the upgrade to version 3."""
