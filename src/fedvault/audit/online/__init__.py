"""The audits and exports that read from a running consortium."""
