"""Checks that a changed export fails its verification."""

import os

import pytest

from fedvault.audit.checks import CheckError
from fedvault.audit.verify import verify_export


def get_failed_check(path, consortium):
    with pytest.raises(CheckError) as caught:
        verify_export(path, consortium.genesis)
    return caught.value.check


def assert_every_byte_matters(path, export_path, consortium, step=1, matches=True):
    original = path.read_bytes()
    with open(path, "r+b", buffering=0) as file:
        for offset in range(0, len(original), step):
            os.pwrite(file.fileno(), bytes([original[offset] ^ 1 << offset % 8]), offset)
            get_failed_check(export_path, consortium)
            os.pwrite(file.fileno(), original[offset : offset + 1], offset)
    for data in (b"", original[:-1], original[1:], original + b"\0", original + bytes(4), original * 2):
        path.write_bytes(data)
        get_failed_check(export_path, consortium)
    path.write_bytes(original)
    assert verify_export(export_path, consortium.genesis).matches is matches
