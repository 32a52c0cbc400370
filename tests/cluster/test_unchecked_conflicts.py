"""With `skip_checks`, the answer `conflict` implies committed evidence."""

import asyncio
from unittest import mock

import pytest

from fedvault import RefusedError
from fedvault.formats.round_records import EvidenceRecord
from tests.cluster.governance_support import execute_proposal
from tests.cluster.harness import TIMEOUT

MEMBER = "member-03"


def test_member_that_is_suspended_before_its_evidence_commits_gets_no_conflict(create_cluster):
    cluster = create_cluster(4, storage_nodes=1, storage={"data_shards": 1, "parity_shards": 1})
    client, second = cluster.get_client(MEMBER), cluster.create_update(MEMBER, 2)
    cluster.run_round()
    submit_record = client.session.ledger.submit_record

    async def suspend_and_submit(record):
        assert isinstance(record, EvidenceRecord)
        await asyncio.to_thread(execute_proposal, cluster, "--suspend", MEMBER, "--accept-risks")
        return await submit_record(record)

    with (
        mock.patch.object(client.session.ledger, "submit_record", suspend_and_submit),
        pytest.raises(RefusedError) as caught,
    ):
        client.submit_update(second, 1, timeout=TIMEOUT, skip_checks=True)
    assert (caught.value.code, cluster.get_client().list_evidence()) == ("unauthorized", [])
