"""The inspector, which checks the norms of masked updates and holds their seeds."""
