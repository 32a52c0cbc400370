"""An organization's home: its keys, its public file, and what it has signed and trained from."""
