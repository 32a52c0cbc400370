"""Symbolic payloads: an update is a measurement for each slice, and a model a digest of its inputs."""

from dataclasses import dataclass, field

from fedvault.formats.blobs import Blob
from fedvault.formats.statements import Statement, StoredModel
from tests.support.consortium import create_digest

ROW_BYTES = 32


@dataclass
class Update:
    """A symbolic update.

    `verdicts` is by slice index. `holders` are in shard order, and `stored_shards` have arrived there.
    """

    statement: Statement
    square_sums: list
    verdicts: dict
    holders: list
    stored_shards: set = field(default_factory=set)


def compute_rows(decision, slices, fingerprints=None):
    """Return the rows that follow from the updates with `fingerprints`, by default those of `decision`."""
    if fingerprints is None:
        fingerprints = [item.fingerprint for item in decision.inputs]
    factors = [(item.weight, item.clip_factor) for item in decision.inputs]
    model = create_digest(decision.round_number, decision.parent, fingerprints, factors)
    return b"".join(create_digest(model, index) for index in slices)


def get_rows(table, slices, first_slice=0):
    """`table` starts with the row of `first_slice`. A slice's row also stands for its chunks."""
    return table[(slices.start - first_slice) * ROW_BYTES : (slices.stop - first_slice) * ROW_BYTES]


def describe_model(genesis, header, key_generation, table):
    fingerprint = create_digest("model", table) if header.round_number else genesis.model_fingerprint
    return StoredModel(fingerprint, Blob(header, create_digest("root", table)), key_generation)
