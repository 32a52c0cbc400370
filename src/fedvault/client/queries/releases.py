"""A task's certified models and their tags."""

import asyncio
from collections import defaultdict
from pathlib import Path

from fedvault.adapters.directory import CONFIG_FILE, WEIGHTS_FILE, find_adapter_directory
from fedvault.client.downloads.model_reads import fetch_confirmed_model
from fedvault.client.results import Model, ModelSummary, convert_time
from fedvault.client.session import Session
from fedvault.errors import IntegrityError, InvalidInputError, RefusedError
from fedvault.formats.blobs import MODEL_MEMBER
from fedvault.formats.model_formats import get_model_format
from fedvault.formats.requests import MAX_QUERY_ROUNDS, TAG_PAGE_SIZE, ModelsQuery, TagsQuery
from fedvault.formats.round_ids import describe_task
from fedvault.formats.state import BlobEntry, ModelEntry, TagEntry
from fedvault.ledger.training.ancestry import Ancestry
from fedvault.ledger.training.retractions import find_rollback_index
from fedvault.remote.blob_lookup import locate_blob
from fedvault.remote.ledger_client import Head, LedgerClient
from fedvault.runtime.spools import open_spool


async def fetch_tags(ledger: LedgerClient, head: Head) -> dict[str, int]:
    """Return the round of each of the task's tags, oldest first."""
    rounds: dict[str, int] = {}
    first_index = 0
    while True:
        page: list[TagEntry] = await ledger.run_query(TagsQuery(first_index), list[TagEntry], head)
        rounds |= {entry.name: entry.round_number for entry in page if entry.task == ledger.task}
        if len(page) < TAG_PAGE_SIZE:
            return rounds
        # The page may end among the tags of one proposal.
        first_index = page[-1].ledger_index


async def fetch_tagged_model(session: Session, tag: str) -> Model:
    """Raise RefusedError if no model has `tag`, or if a rollback has abandoned it."""
    ledger = session.ledger
    head = await ledger.read_barrier()
    if (round_number := (await fetch_tags(ledger, head)).get(tag)) is None:
        raise RefusedError(
            f"no model{describe_task(ledger.task)} has the tag {tag!r}; see `fedvault model list`",
            "not_found",
        )
    if (index := find_rollback_index(head.state.rollbacks, round_number)) is not None:
        raise RefusedError(
            f"the tag {tag!r} is withdrawn: the rollback at ledger index {index} abandoned model "
            f"{round_number}, which only its round number still selects",
            "not_found",
        )
    return await fetch_confirmed_model(session, head, round_number)


async def list_models(
    session: Session, first_round: int = 0, last_round: int | None = None
) -> list[ModelSummary]:
    ledger = session.ledger
    head, tags = await ledger.read_barrier(), defaultdict(list)
    get_status = await session.ancestries.fetch_statuses(head)
    for name, number in (await fetch_tags(ledger, head)).items():
        tags[number].append(name)
    end_round = head.state.get_end_round(last_round)
    entries: list[ModelEntry] = []
    for number in range(first_round, end_round, MAX_QUERY_ROUNDS):
        query = ModelsQuery(ledger.get_round_id(number), min(end_round - number, MAX_QUERY_ROUNDS))
        entries += await ledger.run_query(query, list[ModelEntry], head)
    return [
        ModelSummary(
            entry.round_number,
            entry.fingerprint.hex(),
            entry.ledger_index,
            convert_time(entry.close_time_ms),
            tags[entry.round_number],
            **get_status(entry.round_number).get_status_fields(),
        )
        for entry in entries
    ]


def _has_equal_tensors(directory: Path, entry: BlobEntry) -> bool:
    """`save_pretrained` writes a model's tensors with another header than the certified file has."""
    from fedvault.adapters.payload_files import read_fingerprint
    from fedvault.adapters.reader import open_initial_model

    try:
        payload, header = open_initial_model(directory)[1], entry.blob.header
        return len(payload) == header.length and read_fingerprint(payload, header.size) == entry.fingerprint
    except InvalidInputError:
        return False


async def _verify_saved_payload(session: Session, directory: Path, round_number: int) -> None:
    from fedvault.adapters.messages import prefix_errors
    from fedvault.adapters.payload import PayloadFile
    from fedvault.adapters.payload_files import read_fingerprint
    from fedvault.adapters.writer import has_saved_config

    with prefix_errors(directory):
        directory = find_adapter_directory(directory)
        weights = PayloadFile(weights_path := directory / WEIGHTS_FILE)
    _, entry = await locate_blob(session.ledger, round_number, MODEL_MEMBER)
    header, config_path = entry.blob.header, directory / CONFIG_FILE
    if len(weights) != header.length or read_fingerprint(weights, header.size) != entry.fingerprint:
        model = f"model {header.round_id}, {entry.fingerprint.hex()}"
        if _has_equal_tensors(directory, entry):
            raise IntegrityError(f"{weights_path} has the tensors of {model}, but in another encoding")
        raise IntegrityError(f"{weights_path} is not {model}")
    if not has_saved_config(directory, session.definition.spec):
        raise IntegrityError(f"{config_path} is missing, or differs from the adapter config of the task")


async def verify_saved_model(
    session: Session, path: Path, round_number: int
) -> tuple[ModelSummary, Ancestry]:
    """Raise IntegrityError unless the weights and configs at `path` are those of the round's model."""
    from fedvault.adapters.writer import check_saved_model

    if get_model_format(spec := session.definition.spec).is_payload_saved:
        await _verify_saved_payload(session, path, round_number)
    else:
        model = await fetch_confirmed_model(session, await session.ledger.read_barrier(), round_number)
        await asyncio.to_thread(
            check_saved_model, path, open_spool(model.payload), spec, model.fingerprint, model.task
        )
    (summary,) = await list_models(session, round_number, round_number)
    return summary, session.ancestries.get_ancestry(session.ledger.head, round_number)
