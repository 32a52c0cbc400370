"""The demonstration that `fedvault demo` runs."""
