"""Verified answers about rounds, tasks, models and the store. They transfer no tensors."""
