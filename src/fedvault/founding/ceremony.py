"""The steps from public files to a genesis that every member has checked and signed."""

import secrets
from collections import Counter
from collections.abc import Sequence
from itertools import count
from pathlib import Path
from typing import TypeVar

from msgspec.structs import replace

from fedvault.adapters.base_config import describe_file_differences
from fedvault.adapters.base_model import get_base_config, get_base_digest, replace_base_digest
from fedvault.adapters.constants import digest_constants
from fedvault.adapters.payload import PayloadBytes, PayloadLayout, iterate_parts
from fedvault.adapters.payload_files import read_fingerprint, read_model_fingerprint
from fedvault.errors import IntegrityError, InvalidInputError
from fedvault.formats import config as formats
from fedvault.formats.config import (
    DEFAULT_TASK,
    GROUPS,
    LEDGER_VERSION,
    Auditor,
    Config,
    Document,
    Inspector,
    KeyId,
    Member,
    Organization,
)
from fedvault.formats.encoding import Digest, Name, Signature, Tag
from fedvault.formats.genesis import Genesis, GenesisFile
from fedvault.formats.masking import MAX_DELTA_BITS
from fedvault.formats.model_formats import select_default_delta_bits
from fedvault.formats.signatures import is_signature_valid
from fedvault.formats.spec import AdapterSpec
from fedvault.formats.thresholds import (
    compute_default_grace,
    compute_default_min_updates,
    compute_majority,
    compute_min_threshold,
    compute_quorum,
)
from fedvault.founding.planning import choose_aggregators, choose_storage
from fedvault.founding.settings import AggregationSettings, ConsortiumSettings, MemberSettings
from fedvault.home.directory import GENESIS_FILE_NAME, INITIAL_MODEL_FILE_NAME, Home, write_json_file
from fedvault.home.identity import (
    INSPECTOR_FILE_NAME,
    PUBLIC_FILE_NAME,
    get_public_file_name,
    list_decryption_keys,
    read_public_file,
)
from fedvault.ledger.access.readers import list_reader_keys
from fedvault.ledger.config_rules import check_config, check_masked_models, check_unique
from fedvault.ledger.proposals.inspector_changes import map_reading_inspectors
from fedvault.ledger.proposals.risks import (
    MIN_PRIVATE_INPUT_COUNT,
    compute_exposure,
    describe_risk,
    suggest_private_settings,
)
from fedvault.runtime.files import write_file
from fedvault.shards import keys

T = TypeVar("T")


class Approval(Document, frozen=True):
    """One member's signature of a proposed genesis.

    `signature` is the member's entry for `GenesisFile.approvals`.
    """

    consortium_id: Digest
    member: Name
    signature: Signature


def _apply_default(value: T | None, default: T) -> T:
    return default if value is None else value


def _build_members(entries: Sequence[MemberSettings], registered: dict[str, Member]) -> tuple[Member, ...]:
    configured_names = {entry.name for entry in entries}
    if missing := sorted(configured_names - registered.keys()):
        raise InvalidInputError(f"expected a public file for each of [[members]]; missing: {missing}")
    if unlisted := sorted(registered.keys() - configured_names):
        raise InvalidInputError(f"expected a [[members]] entry for each public file; missing: {unlisted}")
    trainers = [entry for entry in entries if "trainer" in registered[entry.name].roles]
    unweighted = [entry.name for entry in trainers if entry.weight is None]
    if 0 < len(unweighted) < len(trainers):
        raise InvalidInputError(
            f"members.weight is missing for {', '.join(unweighted)}, expected it for all members or for none"
        )
    node_ids = count()
    members = []
    for index, entry in enumerate(entries):
        member = registered[entry.name]
        for key, value, expected in (
            ("region", entry.region, member.region),
            ("roles", entry.roles and list(entry.member_roles), list(member.roles)),
            ("storage_nodes", entry.storage_nodes, len(member.storage_nodes)),
            ("aggregator_machines", entry.aggregator_machines, len(member.aggregator_machines)),
        ):
            if value not in (None, expected):
                raise InvalidInputError(
                    f"members[{index}].{key} is {value!r}, expected {expected!r} as in its public file"
                )
        if entry.weight and "trainer" not in member.roles:
            raise InvalidInputError(f"members[{index}].weight is set, expected trainer in its public file")
        nodes = tuple(
            replace(
                node, node_id=next(node_ids), reinstatement_count=0, loss_history=None, empty_start_count=0
            )
            for node in member.storage_nodes
        )
        members.append(
            replace(member, weight=entry.weight or 1, storage_nodes=nodes, link_mbit=entry.link_mbit)
        )
    return tuple(members)


