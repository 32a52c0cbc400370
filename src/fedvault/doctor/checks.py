"""The checks of `fedvault doctor`. Each finding that is not ok says how to fix it."""

import os
import shutil
import stat
import statistics
from collections.abc import Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

from fedvault.client.api import Client
from fedvault.client.session import Session, list_connection_key_names
from fedvault.doctor.host_checks import HostWarning, check_host, check_own_addresses
from fedvault.errors import FedvaultError
from fedvault.formats.config import Auditor, Config, Member, compute_quorum
from fedvault.formats.genesis import GenesisFile
from fedvault.founding.ceremony import check_approvals
from fedvault.governance.key_history import find_history_gaps
from fedvault.home.directory import GENESIS_FILE_NAME, INITIAL_MODEL_FILE_NAME, Home, read_json_file
from fedvault.home.identity import list_decryption_keys, list_signing_keys
from fedvault.ledger import risks
from fedvault.network.limits import Limits
from fedvault.network.resolver import Resolver
from fedvault.remote.ledger_client import Head
from fedvault.remote.status_probes import Probe, fetch_head, list_servers, probe_servers
from fedvault.runtime.tasks import run_with_timeout, start_tasks

MAX_CLOCK_OFFSET_SECONDS = 2.0
MAX_LAG_BLOCKS = 20
MIN_FREE_BYTES = 10**9
MIN_FREE_FRACTION = 0.1
MAX_LISTED_NAMES = 5


@dataclass(frozen=True, slots=True)
class Finding:
    check: str
    level: Literal["ok", "warning", "error"]
    message: str
    fix: str | None = None


def _join_names(names: Sequence[str]) -> str:
    remainder = f" and {len(names) - MAX_LISTED_NAMES} more" if len(names) > MAX_LISTED_NAMES else ""
    return ", ".join(names[:MAX_LISTED_NAMES]) + remainder


def _check_genesis(home: Home) -> Iterator[Finding]:
    try:
        check_approvals(read_json_file(home.directory / GENESIS_FILE_NAME, GenesisFile))
    except FedvaultError as error:
        fix = "Copy genesis.json from a member. Run `fedvault found install` only if this home never had one"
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
        message = f"other users have access to {_join_names([str(path) for path in exposed])}"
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
    """Root can use any file, so in a directory of root's, the user is whoever else owns files there."""
    statuses = {}
    for parent, directory_names, file_names in os.walk(directory):
        directory_names[:] = [name for name in directory_names if name != "lost+found"]
        for path in (Path(parent, name) for name in (*directory_names, *file_names)):
            with suppress(OSError):
                statuses[path] = path.stat()
    user_id = directory.stat().st_uid
    if user_id == 0:
        user_id = max((status.st_uid for status in statuses.values()), default=0)
    paths = [
        str(path)
        for path, status in sorted(statuses.items())
        if status.st_uid != user_id and not _is_usable_by_others(path, status.st_mode)
    ]
    if paths:
        message = f"{_join_names(paths)}: the owner is not uid={user_id}, so that user's servers may fail"
        yield Finding("permissions", "error", message, f"As root, run chown -R {user_id} {directory}")


def _check_registered_keys(home: Home, owner: Member | Auditor) -> Iterator[Finding]:
    """A machine needs only the keys of what it runs, so an absent key file is no finding."""
    decryption_keys, outdated, present = list_decryption_keys(owner), [], []
    for key_name, public_key in (list_signing_keys(owner) | decryption_keys).items():
        if not home.get_key_path(key_name).exists():
            continue
        present.append(key_name)
        if public_key not in home.list_public_keys(key_name):
            outdated.append(key_name)
    if outdated:
        fix = "Copy the key file from the machine on which the key was rotated, or run `fedvault keys rotate`"
        yield Finding("keys", "error", f"the ledger has another key for {_join_names(outdated)}", fix)
    else:
        yield Finding("keys", "ok", f"the ledger has this home's keys: {', '.join(present)}")
    if isinstance(owner, Member) and owner.submit_key is None:
        yield Finding("keys", "warning", "the submit key is disabled", "Run `fedvault keys rotate submit`")


