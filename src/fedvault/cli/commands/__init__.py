"""One module per group of commands. Each imports its dependencies inside the command functions."""
