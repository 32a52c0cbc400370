"""Rules for who may sign a statement, and who holds which group key."""