def _check_membership(session: Session, head: Head) -> Iterator[Finding]:
    home, config = session.home, head.config
    owners: list[Member | Auditor] = [*config.members, *config.auditors]
    owner = next((item for item in owners if item.name == home.name), None)
    if owner is None or owner.state != "active":
        message = f"{home.name} is {owner.state if owner else 'not on the ledger'}"
        yield Finding("membership", "error", message, "Ask the members to approve a proposal that admits it")
        return
    yield from _check_registered_keys(home, owner)
    needs_model = home.name in config.aggregators and home.get_key_path("aggregator").exists()
    if (
        needs_model
        and head.state.round.number == 0
        and not (home.directory / INITIAL_MODEL_FILE_NAME).exists()
    ):
        fix = f"Copy {INITIAL_MODEL_FILE_NAME} from the home on which `fedvault found install` ran"
        yield Finding("model 0", "error", "the aggregator cannot publish model 0", fix)
    nodes = owner.storage_nodes if isinstance(owner, Member) else ()
    lost = [node.name for node in nodes if node.state == "lost"]
    if lost and sum(node.state == "active" for node in nodes) < config.storage.member_cap:
        fix = "Run `fedvault governance add-node`"
        yield Finding("servers", "warning", f"declared lost: {_join_names(lost)}", fix)


def check_risks(config: Config) -> Iterator[Finding]:
    exposure = risks.compute_exposure(config)
    if exposure.members:
        fix = f"Use `fedvault governance propose`: {risks.suggest_private_settings(config)}"
        yield Finding("privacy", "warning", risks.describe_risk(exposure), fix)
    for code in dict.fromkeys((*config.earlier_codes, config.storage.code)):
        redundancy = risks.compute_redundancy(config, code)
        if redundancy.missing_shards or not redundancy.member_losses:
            fix = "Add storage nodes or members, or propose a member_cap and region_cap that fit this code"
            yield Finding("redundancy", "warning", risks.describe_risk(redundancy), fix)


def _check_own_server(probe: Probe, head: Head) -> Iterator[Finding]:
    server, status = probe.server, probe.status
    if status is None:
        fix = (
            f"Start `fedvault serve {server.short_name}`, and check that {server.endpoint.address} reaches it"
        )
        yield Finding("servers", "error", f"{server.name} does not answer: {probe.error}", fix)
        return
    lag = head.header.height - status.height
    if status.state != "ready":
        reason = (
            "has no vote log" if status.gauges.get("has_vote_log") == 0 else f"lacks {max(lag, 0)} blocks"
        )
        fix = "Wait while it catches up; if it does not, see Recovery in docs/operations.md"
        yield Finding("servers", "warning", f"{server.name} is recovering: it {reason}", fix)
    elif lag > MAX_LAG_BLOCKS:
        fix = "Check its load, and that it reaches the validators"
        yield Finding("ledger lag", "warning", f"{server.name} is {lag} blocks behind", fix)
    else:
        yield Finding("servers", "ok", f"{server.name} is ready, {max(lag, 0)} blocks behind")
    if (free_bytes := status.gauges.get("free_bytes")) is not None:
        total_bytes = free_bytes + status.gauges.get("used_bytes", 0)
        if free_bytes < MIN_FREE_FRACTION * total_bytes or not free_bytes:
            message = f"{server.name} has {free_bytes / 1e9:.1f} of {total_bytes / 1e9:.1f} GB free"
            yield Finding(
                "disk", "warning", message, "Enlarge its disk, or run `fedvault governance add-node`"
            )
    if damaged_count := status.gauges.get("damaged_shard_count"):
        message = f"{server.name} has {damaged_count:.0f} damaged shards"
        yield Finding(
            "disk", "warning", message, "They are repaired automatically; check the disk for faults"
        )


def _check_other_servers(probes: Sequence[Probe], head: Head, has_quorum: bool) -> Iterator[Finding]:
    config = head.config
    if not has_quorum:
        ready_count = sum(probe.state == "ready" for probe in probes if probe.server.role == "validator")
        quorum = compute_quorum(len(config.validators))
        message = f"no quorum: {ready_count} validators are ready, expected {quorum}"
        fix = "Check this machine's route to the validators, then ask their operators to start them"
        yield Finding("ledger", "error", message, fix)
    else:
        message = f"a quorum confirms height {head.header.height} and round {head.state.round.number}"
        yield Finding("ledger", "ok", message)
    yield from check_reachability(probes, config)


def check_reachability(probes: Sequence[Probe], config: Config) -> Iterator[Finding]:
    for role in ("validator", "storage", "aggregator"):
        selected = [probe for probe in probes if probe.server.role == role]
        failed = [probe for probe in selected if probe.state != "ready"]
        message = f"{len(selected) - len(failed)} of {len(selected)} {role} servers are ready"
        if not failed:
            yield Finding("reachability", "ok", message)
            continue
        message += f"; not {_join_names([probe.server.name for probe in failed])}"
        message += f" ({failed[0].error})" if failed[0].error else ""
        is_fatal = role == "storage" and len(selected) - len(failed) < config.storage.code.shard_count
        if role == "aggregator":
            # Each machine has its own slices, so an aggregator counts only with all of its machines.
            failed_count = len({probe.server.member for probe in failed})
            is_fatal = len(config.aggregators) - failed_count < config.aggregator_threshold
        fix = "Check this machine's firewall, then tell their operators"
        yield Finding("reachability", "error" if is_fatal else "warning", message, fix)


