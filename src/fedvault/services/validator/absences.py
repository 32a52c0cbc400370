"""A validator's votes that an aggregator is down, or keeps a round waiting."""

import asyncio
import time
from collections.abc import Callable

from fedvault.errors import RefusedError
from fedvault.formats.encoding import Tag
from fedvault.formats.requests import AbsenceVote, ReportAbsence
from fedvault.formats.round_ids import RoundId
from fedvault.formats.signatures import SigningKey
from fedvault.ledger.chain import Ledger
from fedvault.network.pool import ConnectionPool
from fedvault.remote.aggregator_probes import PROBE_TIMEOUT_SECONDS, is_aggregator_ready
from fedvault.runtime.tasks import cancel_tasks

IDLE_TIMEOUT_SECONDS = 30.0


class IdleReports:
    """The reports of aggregators that answer probes. No validator can check that one does no work.

    So such a report counts only if the round stays closed, and one reporter gets one for each timeout.
    """

    def __init__(self, read_clock: Callable[[], float] = time.monotonic) -> None:
        self._read_clock = read_clock
        # By task and reporter: its latest round, and the time from which each of its reports counts.
        self._due_times: dict[tuple[str, str], tuple[RoundId, dict[str, float]]] = {}

    def add_report(self, reporter: str, report: ReportAbsence) -> bool:
        """Return whether the report counts by now."""
        key, now = (report.task, reporter), self._read_clock()
        if key not in self._due_times or self._due_times[key][0] != report.round_id:
            self._due_times[key] = report.round_id, {}
        due_times = self._due_times[key][1]
        return now >= due_times.setdefault(
            report.member, max([now, *due_times.values()]) + IDLE_TIMEOUT_SECONDS
        )


class AbsenceVoter:
    """A validator's votes on absent aggregators.

    Answers ReportAbsence. All reports of one aggregator within PROBE_TIMEOUT_SECONDS share one probe.
    """

    def __init__(self, ledger: Ledger, key: SigningKey) -> None:
        self._ledger, self._key, self._pool = ledger, key, ConnectionPool(key)
        # By aggregator: the start time and the task of its latest probe.
        self._probes: dict[str, tuple[float, asyncio.Task[bool]]] = {}
        self._idle_reports = IdleReports()

    async def close(self) -> None:
        await cancel_tasks([task for _, task in self._probes.values()])
        await self._pool.close()

    async def answer_report(self, sender: bytes, report: ReportAbsence) -> AbsenceVote | None:
        head, name, now = self._ledger.head, report.member, time.monotonic()
        config, round_state = head.config, head.state.current_rounds.get(report.task)
        if (peer := config.identities.get(sender)) is None or peer.role != "aggregator":
            raise RefusedError("only an aggregator may report an absence")
        if (
            round_state is None
            or (round_state.round_id, round_state.phase) != (report.round_id, "closed")
            or name not in config.all_aggregators
            or self._key.public_key not in config.validator_keys
        ):
            return None
        if name not in self._probes or now > self._probes[name][0] + PROBE_TIMEOUT_SECONDS:
            probe = is_aggregator_ready(self._pool, config.all_aggregators[name])
            self._probes[name] = now, asyncio.create_task(probe)
        is_ready = await asyncio.shield(self._probes[name][1])
        if is_ready and not self._idle_reports.add_report(peer.organization, report):
            return None
        value = (head.state.epoch, report.round_id, name)
        signature = self._key.sign(Tag.ABSENCE, self._ledger.genesis.consortium_id, value)
        return AbsenceVote(config.validator_keys.index(self._key.public_key), signature)
