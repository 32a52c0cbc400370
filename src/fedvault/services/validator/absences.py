"""A validator's votes that an aggregator is down."""

import asyncio
import time

from fedvault.errors import RefusedError
from fedvault.formats.encoding import Tag
from fedvault.formats.requests import AbsenceVote, ReportAbsence
from fedvault.formats.signatures import SigningKey
from fedvault.ledger.chain import Ledger
from fedvault.network.pool import ConnectionPool
from fedvault.remote.aggregator_probes import PROBE_TIMEOUT_SECONDS, is_aggregator_ready
from fedvault.runtime.tasks import cancel_tasks


class AbsenceVoter:
    """Answers ReportAbsence. All reports of one aggregator within PROBE_TIMEOUT_SECONDS share one probe."""

    def __init__(self, ledger: Ledger, key: SigningKey) -> None:
        self._ledger, self._key, self._pool = ledger, key, ConnectionPool(key)
        # By aggregator: the start time and the task of its latest probe.
        self._probes: dict[str, tuple[float, asyncio.Task[bool]]] = {}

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
        if await asyncio.shield(self._probes[name][1]):
            return None
        value = (head.state.epoch, report.round_id, name)
        signature = self._key.sign(Tag.ABSENCE, self._ledger.genesis.consortium_id, value)
        return AbsenceVote(config.validator_keys.index(self._key.public_key), signature)
