"""`fedvault doctor`: the monitor's conditions, and the checks that need this machine or the whole history."""

import os
import shutil
import stat
from collections.abc import Iterator, Sequence
from contextlib import suppress
from pathlib import Path

from fedvault.adapters.base_model import get_base_digest, get_base_name
from fedvault.client.api import Client
from fedvault.client.queries.storage_forecast import describe_forecast
from fedvault.client.session import Session, list_connection_key_names
from fedvault.doctor.gateway_checks import check_gateway_access, check_gateways
from fedvault.doctor.host_checks import HostWarning, check_congestion_control, check_host, check_own_addresses
from fedvault.errors import FedvaultError
from fedvault.formats.config import Config, Member
from fedvault.formats.genesis import Genesis, GenesisFile
from fedvault.formats.governance import InspectorAccess
from fedvault.formats.round_ids import DEFAULT_TASK, describe_task
from fedvault.founding.ceremony import check_approvals
from fedvault.governance.key_history import find_history_gaps, list_unverified_auditors
from fedvault.home.directory import GENESIS_FILE_NAME, INITIAL_MODEL_FILE_NAME, Home, read_json_file
from fedvault.ledger.proposals import risks
from fedvault.ledger.proposals.descriptions import describe_update_readers
from fedvault.ledger.proposals.governance_changes import get_organization, map_registered_keys
from fedvault.ledger.proposals.inspector_changes import map_reading_inspectors
from fedvault.monitor.acknowledgement import write_acknowledgement
from fedvault.monitor.conditions import Condition, Finding
from fedvault.monitor.detection import assess_observation
from fedvault.monitor.observation import Observation
from fedvault.monitor.observer import Observer
from fedvault.monitor.server_detectors import MIN_FREE_BYTES, REPLACED_KEY_FIX
from fedvault.network.limits import Limits
from fedvault.network.resolver import Resolver
from fedvault.remote.ledger_client import Head
from fedvault.runtime.tasks import run_with_timeout, start_tasks
from fedvault.runtime.text import join_names
from fedvault.services.owner_marker import read_marker


def _check_genesis(home: Home) -> Iterator[Finding]:
    try:
        check_approvals(read_json_file(home.directory / GENESIS_FILE_NAME, GenesisFile))
    except FedvaultError as error:
        fix = "Copy genesis.json from a member. `fedvault found install` is for a founder's first start only"
        yield Finding("genesis", "error", str(error), fix)
    else:
        yield Finding("genesis", "ok", f"every founder signed consortium {home.genesis.consortium_id.hex()}")


def _check_key_files(home: Home) -> Iterator[Finding]:
    directory = home.get_key_path("client").parent
    paths = sorted({*directory.glob("*.key"), *map(home.get_key_path, list_connection_key_names(home))})
    for path in paths:
        try:
            home.list_public_keys(path.stem)
        except FedvaultError as error:
            yield Finding(
                "keys", "error", str(error), "Restore the file from your backup, readable by this user"
            )
    exposed = [
        path for path in (directory, *paths) if path.exists() and stat.S_IMODE(path.stat().st_mode) & 0o077
    ]
    if exposed:
        message = f"other users have access to {join_names([str(path) for path in exposed])}"
        yield Finding(
            "permissions", "error", message, f"Run chmod -R go= on {directory}, and rotate the keys"
        )
    else:
        yield Finding("permissions", "ok", f"only the owner has access to the {len(paths)} key files")


def _is_usable_by_others(path: Path, mode: int) -> bool:
    """A server writes to databases and directories, except that of the keys. It replaces other files."""
    is_written = ".sqlite" in path.name or (stat.S_ISDIR(mode) and path.name != "keys")
    return bool(mode & (0o022 if is_written else 0o044))


def _check_file_owners(directory: Path) -> Iterator[Finding]:
    """Root can use any file, so in a directory of root's, the user is whoever else owns files there.

    If those are several users, each subdirectory has its own.
    """
    statuses = {}
    for parent, directory_names, file_names in os.walk(directory):
        directory_names[:] = [name for name in directory_names if name != "lost+found"]
        for path in (Path(parent, name) for name in (*directory_names, *file_names)):
            with suppress(OSError):
                statuses[path] = path.stat()
    user_id = directory.stat().st_uid
    if user_id == 0:
        user_ids = {status.st_uid for status in statuses.values()} - {0}
        if len(user_ids) > 1:
            for path, status in sorted(statuses.items()):
                if path.parent == directory and stat.S_ISDIR(status.st_mode):
                    yield from _check_file_owners(path)
            return
        user_id = max(user_ids, default=0)
    paths = [
        str(path)
        for path, status in sorted(statuses.items())
        if status.st_uid != user_id and not _is_usable_by_others(path, status.st_mode)
    ]
    if paths:
        message = f"{join_names(paths)}: the owner is not uid={user_id}, so that user's servers may fail"
        yield Finding("permissions", "error", message, f"As root, run chown -R {user_id} {directory}")


