"""A masked adapter whose certificate a recovery has lost may be an input of a released sum."""

import asyncio
import shutil
from unittest import mock

import pytest

from fedvault import RefusedError
from fedvault.client.submitting.submission import Submission
from tests.cluster.governance_support import execute_proposal
from tests.cluster.harness import TIMEOUT, run_cli, wait_until
from tests.support.faulty_rounds import MANUAL_CLOSE
from tests.support.interrupted_submissions import CrashError, create_near_copy
from tests.support.masked_rounds import MASKED, MaskedRound


def back_up_validators(cluster):
    cluster.stop(*(validators := cluster.list_names("validator")))
    for name in validators:
        shutil.copytree(cluster.get_data_directory(name), cluster.directory / f"backup-{name}")
    cluster.start()


def recover_from_backups(cluster):
    """Follow the runbook for more than f lost vote logs."""
    while cluster._clients:
        cluster._clients.popitem()[1].close()
    cluster.stop()
    for name in cluster.list_names():
        directory = cluster.get_data_directory(name)
        if name in cluster.list_names("validator"):
            shutil.rmtree(directory)
            shutil.copytree(cluster.directory / f"backup-{name}", directory)
            (directory / "votes.log").unlink()
            run_cli("validator", "recover", "--data-directory", directory)
        else:
            (directory / "head").unlink(missing_ok=True)
    cluster.start()


def count_log_losses(cluster):
    return sum(item["kind"] == "log_loss" for item in cluster.run_cli("ledger", "log"))


@pytest.mark.parametrize("empty_round_count", [1, 2])
def test_adapters_of_lost_rounds_and_their_near_copies_are_refused(create_cluster, empty_round_count):
    """The recovery ends in round 3. The lost round 3 has another parent after one empty round, not two."""
    cluster = create_cluster(aggregation=MASKED, rounds=MANUAL_CLOSE)
    back_up_validators(cluster)
    for _ in range(empty_round_count):
        (empty := MaskedRound(cluster)).close()
        wait_until(lambda: cluster.get_client().get_round().round_number > empty.number)
    first, unconfirmed = MaskedRound(cluster), cluster.members[0]
    with (
        mock.patch("fedvault.client.submitting.submission.confirm_saved", side_effect=CrashError),
        pytest.raises(CrashError),
    ):
        cluster.get_client(unconfirmed).submit_update(
            first.updates[unconfirmed], first.number, timeout=TIMEOUT
        )
    first.submit_updates(cluster.members[1:])
    first.close()
    first.check_model()
    (second := MaskedRound(cluster)).submit_updates()
    recover_from_backups(cluster)
    wait_until(lambda: count_log_losses(cluster) == len(cluster.members))
    number = cluster.get_client().get_round().round_number
    for member in cluster.members[:2]:
        # The open round has the number of a lost round, so the runbook deletes that reservation.
        cluster.delete_from_home(member, "signed")
        client = cluster.get_client(member)
        for lost in (first, second):
            for update in (lost.updates[member], create_near_copy(lost.updates[member])):
                with pytest.raises(RefusedError, match=f"round {lost.number}.*ledger lacks") as caught:
                    client.submit_update(update, number, timeout=TIMEOUT)
                assert caught.value.code == "replay"
        certificate = client.submit_update(cluster.create_update(member, 99), number, timeout=TIMEOUT)
        assert certificate.round_number == number


@pytest.mark.parametrize("is_near_copy", [False, True])
def test_certified_or_late_adapter_of_a_round_without_a_model_is_saved(create_cluster, is_near_copy):
    cluster = create_cluster(aggregation=MASKED, rounds=MANUAL_CLOSE)
    current, (certified, late) = MaskedRound(cluster), cluster.members[:2]
    current.submit_updates([certified])
    reserve_round = Submission.reserve_round

    async def end_round_before_reservation(submission, signed, *, is_dry_run):
        if not is_dry_run:
            await asyncio.to_thread(execute_proposal, cluster, "--rollback", 0)
        await reserve_round(submission, signed, is_dry_run=is_dry_run)

    with (
        mock.patch.object(Submission, "reserve_round", end_round_before_reservation),
        pytest.raises(RefusedError) as caught,
    ):
        cluster.get_client(late).submit_update(current.updates[late], 1, timeout=TIMEOUT)
    assert caught.value.code == "round_closed"
    for member in (certified, late):
        update = create_near_copy(current.updates[member]) if is_near_copy else current.updates[member]
        certificate = cluster.get_client(member).submit_update(update, parent=current.parent, timeout=TIMEOUT)
        assert certificate.round_number == 2
