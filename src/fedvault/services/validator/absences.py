"""A validator's votes that an aggregator is down, or that a round is overdue."""

import asyncio
import time

from msgspec.structs import astuple

from fedvault.coordination.overdue import OverdueTimer
from fedvault.errors import RefusedError
from fedvault.formats.config import Config
from fedvault.formats.encoding import Tag
from fedvault.formats.requests import AbsenceVote, ReportAbsence, ReportOverdue
from fedvault.formats.signatures import SigningKey
from fedvault.ledger.chain import Ledger
from fedvault.network.pool import ConnectionPool
from fedvault.remote.aggregator_probes import PROBE_TIMEOUT_SECONDS, is_aggregator_ready
from fedvault.runtime.tasks import cancel_tasks


class AbsenceVoter:
    """A validator's answers to ReportAbsence and ReportOverdue.

    All reports of one aggregator within PROBE_TIMEOUT_SECONDS share one probe.
    """

    def __init__(self, ledger: Ledger, key: SigningKey) -> None:
        self._ledger, self._key, self._pool = ledger, key, ConnectionPool(key)
        # By aggregator: the start time and the task of its latest probe.
        self._probes: dict[str, tuple[float, asyncio.Task[bool]]] = {}
        self._timer = OverdueTimer(ledger.genesis)
        self.notify_commit()

    def notify_commit(self) -> None:
        self._timer.observe_state(self._ledger.head.state, time.monotonic())

    async def close(self) -> None:
        await cancel_tasks([task for _, task in self._probes.values()])
        await self._pool.close()

    async def _is_down(self, config: Config, name: str) -> bool:
        if name not in config.all_aggregators:
            return False
        now = time.monotonic()
        if name not in self._probes or now > self._probes[name][0] + PROBE_TIMEOUT_SECONDS:
            probe = is_aggregator_ready(self._pool, config.all_aggregators[name])
            self._probes[name] = now, asyncio.create_task(probe)
        return not await asyncio.shield(self._probes[name][1])

    async def answer_report(self, sender: bytes, report: ReportAbsence | ReportOverdue) -> AbsenceVote | None:
        head = self._ledger.head
        config, round_state = head.config, head.state.current_rounds.get(report.task)
        if (peer := config.identities.get(sender)) is None or peer.role != "aggregator":
            raise RefusedError("only an aggregator may report an absence or an overdue round")
        if (
            round_state is None
            or (round_state.round_id, round_state.phase) != (report.round_id, "closed")
            or self._key.public_key not in config.validator_keys
        ):
            return None
        if isinstance(report, ReportAbsence):
            tag, is_confirmed = Tag.ABSENCE, await self._is_down(config, report.member)
        else:
            task = report.task
            due = self._timer.find_due_report(
                head.state.for_task(task), config.for_task(task), time.monotonic()
            )
            tag, is_confirmed = Tag.OVERDUE, report == due
        if not is_confirmed:
            return None
        value = (head.state.epoch, *astuple(report))
        signature = self._key.sign(tag, self._ledger.genesis.consortium_id, value)
        return AbsenceVote(config.validator_keys.index(self._key.public_key), signature)
