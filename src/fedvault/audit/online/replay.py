"""The replay of rounds from a running cluster. No plaintext reaches a file system."""

from msgspec.structs import replace

from fedvault.audit.chain import EndedRound
from fedvault.audit.checks import Check, CheckError
from fedvault.audit.masked_rounds import describe_decision_signers
from fedvault.audit.online.ledger_files import fetch_rounds
from fedvault.audit.online.live import LiveCluster
from fedvault.audit.online.measurer import LiveMeasurer
from fedvault.audit.online.readers import Readers
from fedvault.audit.reports import ExclusionReport, RoundReport, RoundsReport
from fedvault.audit.retractions import create_rounds_report
from fedvault.audit.rounds import (
    verify_round,
)
from fedvault.client.downloads import blob_reads
from fedvault.errors import IntegrityError, UnavailableError
from fedvault.runtime.blas import limit_blas_threads
from fedvault.shards.errors import InvalidBlobError


def _test_exclusion(cluster: LiveCluster, ended: EndedRound, exclusion: ExclusionReport) -> ExclusionReport:
    """Read an update whose exclusion a bundle can only attest."""
    if exclusion.status != "attested":
        return exclusion
    round_number = ended.state.number
    try:
        cluster.run(blob_reads.fetch_update(cluster.session, round_number, exclusion.member, retries=False))
    except InvalidBlobError:
        return replace(exclusion, status="verified") if exclusion.reason == "corrupt_payload" else exclusion
    except (IntegrityError, UnavailableError):
        return exclusion
    if exclusion.reason == "unreadable":
        # The update's holders may have been down during the round.
        return replace(exclusion, status="readable")
    blame = f"; {describe_decision_signers(ended.masked)}" if ended.masked else ""
    raise CheckError(
        Check.EXCLUSIONS,
        f"the update of {exclusion.member!r} in round {round_number} decodes to its fingerprint, "
        f"but the manifest has it as {exclusion.reason}{blame}",
    )


def _replay_round(cluster: LiveCluster, measurer: LiveMeasurer, ended: EndedRound) -> RoundReport:
    try:
        report = verify_round(cluster.genesis, ended, measurer.measure_updates)
    except InvalidBlobError as error:
        raise CheckError(
            Check.MODEL, f"the aggregators used or certified an invalid blob: {error}"
        ) from error
    return replace(report, excluded=[_test_exclusion(cluster, ended, item) for item in report.excluded])


def replay_rounds(cluster: LiveCluster, readers: Readers, first_round: int, last_round: int) -> RoundsReport:
    """Run every check of a bundle."""
    proof, rounds = fetch_rounds(cluster, first_round, last_round)
    measurer = LiveMeasurer(cluster, readers)
    with limit_blas_threads():
        reports = [_replay_round(cluster, measurer, ended) for ended in rounds]
    return create_rounds_report(cluster.genesis, proof, rounds, reports)
