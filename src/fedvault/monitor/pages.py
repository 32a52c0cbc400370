"""The status pages: each fetches what it shows beyond the observation, and is rendered whatever fails."""

import asyncio
from collections.abc import Iterable
from http import HTTPStatus
from typing import NamedTuple

from fedvault.monitor import round_sections, server_sections
from fedvault.monitor.elements import Content, create_element, create_note, create_section
from fedvault.monitor.history import fetch_optional
from fedvault.monitor.layout import create_round_form, create_round_link, render_page
from fedvault.monitor.observation import Observation
from fedvault.monitor.observer import Observer
from fedvault.remote.status_probes import PROBE_TIMEOUT_SECONDS
from fedvault.runtime.tasks import gather_all


class Page(NamedTuple):
    html: str
    status: HTTPStatus


class Pages:
    def __init__(self, observer: Observer) -> None:
        self._observer, self._history = observer, observer.history

    def _create_page(
        self, observation: Observation, title: str, *sections: Content, status: HTTPStatus = HTTPStatus.OK
    ) -> Page:
        return Page(render_page(observation, self._observer.session.genesis.name, title, *sections), status)

    def _create_absence_page(self, observation: Observation, title: str, *content: Content) -> Page:
        """Only a quorum proves that something does not exist."""
        status = HTTPStatus.NOT_FOUND if observation.has_quorum else HTTPStatus.SERVICE_UNAVAILABLE
        content = content if observation.has_quorum else (create_note(round_sections.UNKNOWN_TEXT),)
        link = create_element("p", create_element("a", "Overview", href="/"))
        return self._create_page(
            observation, title, create_section("absent", title, *content, link), status=status
        )

    async def _fetch_reasons(self, ledger_indexes: Iterable[int | None]) -> dict[int, str | None]:
        indexes = [index for index in ledger_indexes if index is not None]
        reasons = await gather_all(
            fetch_optional(self._history.get_reason(index), PROBE_TIMEOUT_SECONDS) for index in indexes
        )
        return dict(zip(indexes, reasons, strict=True))

    async def create_missing_page(self) -> Page:
        observation = await self._observer.get_observation()
        section = create_section("absent", "No such page", create_element("a", "Overview", href="/"))
        return self._create_page(observation, "no such page", section, status=HTTPStatus.NOT_FOUND)

    async def create_task_page(self, name: str | None, last_number: int | None) -> Page:
        observation = await self._observer.get_observation()
        head, name = observation.head, "default"
        task = next((item for item in observation.tasks or () if item.name == name), None)
        current_number = head.state.round.number
        last_number = current_number if last_number is None else min(last_number, current_number)
        rounds, reasons = await asyncio.gather(
            fetch_optional(
                self._history.list_rounds(head, last_number, round_sections.PAGE_ROUND_COUNT + 1),
                PROBE_TIMEOUT_SECONDS,
            ),
            self._fetch_reasons(entry.ledger_index for entry in head.state.rollbacks),
        )
        is_known = observation.has_quorum or head.header.height > 0
        return self._create_page(
            observation,
            f"round {current_number}" if task else "unknown",
            round_sections.render_current_round(
                head, await self._history.get_round(head, current_number), task
            ),
            round_sections.render_rounds(head, last_number, rounds if is_known else None),
            round_sections.render_rollbacks(name, head.state.rollbacks, reasons),
            server_sections.render_servers(observation),
            create_element(
                "div",
                server_sections.render_storage(observation),
                server_sections.render_evidence(observation),
                css="columns",
                id="columns",
            ),
        )

    async def create_round_page(self, name: str, number: int) -> Page:
        observation = await self._observer.get_observation()
        head, title = observation.head, f"Round {number}"
        current_number = head.state.round.number
        if number > current_number or (number == current_number and not observation.has_quorum):
            text = create_element(
                "p", "It has not opened. The current one is ", create_round_link(name, current_number), "."
            )
            return self._create_absence_page(observation, title, text, create_round_form(name))
        summary = await fetch_optional(self._history.get_round(head, number), PROBE_TIMEOUT_SECONDS)
        if summary is None:
            section = create_section("absent", title, create_note(round_sections.UNKNOWN_TEXT))
            return self._create_page(observation, title, section, status=HTTPStatus.SERVICE_UNAVAILABLE)
        value = summary.round
        reasons = await self._fetch_reasons(
            [value.rolled_back_index, *(entry.revoked_index for entry in value.updates)]
        )
        return self._create_page(observation, title, round_sections.render_round(head, summary, reasons))
