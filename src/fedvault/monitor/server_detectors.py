"""The conditions of servers and of the store. A server's own figures raise only its own member's alerts."""

from collections.abc import Iterator

from rich.filesize import decimal

from fedvault.client.queries.storage_forecast import describe_forecast
from fedvault.formats.config import Config
from fedvault.formats.thresholds import compute_fault_limit, compute_quorum
from fedvault.ledger.access.refusals import RefusalCause
from fedvault.ledger.storage.placement import select_nodes
from fedvault.monitor.conditions import Condition, Finding
from fedvault.monitor.observation import Observation, TaskObservation
from fedvault.network.pool import UnexpectedServerKeyError
from fedvault.remote.head_cache import BOOTSTRAP_ADVICE
from fedvault.remote.status_probes import Probe
from fedvault.runtime.text import format_duration, join_names
from fedvault.services.archive_faults import ArchiveFault

MAX_CLOCK_OFFSET_SECONDS = 2.0
MAX_LAG_BLOCKS = 20
MIN_FREE_BYTES = 10**9
MIN_FREE_FRACTION = 0.1
DATA_LOSS_ALERT_SECONDS = 86_400
# The characters shown of a text that another member's server chose.
MAX_QUOTED_LENGTH = 200

REPLACED_KEY_FIX = (
    "If your organization rotated it, copy the new key file here. If not, the admin key is stolen: see "
    "'A lost or stolen admin key' in docs/governance.md"
)
_REFUSALS = {
    RefusalCause.SUSPENDED: (
        "{} is suspended",
        "Keep its validator and storage nodes running, and ask the members to propose `--reinstate`",
    ),
    RefusalCause.REMOVED: ("{} is removed", "Keep its storage nodes running until their shards have moved"),
    RefusalCause.NO_ROLE: ("{} lacks the role of this key", "Use the home's client key"),
    RefusalCause.UNKNOWN_KEY: (
        "the ledger has replaced this home's keys, or has not admitted {} yet",
        f"A newcomer waits for its proposal. Otherwise the key was replaced. {REPLACED_KEY_FIX}",
    ),
}


def _list_names(probes: list[Probe]) -> str:
    return join_names([probe.server.name for probe in probes])


def detect_refusal(observation: Observation) -> Iterator[Finding]:
    if observation.refusal:
        message, fix = _REFUSALS[observation.refusal]
        yield Condition.ACCESS_REFUSED.create_finding(None, message.format(observation.viewer), fix)
    else:
        observation.require_access()


def detect_quorum_loss(observation: Observation) -> Iterator[Finding]:
    observation.require_access()
    probes = observation.select_probes("validator")
    failed = [probe for probe in probes if probe.state != "ready"]
    details = f"; not {_list_names(failed)}" if failed else ""
    if message := observation.errors.get("head"):
        fix = "Stop the validators, and ask their operators which data directories they have restored"
        yield Condition.NO_QUORUM.create_finding(None, message, fix)
        return
    if not observation.has_quorum:
        ready_count, quorum = len(probes) - len(failed), compute_quorum(len(probes))
        message = f"{ready_count} validators are ready, expected {quorum}"
        fix = "Check this machine's route to the validators, then ask their operators to start them"
        if not ready_count:
            fix += f"; {BOOTSTRAP_ADVICE}"
        if ready_count >= quorum:
            message = (
                f"{ready_count} validators claim to be ready, but {quorum} do not confirm the ledger in time"
            )
            fix = "Ask their operators to check their logs, their load and the routes between them"
        yield Condition.NO_QUORUM.create_finding(None, f"no quorum: {message}{details}", fix)
        return
    # A validator can answer probes and still not vote, which only the member's own validator sees.
    own_counts = [
        probe.status.gauges.get("down_validators", 0) for probe in observation.own_probes if probe.status
    ]
    if (failed_count := max([len(failed), *own_counts])) >= compute_fault_limit(len(probes)):
        message = f"only {len(probes) - failed_count:.0f} of {len(probes)} validators are ready{details}"
        yield Condition.QUORUM_AT_RISK.create_finding(None, message, "Ask their operators to start them")


