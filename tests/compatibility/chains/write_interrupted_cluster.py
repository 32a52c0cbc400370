"""Writes a cluster that was killed in mid-round, after a lying aggregator had split the `models` secret.

It runs only in a checkout of release 0.1, commit a4e2dce: `PYTHONPATH=. python THIS_FILE OUTPUT_FILE`.
"""

import json
import secrets
import shutil
import sys
import tarfile
import tempfile
from pathlib import Path

from fedvault.adapters.synthetic import load_layout
from fedvault.cluster.creation import create_cluster
from fedvault.governance.generations import wrap_secret

from fedvault.formats.config import GroupKey
from fedvault.formats.encoding import Tag
from fedvault.formats.governance import GroupKeyRecord
from fedvault.founding.settings import convert_settings
from fedvault.ledger.config_rules import get_reader_keys
from fedvault.shards.keys import derive_encryption_public_key
from tests.cluster.governance_support import complete_key_rotation, read_head
from tests.cluster.harness import wait_until, write_small_layout
from tests.compatibility.write_fixture import BASE_PORT, HOST, MEMBERS, _remove_metadata, open_cluster


def split_models_secret(cluster):
    """Give every reader but the aggregators a secret with another low bit."""
    cluster.stop(*cluster.list_names("aggregator"))
    cluster.run_cli("keys", "rotate", "decryption", home=MEMBERS[0])
    secret, client = secrets.token_bytes(32), cluster.get_client(MEMBERS[0])
    public_key, variant = derive_encryption_public_key(secret), bytes([secret[0] ^ 5]) + secret[1:]
    readers = get_reader_keys(read_head(cluster).config, "models").items()
    wrapped_secrets = [
        wrap_secret(secret if name.endswith("aggregator") else variant, key, public_key)
        for key, name in readers
    ]
    key, signer = (
        GroupKey("models", 1, public_key, tuple(wrapped_secrets)),
        client.home.load_signing_key("aggregator"),
    )
    record = GroupKeyRecord(
        key, signer.public_key, signer.sign(Tag.GROUP_KEY, cluster.genesis.consortium_id, key)
    )
    client.run(client.session.ledger.submit_record(record))
    cluster.start()
    complete_key_rotation(cluster)


with tempfile.TemporaryDirectory() as name:
    directory = Path(name)
    settings = convert_settings({"members": [{"name": name, "storage_nodes": 2} for name in MEMBERS]})
    create_cluster(
        directory / "cluster", settings, *load_layout(write_small_layout(directory)), BASE_PORT, [HOST] * 4
    )
    with open_cluster(directory / "cluster") as cluster:
        cluster.start()
        split_models_secret(cluster)
        parent, fingerprints = cluster.run_round(), {}
        for round_number, members in ((2, MEMBERS), (3, MEMBERS[:2])):
            wait_until(lambda number=round_number: read_head(cluster).state.round.number == number)
            for member in members:
                update = cluster.create_update(member, round_number, parent)
                fingerprints[member] = (
                    cluster.get_client(member).submit_update(update, round_number).fingerprint
                )
        (directory / "expected.json").write_text(
            json.dumps({name: fingerprints[name] for name in MEMBERS[:2]})
        )
        cluster.kill()
        for name in ("logs", "run"):
            shutil.rmtree(cluster.directory / name)
        with tarfile.open(sys.argv[1], "x:xz") as archive:
            for name in ("cluster", "expected.json"):
                archive.add(directory / name, name, filter=_remove_metadata)
