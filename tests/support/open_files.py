"""The contents of files that have no name."""

import os
from contextlib import suppress
from pathlib import Path


def read_open_files(directory, pid="self"):
    """Return the concatenated contents of the files in `directory` that process `pid` has open."""
    contents = b""
    for path in list(Path(f"/proc/{pid}/fd").iterdir()):
        with suppress(FileNotFoundError, IsADirectoryError):
            if os.readlink(path).startswith(str(directory)):
                contents += path.read_bytes()
    return contents
