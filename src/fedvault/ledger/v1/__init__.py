"""What only a version 1 ledger needs: its stored blocks still execute, and one record upgrades it."""
