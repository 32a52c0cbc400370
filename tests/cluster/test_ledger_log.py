"""`ledger log` reads a long ledger in pages."""

import json

import pytest

from fedvault import Client
from fedvault.cli.commands import ledger
from fedvault.cli.main import run_command
from fedvault.errors import InvalidInputError, RefusedError, UnavailableError
from tests.cluster.harness import wait_until
from tests.support.faulty_servers import run_faulty
from tests.support.faulty_validators import refuse_everything


def test_log_does_not_depend_on_page_size(cluster, monkeypatch, capsys):
    def run_log(*arguments, expected_status=0):
        assert (
            run_command(["ledger", "log", "--home", str(cluster.get_home()), *arguments]) == expected_status
        )
        return capsys.readouterr().out

    cluster.run_round()
    client, member = cluster.get_client(), cluster.members[0]
    wait_until(lambda: sum(item.kind == "restart" for item in client.list_records()) == len(cluster.members))
    records = client.list_records()
    wait_until(lambda: client.list_records(member) == records)
    expected = [record.to_json() for record in records]
    for page_size in (1, 3, len(records)):
        monkeypatch.setattr(ledger, "LOG_PAGE_SIZE", page_size)
        assert json.loads(run_log("--json")) == expected
        assert json.loads(run_log("--json", "--validator", member, "--from-index", "2")) == expected[2:]
        assert [line.split()[0] for line in run_log().splitlines()] == [
            "INDEX",
            *map(str, range(len(records))),
        ]
    for validator in (None, member):
        assert client.list_records(validator, first_index=3, limit=2) == records[3:5]
        assert client.list_records(validator, first_index=len(records)) == []
    assert json.loads(run_log("--json", "--from-index", "1000")) == []
    with pytest.raises(InvalidInputError, match="limit=0"):
        client.list_records(limit=0)

    def list_first_page(self, validator, first_index, limit, timeout):
        if first_index:
            raise UnavailableError("no quorum", "no_quorum")
        return records[:limit]

    monkeypatch.setattr(Client, "list_records", list_first_page)
    assert json.loads(run_log("--json", expected_status=4))["error"] == "no_quorum"


def test_refusal_of_the_selected_validator_is_not_reported_as_the_ledgers(cluster):
    client, member = cluster.get_client(), cluster.members[0]
    with run_faulty(cluster, refuse_everything, [f"{member}-validator"]):
        for _ in RefusedError.codes:
            with pytest.raises(UnavailableError, match="the selected validator refused: a false refusal"):
                client.list_records(member)
