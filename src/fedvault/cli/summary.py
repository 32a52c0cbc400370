"""What a genesis decides and which failures it survives, for the people who sign it."""

from collections.abc import Iterator
from dataclasses import asdict

from fedvault.adapters.base_model import describe_base_model
from fedvault.adapters.payload import PayloadLayout
from fedvault.cli.output import format_bytes, format_table, print_progress
from fedvault.formats.config import Config
from fedvault.formats.genesis import Genesis
from fedvault.formats.governance import InspectorAccess
from fedvault.formats.masking import MAX_DELTA_BITS
from fedvault.formats.plans import format_plan
from fedvault.formats.thresholds import compute_majority
from fedvault.founding.planning import Tolerances, compute_tolerances
from fedvault.founding.transfer_times import predict_burst_seconds
from fedvault.ledger.proposals.descriptions import describe_update_readers, list_update_readers
from fedvault.ledger.proposals.inspector_changes import map_reading_inspectors
from fedvault.ledger.proposals.risks import compute_exposure, describe_risk


def _describe_aggregators(config: Config) -> str:
    names = [
        f"{name} ({len(item.endpoints)} machines)" if item.other_addresses else name
        for name, item in config.active_aggregators.items()
    ]
    return f"{config.aggregator_threshold} of {', '.join(names)} must agree"


def _describe_weight_share(config: Config) -> str:
    """Name each member that can hold a round open alone."""
    share, total = config.rounds.min_weight_share, config.total_weight
    needed = [name for name in config.trainers if (total - config.weights[name]) / total < share]
    text = f" with a weight share of {share}" if share else ""
    return f"{text}, which always needs {', '.join(needed)}" if needed else text


def _describe_privacy(config: Config) -> str:
    if not config.is_masked:
        return "plaintext"
    bound = f"; initial_bound={config.rounds.initial_bound:g}" if config.rounds.initial_bound else ""
    bits = "" if config.rounds.delta_bits == MAX_DELTA_BITS else f"; delta_bits={config.rounds.delta_bits}"
    return f"masked; {config.rounds.replayer or 'nobody'} replays every round{bound}{bits}"


def _describe_inspectors(config: Config) -> str:
    names = [f"{name} at {item.endpoint.address}" for name, item in config.active_inspectors.items()]
    return (
        f"{compute_majority(len(names))} of {', '.join(names)} approve a masked update" if names else "none"
    )


def _format_genesis(genesis: Genesis, tolerances: Tolerances, burst_seconds: float) -> Iterator[str]:
    config, rounds, storage = genesis.config, genesis.config.rounds, genesis.config.storage
    rows = [
        (
            item.name,
            item.region,
            ",".join(config.list_roles(item)),
            item.weight if item.name in config.trainers else None,
            item.link_mbit,
            len(item.storage_nodes),
            item.validator and item.validator.address,
        )
        for item in config.members
    ]
    yield from format_table(
        ["member", "region", "roles", "weight", "link_mbit", "storage nodes", "validator"], rows
    )
    yield ""
    capacity = storage.node_capacity_bytes
    is_uniform = config.trainers.keys() == config.voters.keys()
    consent = (
        "" if is_uniform else " (the validators); wider access to updates also needs 2/3 of the trainers"
    )
    fields = {
        "Consortium": genesis.name,
        "Consortium id": genesis.consortium_id.hex()
        if config.group_keys
        else "none until the keys are added",
        "Model 0": genesis.model_fingerprint.hex(),
        "Base model": describe_base_model(genesis.spec),
        "Update": f"{len(genesis.spec.tensors)} tensors, {genesis.spec.dtype}, "
        f"{format_bytes(genesis.update_length)}",
        "Auditors": ", ".join(auditor.name for auditor in config.auditors),
        "Aggregators": _describe_aggregators(config),
        "Privacy": _describe_privacy(config),
        "Inspectors": _describe_inspectors(config),
        "Update readers": describe_update_readers(config),
        "Models reveal": f"the update of {', '.join(compute_exposure(config).members) or 'no member'}",
        "Rounds": f"{config.rule} of at least {rounds.min_updates} updates"
        f"{_describe_weight_share(config)}; deadline "
        f"{rounds.deadline_seconds:g} s, grace {rounds.grace_seconds:g} s, close_early={rounds.close_early}",
        "Plan": format_plan(config.task.plan) or "none",
        "Round time": f"at least {burst_seconds:.1f} s on these links if all updates arrive at once",
        "Governance": f"{config.governance_threshold} of {len(config.voters)} members approve a "
        f"change{consent}",
        "Storage": f"{storage.code.data_shards}+{storage.code.parity_shards} shards; at most "
        f"{storage.member_cap} per member and {storage.region_cap} per region",
        "Erasure": "a proposal can erase an update, and its model can then no longer be recomputed"
        if genesis.allows_erasure
        else "none, and no proposal can allow it",
        "Storage nodes": f"lost after {storage.lost_after_seconds:g} s; capacity "
        f"{format_bytes(capacity) if capacity else 'as the disk allows'}",
        "Rounds survive": f"{tolerances.validator_failures} validator(s) down or lying, and "
        f"{tolerances.aggregator_failures} aggregator(s) down",
        "Models survive": f"{tolerances.lying_aggregators} lying aggregator(s) in total",
        "Data survives": f"the loss of any {tolerances.storage_node_losses} storage node(s), "
        f"{tolerances.member_losses} whole member(s) or {tolerances.region_losses} whole region(s)",
        "Writes stall": f"with as few as {tolerances.stalling_node_failures} storage node(s), or those of "
        f"{tolerances.stalling_member_failures} member(s), down",
        "Fullest node": f"grows by about {format_bytes(tolerances.fullest_node_bytes_per_year)} a year "
        "with one round per deadline",
    }
    for label, text in fields.items():
        yield f"{label + ':':16}{text}"


def summarize_genesis(genesis: Genesis) -> tuple[dict[str, object], Iterator[str]]:
    """Return the JSON result and the lines of text. A risk is also printed to standard error."""
    config, tolerances = genesis.config, compute_tolerances(genesis)
    exposure = compute_exposure(config)
    if exposure.members:
        print_progress(f"RISK: {describe_risk(exposure)}")
    for name in map_reading_inspectors(config):
        print_progress(f"RISK: {describe_risk(InspectorAccess(config.task.name, name))}")
    model_bytes = PayloadLayout(genesis.spec, "float32").length
    update_bytes = genesis.masked_shape.length if config.is_masked else genesis.update_length
    burst_seconds = predict_burst_seconds(config, update_bytes, model_bytes)
    result: dict[str, object] = {
        "name": genesis.name,
        "consortium_id": genesis.consortium_id.hex() if config.group_keys else None,
        "model_fingerprint": genesis.model_fingerprint.hex(),
        "members": [member.name for member in config.members],
        "roles": {member.name: config.list_roles(member) for member in config.members},
        "auditors": [auditor.name for auditor in config.auditors],
        "aggregators": config.aggregators,
        "update_readers": list_update_readers(config),
        "privacy": config.rounds.privacy,
        "inspectors": list(config.active_inspectors),
        "predicted_burst_seconds": round(burst_seconds, 3),
        "data_shards": config.storage.code.data_shards,
        "parity_shards": config.storage.code.parity_shards,
        "member_cap": config.storage.member_cap,
        "region_cap": config.storage.region_cap,
        "tolerances": asdict(tolerances),
        "allows_erasure": genesis.allows_erasure,
        "exposed_members": exposure.members,
    }
    return result, _format_genesis(genesis, tolerances, burst_seconds)
