"""How `cluster start` passes its archive to the storage nodes, through their launcher's environment."""

import os

import msgspec

from fedvault.services.archive_settings import ArchiveSettings

_VARIABLE = "FEDVAULT_LAUNCHER_ARCHIVE"


def create_archive_environment(settings: ArchiveSettings) -> dict[str, str]:
    return {_VARIABLE: msgspec.json.encode(settings, enc_hook=str).decode()}


def read_archive_environment() -> ArchiveSettings | None:
    text = os.environ.get(_VARIABLE)
    return (
        msgspec.json.decode(text, type=ArchiveSettings, dec_hook=lambda kind, value: kind(value))
        if text
        else None
    )
