"""Failures of a blob's checks, distinguished by the party at fault."""

from fedvault.errors import IntegrityError
from fedvault.formats.blobs import BlobHeader


class ShardHashError(IntegrityError):
    """The error for a wrong shard.

    Bytes do not match the shard root. Their holder is at fault, and another holder may have good ones.
    """


class InvalidBlobError(IntegrityError):
    """The error for a wrongly encoded blob.

    Verified shards do not form a valid blob. The sender is at fault, and every reader gets this error.
    """


def describe_blob(header: BlobHeader) -> str:
    """Return the blob's name for messages."""
    if header.is_model:
        return f"the model of round {header.round_id}"
    return f"the update of {header.member} in round {header.round_id}"


def create_invalid_blob_error(header: BlobHeader) -> InvalidBlobError:
    # One message for every cause: which check fails first depends on the shards and stripes that were read.
    return InvalidBlobError(f"the shards of {describe_blob(header)} are not a valid encoding of a payload")
