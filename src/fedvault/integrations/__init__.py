"""Bridges to training frameworks. Each module imports its framework, which is an optional extra."""
