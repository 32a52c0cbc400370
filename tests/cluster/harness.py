"""Local clusters of real processes for tests. tests/conftest.py has the fixtures."""

import json
import shutil
import signal
import subprocess
import sys
import time
import zlib
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

from fedvault.adapters.base_config import read_base_config
from fedvault.adapters.base_model import compute_base_digest, find_checkpoint, replace_base_digest
from fedvault.adapters.reader import build_payload, create_spec
from fedvault.formats.blobs import SEGMENT_ELEMENTS
from fedvault.founding.settings import convert_settings
from fedvault.home.directory import Home
from fedvault.local_cluster import control
from fedvault.local_cluster.creation import count_ports, create_cluster
from fedvault.local_cluster.directory import AUDITOR_NAME, ClusterDirectory
from fedvault.local_cluster.ports import reserve_ports
from fedvault.local_cluster.synthetic import generate_update, load_layout
from fedvault.local_cluster.temporary import guard_cluster
from fedvault.runtime.files import TEMPORARY_SUFFIX
from fedvault.shards.fingerprints import compute_fingerprint
from tests.support.independent_masking import derive_adapter_tag

ADAPTERS = Path(__file__).parents[1] / "data" / "adapters"
SMALL_MODEL = ADAPTERS / "llama_f32" / "reference"
TIMEOUT = 180
SPARE_PORT_COUNT = 20
PLAINTEXT = {"privacy": "plaintext"}
# A test may kill one of these, so that a round needs both others.
THREE_AGGREGATORS = {"aggregators": ["member-00", "member-01", "member-02"]}
PRIVACIES = ["masked", "plaintext"]


@dataclass
class CliResult:
    exit_status: int
    stdout: str
    stderr: str

    @property
    def json(self):
        return json.loads(self.stdout)


def run_cli(*arguments, expected_status=0, timeout=600, **options):
    """Run the command in a new process. `expected_status=None` accepts any; a traceback always fails."""
    command = [sys.executable, "-m", "fedvault", *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=timeout, **options)
    details = f"{command} exited with {result.returncode}:\n{result.stdout}\n{result.stderr}"
    assert "Traceback" not in result.stderr, details
    assert expected_status in (None, result.returncode), details
    return CliResult(result.returncode, result.stdout, result.stderr)


def write_small_layout(directory, column_count=280):
    """Write a --layout file of one LoRA pair, and return its path. The default is the smallest maskable."""
    module = "base_model.model.layers.0.q_proj"
    tensors = [[f"{module}.lora_A.weight", [4, column_count]], [f"{module}.lora_B.weight", [column_count, 4]]]
    path = directory / "layout.json"
    path.write_text(json.dumps({"dtype": "float32", "tensors": tensors}))
    return path


