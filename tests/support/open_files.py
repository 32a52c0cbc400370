"""The contents of files that have no name."""

import os
from contextlib import suppress
from pathlib import Path


def list_open_files(directory, pid="self"):
    """Return a path to each file in `directory` that process `pid` has open."""
    paths = []
    for path in list(Path(f"/proc/{pid}/fd").iterdir()):
        with suppress(FileNotFoundError):
            if os.readlink(path).startswith(str(directory)):
                paths.append(path)
    return paths


def read_open_files(directory, pid="self"):
    """Return the concatenated contents of those files."""
    contents = b""
    for path in list_open_files(directory, pid):
        with suppress(FileNotFoundError, IsADirectoryError):
            contents += path.read_bytes()
    return contents
