"""The faults of a storage node's archive. The node reports each as a gauge, and `doctor` explains it."""

from enum import Enum

# In a node's data directory, this file names the archive that has its shards.
LOCATION_FILE_NAME = "archive-location"


class ArchiveFault(Enum):
    """A fault's `description` follows the words "the archive"."""

    UNCHECKED = "has not passed its first check yet", "Run `fedvault doctor` again in a minute"
    SLOW = "is slow", "Check the provider's status and limits, and the link to it"
    UNREACHABLE = (
        "is unreachable",
        "Check --archive-endpoint, its certificate, the firewall, and the provider's status",
    )
    REFUSING = (
        "refuses the credentials",
        "Check the keys, their permissions, --archive-region, and the node's clock",
    )
    MISCONFIGURED = (
        "has an unusable file of credentials, so the next start fails",
        "Correct the file of --archive-credentials. The node uses the earlier keys meanwhile",
    )
    MISSING = (
        "has no such bucket",
        "Correct --archive, or create the bucket. The shards that it then lacks are rebuilt",
    )
    FULL = (
        "is full",
        "Raise the bucket's quota, or free its server's disk. New shards stay on the disk meanwhile",
    )
    ALTERING = (
        "returns other bytes than were stored",
        "Tell the provider. Such shards are rebuilt, and stay on the disk until the bucket keeps them",
    )
    LOSING = (
        "has lost objects in the last day, or cannot read them",
        "They are rebuilt. Check the bucket's lifecycle rules and disks, and who else can delete there",
    )
    UNDELETABLE = (
        "does not delete every version of an object, which prevents erasure",
        "Use a bucket without object lock, and allow the keys to list and delete versions",
    )
    FAILING = "rejects requests", "The node's log has the provider's error code"
    DETACHED = (
        "is not the one that --archive names, so its shards are unavailable",
        f"Restart the node with the archive in the file `{LOCATION_FILE_NAME}` of its data directory, or see "
        "'Changing the archive' in docs/archive.md",
    )

    def __init__(self, description: str, fix: str) -> None:
        self.description, self.fix = description, fix

    @property
    def gauge_name(self) -> str:
        return f"is_archive_{self.name.lower()}"
