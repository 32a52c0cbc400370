"""The config as people read it."""

from collections.abc import Sequence
from typing import Any

from msgspec.structs import asdict

from fedvault.errors import FedvaultError
from fedvault.formats.config import GROUPS, Config
from fedvault.formats.governance import Change
from fedvault.governance.plan_drafts import PRIVACY_NAMES
from fedvault.ledger.proposals.descriptions import flatten_parameters, list_update_readers
from fedvault.ledger.proposals.governance_changes import apply_changes
from fedvault.remote.ledger_client import Head


def get_parameters(config: Config) -> dict[str, Any]:
    values = flatten_parameters(asdict(config) | asdict(config.rounds) | asdict(config.storage))
    values["min_weight_share"] = config.rounds.min_weight_share
    names = PRIVACY_NAMES if config.is_masked else ("privacy",)
    values |= {name: value for name in names if (value := getattr(config.rounds, name)) is not None}
    return values | {f"plan.{name}": value for name, value in config.task.plan}


def map_changed_readers(config: Config, changes: Sequence[Change]) -> dict[str, list[str]]:
    """Return `list_update_readers` after `changes`, for each task that they create or give other readers."""
    try:
        result = apply_changes(config, config, changes)
    except FedvaultError:
        return {}
    before, after = (
        {task.task.name: list_update_readers(task) for task in item.list_tasks()} for item in (config, result)
    )
    return {task: names for task, names in after.items() if names != before.get(task)}


def describe_inspectors(config: Config) -> list[dict[str, object]]:
    return [
        {
            "name": item.name,
            "state": item.state,
            "is_neutral": item.is_neutral,
            "address": item.endpoint.address,
            "public_key": item.endpoint.public_key.hex(),
        }
        for item in config.tasks.inspectors
    ]


def describe_consortium(head: Head) -> dict[str, Any]:
    config = head.config
    return {
        "epoch": head.state.epoch,
        "task": head.state.task,
        "round": head.state.round.number,
        "period": head.state.period,
        "members": [
            {
                "name": member.name,
                "state": member.state,
                "region": member.region,
                "weight": config.weights.get(member.name) if "trainer" in member.roles else None,
                "roles": config.list_roles(member),
                "is_aggregator": member.name in config.active_aggregators,
                "link_mbit": member.link_mbit,
                "aggregator_machines": [
                    {"name": name, "address": endpoint.address}
                    for name, endpoint in member.aggregator_machines.items()
                ],
                "validator": member.validator and member.validator.address,
                "storage_nodes": [
                    {"name": node.name, "address": node.endpoint.address, "state": node.state}
                    for node in member.storage_nodes
                ],
            }
            for member in config.members
        ],
        "auditors": [{"name": auditor.name, "state": auditor.state} for auditor in config.auditors],
        "inspectors": describe_inspectors(config),
        "update_readers": list_update_readers(config),
        "group_keys": [
            {"group": key.group, "generation": key.generation, "needs_rotation": key.needs_rotation}
            for key in map(config.get_group_key, GROUPS)
        ],
        "parameters": get_parameters(config),
    }
