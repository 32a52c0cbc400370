"""The type checker detects a skipped verification of a hash table or a shard."""

import re
import subprocess
import sys
from pathlib import Path

import fedvault

PACKAGE_DIRECTORY = Path(fedvault.__file__).parent
PROGRAM = """\
from fedvault.formats.blobs import Blob
from fedvault.shards.cipher import BlobCipher
from fedvault.shards.codec import decode_stripes, rebuild_stripes, try_rebuild_stripes
from fedvault.shards.hashes import verify_shard, verify_table

def use_reply(key: bytes, cipher: BlobCipher, blob: Blob, hashes: bytes, data: memoryview) -> None:
    table = verify_table(key, blob, hashes)
    shard = verify_shard(table, 0, range(1), data)
    verify_shard(hashes, 0, range(1), data)  # unverified
    decode_stripes(cipher, [shard], lambda _: [data])
    decode_stripes(cipher, [data], lambda _: [data])  # unverified
    rebuild_stripes([shard], {})
    rebuild_stripes([data], {})  # unverified
    try_rebuild_stripes(table, range(1), {0: data}, {})
    try_rebuild_stripes(hashes, range(1), {0: data}, {})  # unverified
"""


def test_mypy_rejects_exactly_the_unverified_arguments(tmp_path):
    command = [
        sys.executable,
        "-m",
        "mypy",
        "--strict",
        "--config-file=",
        "--cache-dir",
        tmp_path,
        "-c",
        PROGRAM,
    ]
    result = subprocess.run(command, cwd=PACKAGE_DIRECTORY.parent, capture_output=True, text=True)
    errors = re.findall(r"<string>:(\d+): error: (.*)", result.stdout)
    expected = [number for number, line in enumerate(PROGRAM.splitlines(), 1) if "# unverified" in line]
    assert [int(number) for number, _ in errors] == expected, result
    assert all('expected "Verified' in message for _, message in errors)


def test_each_verified_type_is_constructed_once():
    calls = [
        (path.name, name)
        for path in PACKAGE_DIRECTORY.rglob("*.py")
        for name in re.findall(r"\b(VerifiedTable|VerifiedShard)\(", path.read_text())
    ]
    assert calls == [("hashes.py", "VerifiedTable"), ("hashes.py", "VerifiedShard")]
