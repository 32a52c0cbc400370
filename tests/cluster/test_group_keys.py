"""Readers recover from wrapped secrets that do not unwrap, which the ledger cannot detect."""

import pytest
from msgspec.structs import replace

from fedvault.errors import UnavailableError
from fedvault.formats import governance as formats
from fedvault.formats.config import WrappedSecret
from fedvault.formats.encoding import Tag
from fedvault.governance.generations import create_group_key
from tests.cluster.governance_support import (
    complete_key_rotation,
    create_newcomer,
    execute_proposal,
    read_head,
)
from tests.cluster.harness import TIMEOUT


def submit_as_auditor(cluster, record_type, tag, value):
    client = cluster.get_client()
    key = client.home.load_signing_key("client")
    record = record_type(value, key.public_key, key.sign(tag, cluster.genesis.consortium_id, value))
    client.run(client.session.ledger.submit_record(record), TIMEOUT)


def test_invalid_share_and_invalid_generation_are_replaced(cluster):
    model, aggregators = cluster.run_round(), cluster.list_names("aggregator")
    cluster.stop(*aggregators)
    execute_proposal(cluster, "--add", create_newcomer(cluster, "auditor-1"), "--rotate-group-key", "updates")
    config, newcomer = read_head(cluster).config, cluster.get_client("auditor-1")
    with pytest.raises(UnavailableError, match="fedvault keys sync"):
        newcomer.get_update(1, "member-00", timeout=3)

    share = formats.Share("models", 0, WrappedSecret(config.auditors[1].decryption_key, bytes(80)))
    submit_as_auditor(cluster, formats.ShareRecord, Tag.KEY_SHARE, (share,))
    invalid = create_group_key(config, "updates", 1)
    wrapped_secrets = tuple(replace(item, ciphertext=bytes(80)) for item in invalid.wrapped_secrets)
    invalid = replace(invalid, wrapped_secrets=wrapped_secrets)
    submit_as_auditor(cluster, formats.GroupKeyRecord, Tag.GROUP_KEY, invalid)

    cluster.start(*aggregators)
    complete_key_rotation(cluster)
    assert read_head(cluster).config.get_group_key("updates").public_key != invalid.public_key
    assert "rejected an invalid secret" in cluster.run_cli("keys", "sync", home="auditor-1")["actions"][0]
    assert newcomer.get_model(1).fingerprint == model.fingerprint
    for _ in range(2):
        cluster.run_round()
    assert cluster.run_cli("audit", "replay", "--round", 1, "--last-round", 3, home="auditor-1")["matches"]