def _suggest_start(probe: Probe) -> str:
    server = probe.server
    if isinstance(probe.error, UnexpectedServerKeyError):
        return f"The ledger has another {server.short_name} key than that server. {REPLACED_KEY_FIX}"
    fix = (
        f"Start `fedvault serve {server.short_name} --data-directory DIR` or `serve all`, and check that "
        f"{server.endpoint.address} reaches it. If it exits, its log names the cause, such as another "
        "server's disk"
    )
    if server.role == "storage":
        fix += f". If it cannot return, run `fedvault node declare-lost {server.name}`"
    return fix


def _describe_recovery(probe: Probe, lag: int) -> str:
    if probe.status is None:
        return "does not know this home's key yet"
    if probe.status.gauges.get("has_vote_log") == 0:
        return "has no vote log"
    return f"lacks {lag} blocks" if lag else "has the latest block, but is not ready yet"


def detect_own_failures(observation: Observation) -> Iterator[Finding]:
    observation.require_access()
    for probe in observation.own_probes:
        name, status = probe.server.name, probe.status
        lag = max(observation.head.header.height - status.height, 0) if status else 0
        if status is None and not probe.is_refused:
            yield Condition.SERVER_DOWN.create_finding(
                name, f"{name} does not answer: {probe.error}", _suggest_start(probe)
            )
        elif status and status.gauges.get("has_decryption_key") == 0:
            message = f"{name} lacks the aggregator-decryption key that the ledger has"
            yield Condition.SERVER_RECOVERING.create_finding(name, message, REPLACED_KEY_FIX)
        elif status and status.gauges.get("has_stale_receipts"):
            message = f"{name} takes no new shards: the ledger refuses to void its earlier receipts"
            fix = (
                "It has restarted too often, and its log names the period in which it regains a start. "
                "Keep it running: it restores and serves its shards meanwhile"
            )
            yield Condition.SERVER_RECOVERING.create_finding(name, message, fix)
        elif status is None or status.state != "ready":
            reason = _describe_recovery(probe, lag)
            fix = "Wait while it catches up, which needs a quorum; see Runbooks in docs/operations.md"
            yield Condition.SERVER_RECOVERING.create_finding(name, f"{name} is recovering: it {reason}", fix)
        elif lag > MAX_LAG_BLOCKS:
            fix = "Check its load, and that it reaches the validators"
            yield Condition.SERVER_LAGGING.create_finding(name, f"{name} is {lag} blocks behind", fix)


def detect_unreachable_servers(observation: Observation) -> Iterator[Finding]:
    unreachable = observation.require_value(observation.unreachable)
    for server in (probe.server for probe in observation.own_probes if probe.status):
        if server.name in unreachable:
            message = f"{server.name} answers here, but other members cannot reach {server.endpoint.address}"
            fix = "Check the firewall, NAT and public DNS, or run `fedvault governance set-address`"
            yield Condition.SERVER_UNREACHABLE.create_finding(server.name, message, fix)


def detect_running_lost_nodes(observation: Observation) -> Iterator[Finding]:
    observation.require_quorum()
    config = observation.head.config
    running = {probe.server.name for probe in observation.lost_probes if probe.status}
    for node in (node for node in config.nodes.values() if node.name in running):
        name = node.name
        message = f"{name} runs, but is declared lost, so it takes no shards"
        fix = f"Run `fedvault node reinstate {name}`, or stop it if it is retired"
        if node.is_temporarily_lost:
            fix = "It reinstates itself once it can write and the validators reach it. If not, see its log"
        yield Condition.LOST_NODE_RUNNING.create_finding(name, message, fix)


def _list_full_nodes(observation: Observation) -> list[str]:
    return [node.name for node in observation.blobs.status.nodes if node.is_full] if observation.blobs else []