def _check_registered_keys(home: Home, config: Config) -> Iterator[Finding]:
    """A machine needs only the keys of what it runs, so an absent key file is no finding."""
    owner, outdated, present = get_organization(config, home.name), [], []
    for key_name, public_key in map_registered_keys(config, home.name).items():
        if public_key is None or not home.get_key_path(key_name).exists():
            continue
        present.append(key_name)
        if public_key not in home.list_public_keys(key_name):
            outdated.append(key_name)
    if outdated:
        yield Finding(
            "keys", "error", f"the ledger has another key for {join_names(outdated)}", REPLACED_KEY_FIX
        )
    else:
        yield Finding("keys", "ok", f"the ledger has this home's keys: {', '.join(present)}")
    if isinstance(owner, Member) and owner.submit_key is None:
        yield Finding("keys", "warning", "the submit key is disabled", "Run `fedvault keys rotate submit`")


def _check_home(session: Session, head: Head) -> Iterator[Finding]:
    home, config = session.home, head.config
    yield from _check_registered_keys(home, config)
    needs_model = home.name in config.aggregators and home.get_key_path("aggregator").exists()
    if (
        needs_model
        and head.state.round.number == 0
        and not (home.directory / INITIAL_MODEL_FILE_NAME).exists()
    ):
        fix = f"Copy {INITIAL_MODEL_FILE_NAME} from the home on which `fedvault found install` ran"
        yield Finding("model 0", "error", "the aggregator cannot publish model 0", fix)


def _check_base_models(genesis: Genesis, config: Config) -> Iterator[Finding]:
    for task_config in config.list_tasks():
        spec, task = genesis.get_definition(task_config).spec, task_config.task
        if (name := get_base_name(spec)[0]) and not get_base_digest(spec) and task.state != "finished":
            message = f"the base model {name!r}{describe_task(task.name)} has no pinned digest"
            fix = "Confirm each trainer's checkpoint with the founders, or create a task with --base-model"
            yield Finding("base model", "warning", message, fix)


def check_risks(config: Config) -> Iterator[Finding]:
    for task_config in config.list_tasks():
        if (exposure := risks.compute_exposure(task_config)).members:
            fix = f"Use `fedvault governance propose`: {risks.suggest_private_settings(task_config)}"
            yield Finding("privacy", "warning", risks.describe_risk(exposure), fix)
        names = map_reading_inspectors(config).keys() & config.active_inspectors.keys()
        for name in sorted(names) if task_config.is_masked else ():
            message = risks.describe_risk(InspectorAccess(task_config.task.name, name))
            fix = f"Propose a neutral inspector with `--add FILE --remove-inspector {name}`"
            yield Finding("privacy", "warning", message, fix)
    for code in dict.fromkeys((*config.earlier_codes, config.storage.code)):
        redundancy = risks.compute_redundancy(config, code)
        if redundancy.missing_shards or not redundancy.member_losses:
            fix = "Add storage nodes or members, or propose a member_cap and region_cap that fit this code"
            yield Finding("redundancy", "warning", risks.describe_risk(redundancy), fix)


def _check_disk(directory: Path) -> Finding:
    free_bytes = shutil.disk_usage(directory).free
    message = f"{directory} has {free_bytes / 1e9:.1f} GB free"
    if free_bytes < MIN_FREE_BYTES:
        return Finding("disk", "warning", message, "Free some space: a validator stops when its disk is full")
    return Finding("disk", "ok", message)


def _check_directory_owner(home: Home, directory: Path) -> Iterator[Finding]:
    try:
        owner = read_marker(directory)
    except FedvaultError as error:
        yield Finding("disk", "unknown", str(error))
        return
    if owner and (owner.consortium_id, owner.member) != (home.genesis.consortium_id.hex(), home.name):
        yield Finding("disk", "error", f"{directory} belongs to {owner}", "Mount the right disk there")


async def _check_history(session: Session, head: Head, timeout: float) -> list[Finding]:
    try:
        gaps = await run_with_timeout(find_history_gaps(session, head), timeout)
        unverified = await run_with_timeout(list_unverified_auditors(session, head), timeout)
    except FedvaultError as error:
        return [Finding("history", "unknown", f"the group keys were not checked: {error}")]
    findings = []
    for gap in gaps:
        message = (
            f"{gap.auditor} cannot audit every round: it lacks {len(gap.generations)} of generations "
            f"{gap.generations[0]} to {gap.generations[-1]} of the {gap.group} key{describe_task(gap.task)}"
        )
        is_own = gap.auditor == session.home.name
        findings.append(Finding("history", "error" if is_own else "warning", message, gap.describe_fix()))
    for name in sorted(set(unverified).difference(gap.auditor for gap in gaps)):
        message = f"{name} has not confirmed that the keys which it was given open every round"
        findings.append(
            Finding("history", "warning", message, f"Run `fedvault keys sync` in the home of {name}")
        )
    if not any(auditor.state == "active" for auditor in head.config.auditors):
        message = "no auditor is active, so only aggregators keep the keys of new updates"
        findings.append(Finding("history", "warning", message, "Add or reinstate an auditor"))
    return findings or [Finding("history", "ok", "every auditor has every generation of the group keys")]


