"""An update that two rounds have certified has one revocation, whichever round a record names."""

import asyncio
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from fedvault.audit.verify import verify_export
from fedvault.client import results
from fedvault.client.queries import ledger_reads
from fedvault.errors import RefusedError
from fedvault.formats.encoding import Tag
from fedvault.formats.governance import AnnulRevocation, RollBack
from fedvault.formats.round_records import RevocationRecord
from fedvault.ledger.training.retractions import get_annulment_prefix, iterate_revocations
from fedvault.ledger.transition import DuplicateRecordError
from tests.support.bundles import AuditedConsortium
from tests.support.consortium import get_key
from tests.support.governance import commit_changes

MEMBER = "member-00"


class RepeatedUpdate(AuditedConsortium):
    """`updates` has MEMBER's one update by round. Round 1 has ended without a model, and round 2 is open."""

    def __init__(self, is_cancelled=False):
        super().__init__()
        payload = self.create_payload()
        self.updates = {1: self.submit(0, payload)}
        if is_cancelled:
            commit_changes(self, self.ledger, RollBack(0, self.head.state.round.parent.fingerprint))
        else:
            self.close()
            assert self.certify(self.aggregate()).model is None
        self.updates[2] = self.submit(0, payload)

    @property
    def last_index(self):
        return self.head.state.record_count - 1

    def revoke_in_round(self, round_number, reason=""):
        revocation = replace(
            self.create_revocation(self.head, self.updates[round_number]).revocation, reason=reason
        )
        signature = get_key(MEMBER, "submit").sign(Tag.REVOCATION, self.consortium_id, revocation)
        self.commit(self.ledger, RevocationRecord(revocation, signature))
        return self.last_index

    def annul_in_round(self, round_number):
        fingerprint = self.updates[1].signed.statement.fingerprint
        commit_changes(self, self.ledger, AnnulRevocation(round_number, MEMBER, fingerprint))
        return self.last_index


@pytest.fixture
def read_revoked_index(monkeypatch, tmp_path):
    """Return a getter of MEMBER's `revoked_index`, on which `round show` and a bundle must agree."""

    async def fetch_revocations(ledger, state, first_index):
        return list(iterate_revocations(ledger.tables, state.last_revocation, first_index))

    monkeypatch.setattr(ledger_reads, "fetch_revocations", fetch_revocations)

    def read_index(consortium, round_number):
        head, ledger = consortium.head, consortium.ledger
        state = ledger.begin_transition(head).find_round(round_number)
        updates = results.Round.from_state(state, None, None).updates
        shown = asyncio.run(
            ledger_reads.add_retractions(SimpleNamespace(tables=ledger.tables), head, state, updates)
        )[0].revoked_index
        bundle = consortium.export_rounds(tmp_path / f"{head.header.height}-{round_number}", round_number)
        (report,) = verify_export(bundle, consortium.genesis).rounds
        assert [item.ledger_index for item in report.revoked] == ([] if shown is None else [shown])
        return shown

    return read_index


@pytest.mark.parametrize("is_cancelled", [False, True])
@pytest.mark.parametrize("revoked_round", [1, 2])
@pytest.mark.parametrize("annulled_round", [1, 2])
def test_revocation_and_annulment_apply_to_both_rounds(
    read_revoked_index, is_cancelled, revoked_round, annulled_round
):
    consortium = RepeatedUpdate(is_cancelled)
    consortium.finish_round()
    index = consortium.revoke_in_round(revoked_round)
    assert [read_revoked_index(consortium, number) for number in (1, 2)] == [index, index]

    annulment_index = consortium.annul_in_round(annulled_round)
    assert [read_revoked_index(consortium, number) for number in (1, 2)] == [None, None]
    for number in (1, 2):
        with pytest.raises(RefusedError, match="is not revoked"):
            consortium.annul_in_round(number)
        with pytest.raises(RefusedError, match="signed before the annulment"):
            consortium.revoke_in_round(number)

    index = consortium.revoke_in_round(revoked_round, get_annulment_prefix(annulment_index))
    assert [read_revoked_index(consortium, number) for number in (1, 2)] == [index, index]


@pytest.mark.parametrize("round_numbers", [(1, 2), (2, 1)])
def test_revocations_of_both_rounds_after_an_annulment_replay_without_history(tmp_path, round_numbers):
    consortium = RepeatedUpdate()
    consortium.finish_round()
    consortium.revoke_in_round(2)
    reason = get_annulment_prefix(consortium.annul_in_round(2))
    for number in round_numbers:
        consortium.revoke_in_round(number, reason)
    with pytest.raises(DuplicateRecordError):
        consortium.revoke_in_round(2, f"{reason} again")
    consortium.submit(0)
    consortium.finish_round()
    report = verify_export(consortium.export_rounds(tmp_path / "bundle", 1, 3), consortium.genesis)
    assert len(report.rounds) == 3


def test_revocation_while_the_latest_round_is_open_is_final():
    consortium = RepeatedUpdate()
    consortium.revoke_in_round(1)
    with pytest.raises(RefusedError, match="before round 2 closed, which is final"):
        consortium.annul_in_round(1)


def test_annulment_during_the_latest_round_replays_without_history(read_revoked_index):
    consortium = RepeatedUpdate()
    for index in (1, 2, 3):
        consortium.submit(index)
    consortium.close()
    consortium.revoke_in_round(1)
    consortium.annul_in_round(1)
    assert consortium.head.state.round.find_update(MEMBER).revoked_index is None
    consortium.certify(consortium.aggregate())
    assert read_revoked_index(consortium, 2) is None