def check_clocks(probes: Sequence[Probe], member: str) -> Iterator[Finding]:
    """Compare this machine and the member's servers with the median of the validators."""
    offsets = [probe.clock_offset for probe in probes if probe.status and probe.server.role == "validator"]
    if not offsets:
        return
    median = statistics.median(offsets)
    own_offsets = {"this machine": -median} | {
        probe.server.name: probe.clock_offset - median
        for probe in probes
        if probe.status and probe.server.member == member
    }
    skewed = {name: offset for name, offset in own_offsets.items() if abs(offset) > MAX_CLOCK_OFFSET_SECONDS}
    for name, offset in skewed.items():
        message = f"the clock of {name} differs from the validators' by {offset:+.1f} s"
        yield Finding("clock", "warning", message, "Enable NTP: timedatectl set-ntp true")
    if not skewed:
        yield Finding("clock", "ok", f"within {MAX_CLOCK_OFFSET_SECONDS:g} s of the validators")


def _check_disk(directory: Path) -> Finding:
    free_bytes = shutil.disk_usage(directory).free
    message = f"{directory} has {free_bytes / 1e9:.1f} GB free"
    if free_bytes < MIN_FREE_BYTES:
        return Finding("disk", "warning", message, "Free some space: a validator stops when its disk is full")
    return Finding("disk", "ok", message)


async def _check_history(session: Session, head: Head, timeout: float) -> list[Finding]:
    try:
        gaps = await run_with_timeout(find_history_gaps(session, head), timeout)
    except FedvaultError as error:
        return [
            Finding(
                "history", "warning", f"the group keys were not checked: {error}", "Pass a longer --timeout"
            )
        ]
    findings = []
    for gap in gaps:
        message = (
            f"{gap.auditor} cannot audit every round: it lacks {len(gap.generations)} of generations "
            f"{gap.generations[0]} to {gap.generations[-1]} of the {gap.group} key"
        )
        names = _join_names(sorted(gap.holders - {gap.auditor})) or "a former reader"
        fix = f"Run `fedvault keys sync` in the home of {gap.auditor}, and of {names}"
        findings.append(
            Finding("history", "error" if gap.auditor == session.home.name else "warning", message, fix)
        )
    if not any(auditor.state == "active" for auditor in head.config.auditors):
        message = "no auditor is active, so only aggregators keep the keys of new updates"
        findings.append(Finding("history", "warning", message, "Add or reinstate an auditor"))
    return findings or [Finding("history", "ok", "every auditor has every generation of the group keys")]


def _create_host_finding(warning: HostWarning) -> Finding:
    return Finding("host", "warning", warning.message, warning.fix)


async def _check_consortium(session: Session, timeout: float) -> list[Finding]:
    head, has_quorum = await fetch_head(session.ledger, timeout * 3 / 8)
    servers = list_servers(head.config)
    own_addresses = [server.endpoint.address for server in servers if server.member == session.home.name]
    resolver = Resolver(limits=Limits(lookup_timeout=timeout / 2))
    async with start_tasks(check_own_addresses(own_addresses, resolver)) as (address_check,):
        probes = await probe_servers(session.query_pool, servers, timeout / 2)
        findings = [*map(_create_host_finding, await address_check)]
    findings += [*_check_membership(session, head), *check_risks(head.config)]
    if has_quorum and head.config.version > 1:
        findings += await _check_history(session, head, timeout / 2)
    for probe in probes:
        if probe.server.member == session.home.name:
            findings += _check_own_server(probe, head)
    return [
        *findings,
        *_check_other_servers(probes, head, has_quorum),
        *check_clocks(probes, session.home.name),
    ]


def diagnose_home(directory: Path, data_directories: Sequence[Path], timeout: float) -> list[Finding]:
    """Return the findings within about `timeout` seconds. The network checks need the genesis and keys."""
    home = Home(directory)
    findings = [
        *_check_genesis(home),
        *_check_key_files(home),
        *map(_create_host_finding, check_host()),
        *map(_check_disk, (directory, *data_directories)),
    ]
    for checked_directory in (directory, *data_directories):
        findings += _check_file_owners(checked_directory)
    if not any(item.level == "error" and item.check in ("genesis", "keys") for item in findings):
        with Client(directory) as client:
            findings += client.run(_check_consortium(client.session, timeout), None)
    return findings
