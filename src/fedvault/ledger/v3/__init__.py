"""The rules that only blocks up to ledger version 3 follow, and the upgrade to version 4."""