def detect_disk_problems(observation: Observation) -> Iterator[Finding]:
    observation.require_access()
    for probe in observation.own_probes:
        if (status := probe.status) is None:
            continue
        name, gauges = probe.server.name, status.gauges
        if status.disk_fault:
            fix = (
                "Check that its disk is mounted, writable and not full, and the owner and modes of its files"
            )
            yield Condition.DISK_FAULT.create_finding(name, f"{name}: {status.disk_fault}", fix)
        if probe.server.role == "storage":
            free_bytes = gauges.get("free_bytes", 0)
            total_bytes = free_bytes + gauges.get("used_bytes", 0)
            if free_bytes <= MIN_FREE_FRACTION * total_bytes or name in _list_full_nodes(observation):
                message = f"{name} has {decimal(int(free_bytes))} of {decimal(int(total_bytes))} free"
                fix = "Enlarge its disk, or run `fedvault governance add-node`"
                yield Condition.STORAGE_ALMOST_FULL.create_finding(name, message, fix)
        elif (free_bytes := gauges.get("disk_free_bytes", MIN_FREE_BYTES)) < MIN_FREE_BYTES:
            fix = "Free some space: a validator stops when its disk is full"
            yield Condition.DISK_ALMOST_FULL.create_finding(
                name, f"{name} has {decimal(int(free_bytes))} free", fix
            )
        if damaged_count := gauges.get("damaged_shard_count"):
            message = f"{name} has {damaged_count:.0f} missing or corrupt shards"
            fix = "They are repaired automatically. Check that its disk is the right one, and has no faults"
            yield Condition.SHARDS_DAMAGED.create_finding(name, message, fix)
        if gauges.get("seconds_since_data_loss", DATA_LOSS_ALERT_SECONDS) < DATA_LOSS_ALERT_SECONDS:
            message = f"{name} started with an empty data directory, although it had shards"
            fix = "Unless you replaced its disk, stop it, empty the directory, and mount the disk there"
            yield Condition.STORAGE_DATA_LOST.create_finding(name, message, fix)


def detect_archive_faults(observation: Observation) -> Iterator[Finding]:
    observation.require_access()
    for probe in observation.own_probes:
        name, gauges = probe.server.name, probe.status.gauges if probe.status else {}
        if faults := [fault for fault in ArchiveFault if gauges.get(fault.gauge_name)]:
            message = f"the archive of {name} {', and '.join(fault.description for fault in faults)}"
            fix = ". ".join(fault.fix for fault in faults)
            yield Condition.ARCHIVE_FAULT.create_finding(name, message, fix)


def detect_clock_skew(observation: Observation) -> Iterator[Finding]:
    median = observation.require_value(observation.clock_offset)
    offsets = {"this machine": -median}
    offsets |= {
        probe.server.name: probe.clock_offset - median for probe in observation.own_probes if probe.status
    }
    for name, offset in offsets.items():
        if abs(offset) > MAX_CLOCK_OFFSET_SECONDS:
            message = f"the clock of {name} differs from the validators' by {offset:+.1f} s"
            yield Condition.CLOCK_SKEW.create_finding(name, message, "Enable NTP: timedatectl set-ntp true")


def describe_failure(probe: Probe) -> str | None:
    """Return None for a server that is ready and can write."""
    if probe.status and probe.status.disk_fault:
        return f"{probe.server.name} reports a disk fault: {probe.status.disk_fault:.{MAX_QUOTED_LENGTH}}"
    return None if probe.state == "ready" else f"{probe.server.name} is {probe.state}"


def _suggest_contact(observation: Observation, probe: Probe) -> str:
    fix = f"Tell the operator of {probe.server.member}"
    if probe.status is None:
        fix += f", unless a firewall here blocks {probe.server.endpoint.address}"
    if probe.server.role == "storage" and probe.state != "ready":
        delay = format_duration(observation.head.config.storage.lost_after_seconds)
        command = f"`fedvault node declare-lost {probe.server.name}`"
        fix += f". Its shards are rebuilt after {delay}, or once its owner runs {command}"
    return fix


