"""Verified reads of models and updates, and the home's copy of the last model."""