def _build_inspectors(
    settings: AggregationSettings, registered: Sequence[Inspector]
) -> tuple[Inspector, ...]:
    names = sorted(item.name for item in registered)
    if settings.inspectors is not None and sorted(settings.inspectors) != names:
        raise InvalidInputError(
            f"aggregation.inspectors is {list(settings.inspectors)}, expected the names of the inspectors' "
            f"public files, {names}"
        )
    inspectors = (replace(item, state="active", sequence=0) for item in registered)
    return tuple(sorted(inspectors, key=lambda item: item.name))


def assemble_draft(
    organizations: Sequence[Organization],
    settings: ConsortiumSettings,
    spec: AdapterSpec,
    model: PayloadBytes,
) -> Genesis:
    """Return a genesis without group keys. It uses no secret. `model` is model 0's payload."""
    check_unique(
        "name",
        ((f"public file {item.name!r}", (item.name, get_public_file_name(item))) for item in organizations),
    )
    members = _build_members(
        settings.members, {item.name: item for item in organizations if isinstance(item, Member)}
    )
    auditors = sorted((item for item in organizations if isinstance(item, Auditor)), key=lambda a: a.name)
    if not auditors:
        raise InvalidInputError("expected the public file of at least one auditor")
    rounds, aggregation = settings.rounds, settings.aggregation
    members_aggregate = settings.aggregators == "members"
    candidates = [item for item in members if item.is_serving_trainer or not members_aggregate]
    aggregators = choose_aggregators(
        settings, {item.name: item.region for item in candidates if item.aggregator}
    )
    compute_threshold = compute_min_threshold if members_aggregate else compute_majority
    minimum = compute_min_threshold(len(aggregators))
    if members_aggregate and not aggregation.aggregators and (aggregation.threshold or minimum) < minimum:
        raise InvalidInputError(
            f"aggregation.threshold is {aggregation.threshold}, expected {minimum} to {len(aggregators)}: "
            "since release 0.4, rounds are masked and all members aggregate by default. Remove the "
            'threshold, list aggregation.aggregators, or set aggregation.privacy = "plaintext"'
        )
    if members_aggregate and (others := [item.name for item in candidates if item.name not in aggregators]):
        if aggregation.aggregators:
            raise InvalidInputError(
                'aggregation.aggregators is "members", expected the aggregator role for each trainer that '
                f"runs a server, but {', '.join(others)} lacks it; list the aggregators instead"
            )
        # The default then names the other members.
        members_aggregate = False
    role_counts = Counter(role for member in members for role in member.roles)
    is_masked = aggregation.privacy == "masked"
    config = Config(
        members=members,
        auditors=tuple(auditors),
        aggregators=aggregators,
        aggregator_threshold=aggregation.threshold or compute_threshold(len(aggregators)),
        governance_threshold=settings.governance.threshold or compute_quorum(role_counts["validator"]),
        rule=aggregation.rule,
        update_readers=settings.update_readers,
        rounds=formats.RoundParameters(
            float(rounds.deadline_seconds),
            rounds.close_early,
            float(_apply_default(rounds.grace_seconds, compute_default_grace(rounds.deadline_seconds))),
            rounds.min_updates or compute_default_min_updates(role_counts["trainer"]),
            rounds.key_rotation_rounds,
            float(rounds.min_weight_share),
            aggregation.privacy,
            aggregation.initial_bound and float(aggregation.initial_bound),
            aggregation.replayer or (auditors[0].name if is_masked else None),
            aggregation.delta_bits or (select_default_delta_bits(spec) if is_masked else MAX_DELTA_BITS),
        ),
        storage=choose_storage(members, settings.storage),
        group_keys=(),
        version=LEDGER_VERSION,
        members_aggregate=members_aggregate,
    ).replace_task(plan=settings.plan.list_entries())
    inspectors = [item for item in organizations if isinstance(item, Inspector)]
    config = config.replace_tasks(inspectors=_build_inspectors(aggregation, inspectors))
    check_config(config)
    if (names := map_reading_inspectors(config)) and not aggregation.accept_reading_inspectors:
        raise InvalidInputError(
            f"{', '.join(names)} would inspect and also read models, and so read every masked update; "
            "neutral inspectors prevent that, and aggregation.accept_reading_inspectors = true accepts it"
        )
    # A smaller min_updates is an explicit choice, whose consequence the summary states to every signer.
    exposure = compute_exposure(config, max(config.rounds.min_updates, MIN_PRIVATE_INPUT_COUNT))
    if exposure.members and not aggregation.accept_exposed_updates:
        raise InvalidInputError(
            f"with these weights, {describe_risk(exposure)}; {suggest_private_settings(config)}, "
            "and aggregation.accept_exposed_updates = true accepts it"
        )
    genesis = Genesis(
        config.version,
        settings.name,
        config,
        spec,
        PayloadLayout(spec).length,
        read_model_fingerprint(model, spec),
        settings.allow_erasure,
    )
    check_masked_models(genesis, config)
    return genesis