def write_sliced_layout(directory, slice_count):
    """Write a --layout file whose payloads have `slice_count` slices, the last one partial."""
    return write_small_layout(directory, slice_count * SEGMENT_ELEMENTS // 8 - 1001)


def wait_until(predicate, timeout=TIMEOUT, interval=0.05):
    """Return the first true result of `predicate`."""
    deadline = time.monotonic() + timeout
    while not (result := predicate()):
        assert time.monotonic() < deadline, f"{predicate} is still false after {timeout} s"
        time.sleep(interval)
    return result


def copy_home(home, target, *ignored_patterns):
    """Copy a home that clients may be writing in, whose temporary files can vanish. Return `target`."""
    ignore = shutil.ignore_patterns(f"*{TEMPORARY_SUFFIX}*", *ignored_patterns)
    return shutil.copytree(home, target, ignore=ignore)


class Cluster(ClusterDirectory):
    """A local cluster under test.

    Methods take process names, such as member-00-validator. `spare_ports` are free for added processes.
    """

    def __init__(self, directory, genesis, spare_ports, stack):
        super().__init__(directory)
        self.genesis = genesis
        self.members = [member.name for member in genesis.config.members]
        self.spare_ports = spare_ports
        # The senders that ControlledRound may find clipped.
        self.scaled_members = set()
        self._stack = stack
        self._clients = {}

    def get_data_directory(self, name):
        """Follow a symbolic link, so that a replaced directory stays in its file system."""
        return super().get_data_directory(name).resolve()

    def get_client(self, name=AUDITOR_NAME, task="default"):
        """Return the one client of that member or auditor for `task`. It is closed with the cluster."""
        from fedvault import Client

        if (name, task) not in self._clients:
            self._clients[name, task] = self._stack.enter_context(Client(self.get_home(name), task=task))
        return self._clients[name, task]

    def delete_from_home(self, name, subdirectory=""):
        """Close the clients of `name`, which write in its home, and delete the home or its `subdirectory`."""
        for key in [key for key in self._clients if key[0] == name]:
            self._clients.pop(key).close()
        shutil.rmtree(self.get_home(name) / subdirectory)

    def run_cli(self, *arguments, home=AUDITOR_NAME, expected_status=0):
        """Run a command with that name's --home and --json, and return the decoded output."""
        return run_cli(
            *arguments, "--home", self.get_home(home), "--json", expected_status=expected_status
        ).json

    def list_names(self, role=None, member=None):
        return [
            process.name
            for process in self.select_processes()
            if role in (None, process.role) and member in (None, process.member)
        ]

    def add_processes(self, *processes):
        """Register processes, such as those from creation.list_processes, replacing any of the same name."""
        by_name = {process.name: process for process in (*self.read_processes(), *processes)}
        self.write_processes(list(by_name.values()))

    def get_status(self, name):
        """Return the process's Status, or None if it does not answer."""
        return control.fetch_statuses(self, self.select_processes([name]))[0]

    def read_log(self, name):
        return self.get_log_path(name).read_text()

    def start(self, *names, wait=True, timeout=TIMEOUT, environment=None):
        """Without names, start every process that is down."""
        control.start_processes(self, names, wait=wait, timeout=timeout, environment=environment)

    def stop(self, *names):
        """SIGTERM. Without names, stop every process."""
        control.stop_processes(self, names)

    def kill(self, *names):
        """SIGKILL. Without names, kill every process."""
        control.stop_processes(self, names, grace_seconds=0)

    def pause(self, *names):
        control.signal_processes(self, names, signal.SIGSTOP)

    def resume(self, *names):
        control.signal_processes(self, names, signal.SIGCONT)

    def wipe(self, name, *names):
        """Kill the processes and empty their data directories."""
        self.kill(name, *names)
        for directory in map(self.get_data_directory, (name, *names)):
            shutil.rmtree(directory)
            directory.mkdir()

    def restart(self, *names, wait=True):
        self.kill(*names)
        self.start(*names, wait=wait)

    def create_update(self, member, round_number, parent=None):
        """Return deterministic tensors near `parent`, which is by default the latest model."""
        parent = parent or self.get_client().get_model()
        member_index = self.members.index(member)
        # Tasks can have the same model 0, and the ledger takes an update in only one of them.
        task_offset = 0 if parent.task == "default" else zlib.crc32(parent.task.encode())
        return generate_update(parent.spec, parent.tensors, member_index, round_number + task_offset)

    def read_adapter_fingerprint(self, round_number, member, client=None, timeout=TIMEOUT):
        """Read and hash a certified update, and return the fingerprint of the adapter that its sender signed.

        In a plaintext round, that is the fingerprint of the bytes that were read.
        """
        client = client or self.get_client()
        payload = client.get_update(round_number, member, timeout=timeout).payload
        located = client.run(client.session.ledger.find_record(round_number, member), timeout)
        statement = located.proof.record.signed.statement
        assert compute_fingerprint(payload, statement.blob.header.size) == statement.fingerprint
        return statement.adapter_fingerprint.hex()

    def compute_adapter_tag(self, fingerprint, member):
        """Return the `adapter_fingerprint` of the member's masked statement."""
        return derive_adapter_tag(Home(self.get_home(member)).load_secrets("decryption")[0], fingerprint)

    def compute_adapter_fingerprint(self, tensors, member):
        """Return what the member's statement has in a round of the genesis's privacy."""
        fingerprint = compute_fingerprint(build_payload(tensors, self.genesis.spec))
        if self.genesis.config.is_masked:
            return self.compute_adapter_tag(fingerprint, member).hex()
        return fingerprint.hex()

    def run_round(self, members=None, task="default"):
        """Submit an update for each of `members`, by default all, and return the round's model."""
        parent = self.get_client(task=task).get_model()
        round_number = parent.next_round
        for member in members or self.members:
            update = self.create_update(member, round_number, parent)
            self.get_client(member, task).submit_update(update, parent=parent, timeout=TIMEOUT)
        return self.get_client(task=task).wait_for_model(round_number, timeout=TIMEOUT)

    def print_problems(self, max_line_count=15):
        """Print the end of each log's warnings and errors, which pytest shows if the test failed."""
        for path in sorted(self.directory.glob("logs/*.log")):
            lines = [line for line in path.read_text().splitlines() if '"level": "info"' not in line]
            for line in lines[-max_line_count:]:
                print(line.replace("\\n", "\n"), file=sys.stderr)


@contextmanager
def run_cluster(
    directory, members=4, *, storage_nodes=2, model=SMALL_MODEL, layout=None, start=True, **settings
):
    """Yield a started Cluster in `directory`; afterwards, or if the test process dies, kill and delete it.

    `members` is a count, or a list of [[members]] tables. `settings` are the other keys of the TOML file, as
    in rounds={"deadline_seconds": 5}. The default is masked, with 4 validators, 8 storage nodes,
    4 aggregators, inspector-0, 2+4 shards and a 12 KB model. aggregation=PLAINTEXT has 3 aggregators. Each
    name in its "inspectors" that is no member and not auditor-0 becomes a neutral inspector.
    """
    if isinstance(members, int):
        members = [{"name": f"member-{index:02}"} for index in range(members)]
    members = [
        {"storage_nodes": storage_nodes if "storage" in member.get("roles", ["storage"]) else 0} | member
        for member in members
    ]
    converted = convert_settings({"members": members, **settings})
    spec, payload = load_layout(layout) if layout else create_spec(model)
    if not layout and (base_directory := find_checkpoint(model.parent / "base_model")):
        spec = replace_base_digest(
            spec, compute_base_digest(base_directory), read_base_config(base_directory)
        )
    port_count = count_ports(converted)
    with ExitStack() as stack:
        base_port = stack.enter_context(reserve_ports(port_count + SPARE_PORT_COUNT))
        genesis = create_cluster(directory, converted, spec, payload, base_port)
        stack.enter_context(guard_cluster(directory))
        spare_ports = range(base_port + port_count, base_port + port_count + SPARE_PORT_COUNT)
        cluster = Cluster(directory, genesis, spare_ports, stack)
        stack.callback(cluster.print_problems)
        if start:
            cluster.start()
        yield cluster
