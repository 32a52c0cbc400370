"""The rules for records and blocks, and the proofs that verify them. Pure."""