def detect_peer_failures(observation: Observation) -> Iterator[Finding]:
    observation.require_access()
    config = observation.head.config
    for probe in observation.probes:
        if probe.server.member != observation.viewer and (message := describe_failure(probe)):
            message += f" ({probe.error!s:.{MAX_QUOTED_LENGTH}})" if probe.error else ""
            yield Condition.PEER_DOWN.create_finding(
                probe.server.name, message, _suggest_contact(observation, probe)
            )
    failed_names = {
        probe.server.name for probe in observation.select_probes("storage") if describe_failure(probe)
    }
    failed_names.update(_list_full_nodes(observation))
    usable = [
        node_id
        for node_id, node in config.nodes.items()
        if node.state == "active" and node.name not in failed_names
    ]
    shard_count = config.storage.code.shard_count
    if (slot_count := len(select_nodes(config, config.storage, (), usable, shard_count))) < shard_count:
        message = (
            f"the nodes can take only {slot_count} of an update's {shard_count} shards, so `submit` fails"
        )
        message += f"; down, full or unwritable: {join_names(sorted(failed_names))}" if failed_names else ""
        yield Condition.TOO_FEW_NODES.create_finding(
            None, message, "Have their operators restore, reinstate or add nodes"
        )
    for task in map(TaskObservation, observation.head.list_tasks()):
        if task.is_running:
            yield from _detect_aggregator_shortage(observation, task.head.config)


def _detect_aggregator_shortage(observation: Observation, config: Config) -> Iterator[Finding]:
    """Each machine has its own slices, so an aggregator counts only with all of its machines."""
    failed = [
        probe
        for probe in observation.select_probes("aggregator")
        if probe.state != "ready" and probe.server.member in config.active_aggregators
    ]
    ready_count = len(config.active_aggregators) - len({probe.server.member for probe in failed})
    if ready_count < config.aggregator_threshold:
        message = f"task {config.task.name} has {ready_count} ready aggregators, "
        message += f"expected {config.aggregator_threshold}; not {_list_names(failed)}"
        fix = "Have their operators start them, or propose `--add-aggregator`"
        yield Condition.TOO_FEW_AGGREGATORS.create_finding(config.task.name, message, fix)


def detect_filling_store(observation: Observation) -> Iterator[Finding]:
    if (forecast := observation.require_value(observation.forecast, "forecast")).is_imminent:
        fix = "Have the members add disks, nodes or archives; see 'The forecast' in docs/storage.md"
        if observation.head.config.storage.node_capacity_bytes is not None:
            fix += ". `storage.node_capacity_bytes` also limits each node"
        yield Condition.STORE_FILLING_UP.create_finding(None, describe_forecast(forecast), fix)


def detect_parity_failures(observation: Observation) -> Iterator[Finding]:
    for node in observation.require_value(observation.blobs, "blobs").status.nodes:
        if node.parity_reporters:
            message = (
                f"{node.name} fails parity checks, according to {join_names(list(node.parity_reporters))}"
            )
            fix = "It lacks its shards, or others lie; see 'A parity check failed' in docs/storage.md"
            yield Condition.PARITY_CHECK_FAILED.create_finding(node.name, message, fix)


def detect_missing_shards(observation: Observation) -> Iterator[Finding]:
    status = observation.require_value(observation.blobs, "blobs").status
    if status.unreadable_count:
        missing = [node.name for node in status.nodes if not node.is_reachable or node.damaged_count]
        message = f"{status.unreadable_count:,} of {status.blob_count:,} blobs are unreadable"
        fix = f"Have the owners start or restore {join_names(missing)}, and erase none of them"
        yield Condition.BLOBS_UNREADABLE.create_finding(None, message, fix)
    if status.degraded_count:
        message = f"{status.degraded_count:,} of {status.blob_count:,} blobs lack shards"
        if status.repair.blocked_shard_count:
            message += f"; {status.repair.blocked_shard_count:,} shards have no active node to move to"
            fix = "Reinstate or add nodes, or raise member_cap or region_cap"
        elif status.repair.pending_shard_count:
            fix = (
                "Watch `fedvault storage status`, and see 'Repair does not finish' in docs/storage.md"
                if status.repair.remaining_seconds is None
                else "Repair is running, and `fedvault storage status` shows its progress"
            )
        else:
            fix = "Repair starts once the nodes that are down are declared lost"
        yield Condition.BLOBS_DEGRADED.create_finding(None, message, fix)