def _create_host_finding(warning: HostWarning) -> Finding:
    return Finding("host", "warning", warning.message, warning.fix)


def _describe_archives(observation: Observation) -> str:
    gauges = (probe.status.gauges for probe in observation.own_probes if probe.status)
    if not (counts := [item["archived_shard_count"] for item in gauges if "archived_shard_count" in item]):
        return "no own storage node that answers has an archive"
    return f"the archives of {len(counts)} own storage nodes have {sum(counts):,.0f} shards"


def _list_passed_checks(observation: Observation, findings: Sequence[Finding]) -> Iterator[Finding]:
    """Yield one finding for each check of the conditions that has no other."""
    probes, head, blobs = observation.probes, observation.head, observation.blobs
    messages = {
        "ledger": f"a quorum confirms height {head.header.height}",
        "servers": f"the {len(observation.own_probes)} own servers are ready",
        "reachability": f"all {len(probes)} servers are ready",
        "privacy": "; ".join(
            f"updates{describe_task(item.task.name)} are {item.rounds.privacy} "
            f"(readers: {describe_update_readers(item)})"
            for item in head.config.list_tasks()
        ),
        "storage": f"all {blobs.status.blob_count if blobs else 0:,} blobs have their shards",
        "archive": _describe_archives(observation),
        "capacity": describe_forecast(observation.forecast),
    }
    reported = {finding.check for finding in findings}
    for check in dict.fromkeys(condition.check for condition in Condition):
        if check not in reported:
            yield Finding(check, "ok", messages.get(check, "no problem"))


async def _check_consortium(session: Session, timeout: float, acknowledges: bool) -> list[Finding]:
    observation = await Observer(session, timeout / 4, count_timeout=timeout / 2).get_observation()
    head, findings = observation.head, assess_observation(observation).list_findings()
    findings += check_gateway_access(session)
    findings += map(_create_host_finding, check_congestion_control(observation.own_probes))
    own_addresses = [probe.server.endpoint.address for probe in observation.own_probes]
    resolver = Resolver(limits=Limits(lookup_timeout=timeout / 4))
    async with start_tasks(
        check_own_addresses(own_addresses, resolver), check_gateways(session, head.config, timeout / 4)
    ) as (address_check, gateway_check):
        if observation.has_quorum:
            findings += [*_check_home(session, head), *check_risks(head.config)]
            findings += _check_base_models(session.genesis, head.config)
        if observation.has_quorum and head.config.version > 1:
            findings += await _check_history(session, head, timeout / 4)
        findings += map(_create_host_finding, [*await address_check, *await gateway_check])
    if acknowledges and any(item.level == "unknown" for item in findings):
        findings.append(
            Finding(
                "acknowledge",
                "error",
                "nothing was acknowledged, because a result is unknown",
                "Run it again",
            )
        )
    elif acknowledges:
        write_acknowledgement(session.home, head.state)
        findings.append(
            Finding("acknowledge", "ok", f"the first {head.state.record_count} records are acknowledged")
        )
    return [*findings, *_list_passed_checks(observation, findings)]


def _list_server_directories(directory: Path) -> list[Path]:
    """Return the subdirectories that `serve all` gives its servers."""
    patterns = ("validator", "storage-[0-9]*", "aggregator", "aggregator-[0-9]*", "inspector")
    return sorted(path for pattern in patterns for path in directory.glob(pattern) if path.is_dir())


def diagnose_home(
    directory: Path, data_directories: Sequence[Path], timeout: float, *, acknowledges: bool = False
) -> list[Finding]:
    """Return the findings within about `timeout` seconds. The network checks need the genesis and keys.

    With `acknowledges`, the changes among these findings are not reported again.
    """
    home = Home(directory)
    server_directories = [
        item for path in data_directories for item in (path, *_list_server_directories(path))
    ]
    findings = [
        *_check_genesis(home),
        *_check_key_files(home),
        *map(_create_host_finding, check_host()),
        *map(_check_disk, (directory, *server_directories)),
    ]
    for checked_directory in (directory, *data_directories):
        findings += _check_file_owners(checked_directory)
    if not any(item.level == "error" and item.check in ("genesis", "keys") for item in findings):
        findings += (item for path in server_directories for item in _check_directory_owner(home, path))
        with Client(directory, task=DEFAULT_TASK) as client:
            findings += client.run(_check_consortium(client.session, timeout, acknowledges), None)
    return findings