def _check_own_entry(genesis: Genesis, home: Home) -> Organization:
    """Return the home's entry, which must equal its public file but for weight, link rate and node ids."""
    expected = read_public_file(home.directory / PUBLIC_FILE_NAME)
    entry = next((item for item in genesis.config.organizations if item.name == home.name), None)
    if entry is None or type(entry) is not type(expected):
        raise InvalidInputError(f"the genesis has no {home.identity.kind} named {home.name}")
    comparable = entry
    if isinstance(entry, Member):
        nodes = tuple(replace(node, node_id=index) for index, node in enumerate(entry.storage_nodes))
        comparable = replace(entry, weight=1, storage_nodes=nodes, link_mbit=None)
    for field in entry.__struct_fields__:
        if getattr(comparable, field) != getattr(expected, field):
            raise IntegrityError(f"{field} of {home.name} in the genesis differs from its public file")
    inspector, path = genesis.config.active_inspectors.get(home.name), home.directory / INSPECTOR_FILE_NAME
    if inspector and not inspector.is_neutral and (not path.exists() or inspector != read_public_file(path)):
        raise IntegrityError(f"the inspector of {home.name} in the genesis differs from {path}")
    return entry


def _build_first_generation(config: Config, group: formats.Group, secret: bytes) -> formats.GroupKey:
    return keys.build_group_key(secret, KeyId(DEFAULT_TASK, group, 0), list_reader_keys(config, group))


def add_group_keys(draft: Genesis, home: Home) -> Genesis:
    """Generate generation 0 of both group secrets, which exist afterwards only wrapped to their readers."""
    check_config(draft.config)
    if not isinstance(_check_own_entry(draft, home), Auditor):
        raise InvalidInputError(
            f"{home.name} is no auditor; expected an auditor, who may know both group keys"
        )
    if draft.config.group_keys:
        raise InvalidInputError("the draft already has group keys")
    group_keys = [
        _build_first_generation(draft.config, group, secrets.token_bytes(keys.KEY_BYTES)) for group in GROUPS
    ]
    return replace(draft, config=replace(draft.config, group_keys=tuple(group_keys)))


def _check_group_keys(config: Config, entry: Organization, home: Home) -> None:
    if [(key.group, key.generation) for key in config.group_keys] != [(group, 0) for group in GROUPS]:
        raise InvalidInputError("expected generation 0 of both group keys: run `fedvault found keys` first")
    for group_key in config.group_keys:
        ciphertexts = {item.reader_key: item.ciphertext for item in group_key.wrapped_secrets}
        if [item.reader_key for item in group_key.wrapped_secrets] != list_reader_keys(
            config, group_key.group
        ):
            raise IntegrityError(f"the {group_key.group} key is not wrapped to exactly its readers")
        for key_name, public_key in list_decryption_keys(entry).items():
            if public_key in ciphertexts:
                own_secret = home.load_secrets(key_name)[0]
                secret = keys.unwrap_group_secret(group_key, ciphertexts[public_key], own_secret)
                # The upgrade replaces the keys of a version 1 genesis before any round uses them.
                if not secret or (
                    config.version > 1
                    and group_key != _build_first_generation(config, group_key.group, secret)
                ):
                    raise IntegrityError(
                        f"a wrapped secret of the {group_key.group} key does not match that key"
                    )


def check_model(genesis: Genesis, spec: AdapterSpec, model: PayloadBytes) -> None:
    """Raise IntegrityError unless the caller's own copy of model 0 is the one that `genesis` names."""
    fingerprint = (
        read_fingerprint(model, len(model)) if genesis.version == 1 else read_model_fingerprint(model, spec)
    )
    if fingerprint != genesis.model_fingerprint:
        raise IntegrityError(
            f"model 0 has the fingerprint {fingerprint.hex()}, expected {genesis.model_fingerprint.hex()}"
        )
    digest, expected_digest = get_base_digest(spec), get_base_digest(genesis.spec)
    if digest and not expected_digest and genesis.version > 1:
        raise IntegrityError(
            f"the genesis pins no base model, expected the digest {digest}; draft it again with --base-model"
        )
    if digest and expected_digest and digest != expected_digest:
        raise IntegrityError(f"the base model has the digest {digest}, expected {expected_digest}")
    config, expected_config = get_base_config(spec), get_base_config(genesis.spec)
    if config and not expected_config and genesis.version > 3:
        raise IntegrityError("the genesis pins no config of the base model; draft it again with --base-model")
    if config and expected_config and (differences := describe_file_differences(config, expected_config)):
        raise IntegrityError(f"the base model's config.json differs from the pinned one: {differences}")
    actual, expected = (digest_constants(replace_base_digest(item, None)) for item in (spec, genesis.spec))
    if actual != expected or genesis.update_length != PayloadLayout(spec).length:
        raise IntegrityError("the adapter spec in the genesis differs from model 0's dtype or config")


