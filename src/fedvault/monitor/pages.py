"""The status pages: each fetches what it shows beyond the observation, and is rendered whatever fails."""

import asyncio
from collections.abc import Iterable
from http import HTTPStatus
from typing import NamedTuple

from fedvault.client.evaluations import add_statuses
from fedvault.client.results import MetricsReport
from fedvault.formats.round_ids import DEFAULT_TASK
from fedvault.monitor import round_sections, server_sections
from fedvault.monitor.curve_section import render_curves
from fedvault.monitor.elements import Content, create_element, create_note, create_section
from fedvault.monitor.history import fetch_optional, select_curve_rounds
from fedvault.monitor.layout import create_round_form, create_round_link, render_page
from fedvault.monitor.observation import Observation, TaskObservation
from fedvault.monitor.observer import Observer
from fedvault.monitor.round_details import render_round
from fedvault.remote.ledger_client import Head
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

    def _create_unknown_page(self, observation: Observation, title: str) -> Page:
        section = create_section("absent", title, create_note(round_sections.describe_unknown(observation)))
        return self._create_page(observation, title, section, status=HTTPStatus.SERVICE_UNAVAILABLE)

    def _create_absence_page(self, observation: Observation, title: str, *content: Content) -> Page:
        """Only a quorum proves that something does not exist."""
        if not observation.has_quorum:
            return self._create_unknown_page(observation, title)
        section = create_section("absent", title, *content, create_element("a", "Overview", href="/"))
        return self._create_page(observation, title, section, status=HTTPStatus.NOT_FOUND)

    async def _fetch_reasons(self, ledger_indexes: Iterable[int | None]) -> dict[int, str | None]:
        indexes = [index for index in ledger_indexes if index is not None]
        reasons = await gather_all(
            fetch_optional(self._history.get_reason(index), PROBE_TIMEOUT_SECONDS) for index in indexes
        )
        return dict(zip(indexes, reasons, strict=True))

    async def _list_reports(self, head: Head, last_number: int) -> list[MetricsReport]:
        return await add_statuses(
            self._observer.session, head, await self._history.list_reports(head, last_number)
        )

    async def _list_warnings(self, head: Head, round_number: int) -> list[str]:
        ancestries = self._observer.session.ancestries
        await ancestries.refresh(head)
        return ancestries.get_ancestry(head, round_number).list_warnings()

    async def create_missing_page(self) -> Page:
        observation = await self._observer.get_observation()
        section = create_section("absent", "No such page", create_element("a", "Overview", href="/"))
        return self._create_page(observation, "no such page", section, status=HTTPStatus.NOT_FOUND)

    async def _list_tasks(self, observation: Observation) -> list[Head] | None:
        return await fetch_optional(self._history.list_tasks(observation.head), PROBE_TIMEOUT_SECONDS)

    async def _find_task(self, observation: Observation, name: str) -> Head | Page:
        """Return a head that selects the task, or else the page that says why there is none."""
        if head := observation.head.find_task(name):
            return head
        if (heads := await self._list_tasks(observation)) is None:
            return self._create_unknown_page(observation, f"Task {name}")
        return next((head for head in heads if head.state.task == name), None) or self._create_absence_page(
            observation, f"Task {name}", create_note("There is no such task.")
        )

    async def create_task_page(self, name: str | None, last_number: int | None) -> Page:
        """Without `name`, show the first task that has not finished."""
        observation = await self._observer.get_observation()
        tasks = sorted(
            observation.tasks or (), key=lambda item: (item.head.state.is_finished, item.name != DEFAULT_TASK)
        )
        name = name or (tasks[0].name if tasks else DEFAULT_TASK)
        if isinstance(head := await self._find_task(observation, name), Page):
            return head
        task = next((item for item in tasks if item.name == name), TaskObservation(head) if tasks else None)
        current_number = head.state.last_opened_round
        last_number = current_number if last_number is None else min(last_number, current_number)
        heads, tags, reports, rounds, reasons = await asyncio.gather(
            self._list_tasks(observation),
            fetch_optional(self._history.get_tags(head), PROBE_TIMEOUT_SECONDS),
            fetch_optional(self._list_reports(head, last_number), PROBE_TIMEOUT_SECONDS),
            fetch_optional(
                self._history.list_rounds(head, last_number, round_sections.PAGE_ROUND_COUNT + 1),
                PROBE_TIMEOUT_SECONDS,
            ),
            self._fetch_reasons(entry.ledger_index for entry in head.state.rollbacks),
        )
        unknown_text = round_sections.describe_unknown(observation)
        is_known = observation.has_quorum or head.header.height > 0
        return self._create_page(
            observation,
            f"{name}, round {current_number}" if task else "unknown",
            round_sections.render_tasks(observation, heads or observation.head.list_tasks(), name),
            round_sections.render_current_round(
                head, await self._history.get_round(head, head.state.round.number), task, observation.viewer
            ),
            round_sections.render_rounds(head, last_number, rounds if is_known else None, tags, unknown_text),
            render_curves(
                reports if observation.has_quorum else None, select_curve_rounds(last_number), unknown_text
            ),
            round_sections.render_tags(head, tags if observation.has_quorum else None, unknown_text),
            round_sections.render_rollbacks(name, head.state.rollbacks, reasons),
            server_sections.render_privacy(observation, head),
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
        if isinstance(head := await self._find_task(observation, name), Page):
            return head
        title, current_number = f"Round {number} of task {name}", head.state.last_opened_round
        if number > current_number or (number == current_number and not observation.has_quorum):
            text = create_element(
                "p", "It has not opened. The latest one is ", create_round_link(name, current_number), "."
            )
            return self._create_absence_page(observation, title, text, create_round_form(name))
        summary, audits, tags, warnings = await asyncio.gather(
            fetch_optional(self._history.get_round(head, number), PROBE_TIMEOUT_SECONDS),
            fetch_optional(self._history.list_audits(head, number), PROBE_TIMEOUT_SECONDS),
            fetch_optional(self._history.get_tags(head), PROBE_TIMEOUT_SECONDS),
            fetch_optional(self._list_warnings(head, number), PROBE_TIMEOUT_SECONDS),
        )
        if summary is None:
            return self._create_unknown_page(observation, title)
        value = summary.round
        reasons = await self._fetch_reasons(
            [
                value.rolled_back_index,
                summary.end_index,
                *(index for entry in value.updates for index in (entry.revoked_index, entry.erased_index)),
            ]
        )
        warnings = warnings if observation.has_quorum else None
        section = render_round(head, summary, reasons, tags, audits, warnings, observation.evidence)
        return self._create_page(observation, title, section)
