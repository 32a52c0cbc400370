"""PEFT adapter directories, the adapter spec and the canonical payload."""
