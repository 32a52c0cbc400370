"""A storage node does not adopt the mount point of a disk that is not mounted."""

from pathlib import Path

import pytest

from fedvault.errors import InvalidInputError
from fedvault.services.storage.adoption import check_mounted


def test_directory_at_or_below_an_unused_mount_point_is_refused(tmp_path):
    fstab_path, mount_point = tmp_path / "fstab", tmp_path.resolve() / "disk 1"
    check_mounted(mount_point, fstab_path)
    lines = [
        "a / ext4",
        "proc /proc proc",
        f"#b {tmp_path} ext4",
        "",
        rf"c {mount_point.parent}/disk\0401/ ext4",
    ]
    fstab_path.write_text("\n".join(lines))
    for directory in (mount_point, mount_point / "storage-0"):
        with pytest.raises(InvalidInputError, match="disk 1 is not mounted"):
            check_mounted(directory, fstab_path)
    check_mounted(tmp_path / "disk 10", fstab_path)
    check_mounted(Path("/proc"), fstab_path)