def sign_genesis(genesis: Genesis, home: Home) -> Approval:
    """Sign without the checks of `approve_genesis`: only for a caller that has created all of `genesis`."""
    signature = home.load_signing_key("admin").sign(Tag.GENESIS_APPROVAL, genesis.consortium_id, None)
    return Approval(genesis.consortium_id, home.name, signature)


def approve_genesis(genesis: Genesis, home: Home) -> Approval:
    """Check everything in `genesis` that needs this home's keys, and sign it. See also `check_model`."""
    check_config(genesis.config)
    check_masked_models(genesis, genesis.config)
    entry = _check_own_entry(genesis, home)
    if not isinstance(entry, Member):
        raise InvalidInputError(f"{home.name} is an {home.identity.kind}; only members approve the genesis")
    _check_group_keys(genesis.config, entry, home)
    return sign_genesis(genesis, home)


def _is_approved(genesis_file: GenesisFile, organization: Member | Auditor) -> bool:
    signature = genesis_file.approvals.get(organization.name, b"")
    consortium_id = genesis_file.genesis.consortium_id
    return is_signature_valid(organization.admin_key, Tag.GENESIS_APPROVAL, consortium_id, None, signature)


def create_proposal(draft: Genesis, home: Home) -> GenesisFile:
    """Return `draft` with group keys, and with the signature of the auditor that has generated them."""
    genesis = add_group_keys(draft, home)
    proposal = GenesisFile(genesis, {home.name: sign_genesis(genesis, home).signature})
    check_group_key_author(proposal)
    return proposal


def check_group_key_author(proposal: GenesisFile) -> None:
    """Raise IntegrityError unless an auditor has signed. Whoever generated the group keys knows them."""
    if not any(_is_approved(proposal, auditor) for auditor in proposal.genesis.config.auditors):
        raise IntegrityError(
            "the admin key of no auditor has signed these group keys, so another party may know them; "
            "expected the output of `fedvault found keys` in an auditor's home"
        )


def check_approvals(genesis_file: GenesisFile) -> None:
    """Raise IntegrityError unless every member has signed the genesis."""
    members = genesis_file.genesis.config.members
    missing = [member.name for member in members if not _is_approved(genesis_file, member)]
    if missing:
        raise IntegrityError(f"the genesis lacks a valid approval from {', '.join(missing)}")


def merge_approvals(genesis: Genesis, approvals: Sequence[Approval]) -> GenesisFile:
    for approval in approvals:
        if approval.consortium_id != genesis.consortium_id:
            raise IntegrityError(
                f"{approval.member} approved the genesis {approval.consortium_id.hex()}, "
                f"expected {genesis.consortium_id.hex()}"
            )
    signatures = {approval.member: approval.signature for approval in approvals}
    names = [member.name for member in genesis.config.members if member.name in signatures]
    genesis_file = GenesisFile(genesis, {name: signatures[name] for name in names})
    check_approvals(genesis_file)
    return genesis_file


def install_genesis(
    genesis_file: GenesisFile, home: Home, model: PayloadBytes | Path | None, validator_directory: Path | None
) -> bool:
    """Complete a founder's home: its genesis, an aggregator's model 0 and the validator's first vote log.

    A path for `model` is another home's copy, which gets a hard link.
    The genesis comes last, so a failed call can be repeated. Return whether `validator_directory` has a log.
    """
    from fedvault.services.validator.first_log import initialize_validator

    genesis, path = genesis_file.genesis, home.directory / GENESIS_FILE_NAME
    if path.exists():
        raise InvalidInputError(f"{path} already exists; a home joins one consortium, once")
    check_approvals(genesis_file)
    entry = _check_own_entry(genesis, home)
    _check_group_keys(genesis.config, entry, home)
    if (home.name in genesis.config.validator_endpoints) != (validator_directory is not None):
        raise InvalidInputError(
            "expected a validator data directory for a member with the validator role, and none for others"
        )
    if home.name in genesis.config.aggregators:
        if model is None:
            raise InvalidInputError(f"{home.name} runs an aggregator, so it needs model 0: pass --model")
        if isinstance(model, Path):
            (home.directory / INITIAL_MODEL_FILE_NAME).hardlink_to(model)
        else:
            write_file(home.directory / INITIAL_MODEL_FILE_NAME, iterate_parts(model))
    has_log = validator_directory is not None and initialize_validator(
        home, validator_directory, genesis.consortium_id
    )
    write_json_file(path, genesis_file)
    return has_log
