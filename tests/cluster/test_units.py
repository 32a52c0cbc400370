"""The units in deploy/systemd. Without a running systemd, a test executes their commands itself."""

import ctypes
import json
import os
import re
import shlex
import shutil
import subprocess
import sys
import sysconfig
import tempfile
from collections import defaultdict
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from urllib.request import ProxyHandler, build_opener

import pytest

import fedvault
from fedvault.cli.main import INTERRUPTED_EXIT_STATUS
from tests.cluster.harness import TIMEOUT, run_cli, wait_until

UNIT_DIRECTORY = Path(__file__).parents[2] / "deploy" / "systemd"
UNIT_NAMES = sorted(path.name for path in UNIT_DIRECTORY.glob("*.service"))
MEMBER = "member-00"
MAX_EXPOSURE = 20
OTHER_USER_ID = 54321
_PR_CAPBSET_DROP, _PR_SET_MDWE = 24, 65


def read_unit(name, instance="0"):
    """Return the values of each setting, with those of the shared drop-in."""
    paths = [UNIT_DIRECTORY / name, *UNIT_DIRECTORY.glob("fedvault-.service.d/*.conf")]
    settings = defaultdict(list)
    for key, value in re.findall(r"^(\w+)=(.*)$", "".join(map(Path.read_text, paths)), re.MULTILINE):
        settings[key].append(value.replace("%i", instance))
    return settings


def restrict_process():
    """Apply MemoryDenyWriteExecute, and make file modes apply to root, where the kernel permits it."""
    libc = ctypes.CDLL(None)
    for option, value in ((_PR_SET_MDWE, 1), (_PR_CAPBSET_DROP, 1), (_PR_CAPBSET_DROP, 2)):
        libc.prctl(option, *map(ctypes.c_ulong, (value, 0, 0, 0)))


@contextmanager
def run_unit(cluster, directory, organization, name, instance="0", extra_arguments=()):
    """Run the unit's command with its credentials and a read-only home without keys. Yield the log's path."""
    unit, source = read_unit(name, instance), cluster.get_home(organization)
    home, credentials, log_path = directory / "home", directory / "credentials", directory / "log"
    shutil.copytree(source, home, ignore=shutil.ignore_patterns("keys", "cache", "signed", "training"))
    credentials.mkdir()
    for identifier, path in (value.split(":") for value in unit["LoadCredential"]):
        shutil.copy(source / Path(path).relative_to("/etc/fedvault"), credentials / identifier)

    def replace_paths(text):
        text = text.replace("/var/lib/fedvault/", f"{cluster.directory}/data/{organization}-")
        return text.replace("/etc/fedvault", str(home)).replace("%d", str(credentials))

    variables = dict(item.split("=") for item in replace_paths(" ".join(unit["Environment"])).split())
    for cache_name in unit["CacheDirectory"]:
        (directory / cache_name).mkdir()
        variables["CACHE_DIRECTORY"] = str(directory / cache_name)
    _, *arguments = shlex.split(replace_paths(unit["ExecStart"][0]))
    with ExitStack() as stack:
        for path in (home, credentials):
            path.chmod(0o500)
            stack.callback(path.chmod, 0o700)
        log = stack.enter_context(open(log_path, "wb"))
        process = subprocess.Popen(
            [sys.executable, "-m", "fedvault", *arguments, *extra_arguments],
            env=os.environ | variables,
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            preexec_fn=restrict_process,
        )
        stack.callback(process.wait)
        stack.callback(process.terminate)
        stack.callback(lambda: print(name, log_path.read_text(), file=sys.stderr))
        yield log_path
        assert process.poll() is None


def test_each_role_has_its_own_user_and_no_other_roles_key():
    users = re.findall(r"^u (\S+)", (UNIT_DIRECTORY.parent / "sysusers.conf").read_text(), re.MULTILINE)
    keys = defaultdict(set)
    for unit in map(read_unit, UNIT_NAMES):
        keys[unit["User"][0]] |= {value.partition(".")[0] for value in unit["LoadCredential"]}
    assert set(users) == set(keys)
    assert keys == {
        "fedvault-validator": {"validator"},
        "fedvault-storage": {"storage-0"},
        "fedvault-aggregator": {"aggregator", "aggregator-decryption"},
        "fedvault-inspector": {"inspector"},
        "fedvault-monitor": {"monitor"},
        "fedvault-auditor": {"client", "decryption"},
    }


@pytest.mark.parametrize("name", ["fedvault-audit.service", "fedvault-key-sync.service"])
def test_stopping_a_watch_is_no_failure_of_its_unit(name):
    assert read_unit(name)["SuccessExitStatus"] == [str(INTERRUPTED_EXIT_STATUS)]


@pytest.mark.skipif(not shutil.which("systemd-analyze"), reason="systemd-analyze is not installed")
def test_systemd_accepts_the_units_and_rates_them_as_confined(tmp_path):
    version = subprocess.run(["systemd-analyze", "--version"], capture_output=True, text=True).stdout
    if int(version.split()[1]) < 251:
        pytest.skip("the units need systemd 251")
    shutil.copytree(UNIT_DIRECTORY, tmp_path, dirs_exist_ok=True)
    for name in UNIT_NAMES:
        path = tmp_path / name
        path.write_text(path.read_text().replace("/opt/fedvault/bin/fedvault", "/bin/true"))
    paths = [str(tmp_path / name.replace("@", "@0")) for name in UNIT_NAMES]
    for options in (["verify"], ["security", "--offline=true", f"--threshold={MAX_EXPOSURE}"]):
        result = subprocess.run(["systemd-analyze", *options, *paths], capture_output=True, text=True)
        assert result.returncode == 0 and str(tmp_path) not in result.stderr, result


@pytest.mark.skipif(not shutil.which("systemd-analyze"), reason="systemd-analyze is not installed")
def test_printed_unit_is_accepted_and_as_confined_as_those_of_the_roles(tmp_path):
    text = run_cli("deploy", "systemd").stdout
    shared_text = (UNIT_DIRECTORY / "fedvault-.service.d" / "common.conf").read_text()
    assert shared_text[shared_text.index("LockPersonality") :] in text
    (path := tmp_path / "fedvault.service").write_text(
        text.replace("/opt/fedvault/bin/fedvault", "/bin/true")
    )
    for options in (["verify"], ["security", "--offline=true", f"--threshold={MAX_EXPOSURE}"]):
        result = subprocess.run(["systemd-analyze", *options, path], capture_output=True, text=True)
        assert result.returncode == 0 and str(tmp_path) not in result.stderr, result


def create_readable_installation(directory, user):
    """Return an interpreter and an environment with which `user` runs this fedvault.

    An interpreter or a checkout can be below a private directory, such as root's home. Those get a copy.
    """

    def get_readable_path(source, name, *ignored_patterns):
        if not subprocess.run(["test", "-r", source], cwd="/", **user).returncode:
            return Path(source)
        return shutil.copytree(source, directory / name, ignore=shutil.ignore_patterns(*ignored_patterns))

    prefix = get_readable_path(sys.base_prefix, "python", "site-packages", "test", "*.a")
    source = get_readable_path(Path(fedvault.__file__).parents[1], "source")
    packages = get_readable_path(sysconfig.get_path("purelib"), "packages")
    variables = {"PYTHONPATH": f"{source}:{packages}", "LD_LIBRARY_PATH": str(prefix / "lib")}
    return prefix / "bin" / f"python{sysconfig.get_python_version()}", os.environ | variables


@pytest.mark.parametrize("kind", ["systemd", "compose"])
def test_printed_command_completes_a_round_as_another_user(create_cluster, kind):
    """The user reads only what the unit leaves accessible. Without root, it is the test's own user."""
    text = run_cli("deploy", kind).stdout
    if kind == "systemd":
        arguments = shlex.split(re.search(r"^ExecStart=\S+ (.*)$", text, re.MULTILINE)[1])
    else:
        arguments = [*re.findall(r"^      - ([-a-z]\S*)$", text, re.MULTILINE), "--home=/etc/fedvault"]
    cluster = create_cluster(start=False, aggregation={"privacy": "masked"})
    own_names, monitor_port = cluster.list_names(member=MEMBER), cluster.spare_ports[0]
    cluster.start(
        *set(cluster.list_names()) - {*own_names, *cluster.list_names(member="member-01")}, wait=False
    )
    with ExitStack() as stack:
        root = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        ignored = shutil.ignore_patterns("admin.key", "submit.key", "decryption.key")
        shutil.copytree(cluster.get_home(MEMBER), root / "home", ignore=ignored)
        for name in own_names:
            shutil.copytree(cluster.get_data_directory(name), root / "data" / name.removeprefix(f"{MEMBER}-"))
        user = (
            {"user": OTHER_USER_ID, "group": OTHER_USER_ID, "extra_groups": []} if os.geteuid() == 0 else {}
        )
        if user:
            subprocess.run(["chown", "-R", f"{OTHER_USER_ID}:{OTHER_USER_ID}", root], check=True)
        python, environment = create_readable_installation(root / "installation", user)
        command = " ".join(arguments).replace("/etc/fedvault", "home").replace("/var/lib/fedvault", "data")
        command = command.replace("0.0.0.0:7400", cluster.select_processes(own_names)[0].address)
        command = re.sub(r"[0-9.]+:7390", f"127.0.0.1:{monitor_port}", command)
        process = subprocess.Popen(
            [python, "-m", "fedvault", *command.split()], cwd=root, env=environment, **user
        )
        stack.enter_context(process)
        stack.callback(process.terminate)
        cluster.get_client().wait_for_model(0, timeout=TIMEOUT)
        assert len(cluster.run_round().manifest.inputs) == 4
        opener = build_opener(ProxyHandler({}))

        def read_metrics():
            with suppress(OSError):
                return opener.open(f"http://127.0.0.1:{monitor_port}/metrics").read().decode()

        wait_until(lambda: "fedvault_ledger_quorum 1.0" in (read_metrics() or ""))
        process.terminate()
        assert process.wait(TIMEOUT) == 0


def test_units_complete_a_round_with_only_their_credentials(create_cluster, tmp_path):
    cluster = create_cluster(start=False)
    own_names = cluster.list_names(member=MEMBER)
    # Without member-01's servers, the ledger, the store and the aggregators all need those of the units.
    cluster.start(
        *set(cluster.list_names()) - {*own_names, *cluster.list_names(member="member-01")}, wait=False
    )
    instances = [
        (MEMBER, name, "0") for name in UNIT_NAMES if re.search("validator|storage|aggregator", name)
    ]
    with ExitStack() as stack:

        def start_unit(organization, name, instance="0", *arguments):
            directory = tmp_path / f"{name}{instance}"
            return stack.enter_context(run_unit(cluster, directory, organization, name, instance, arguments))

        for arguments in (*instances, (MEMBER, "fedvault-storage@.service", "1")):
            start_unit(*arguments)
        cluster.get_client().wait_for_model(0, timeout=TIMEOUT)
        cluster.run_cli("keys", "rotate", "monitor", home=MEMBER)
        log_path = start_unit(MEMBER, "fedvault-monitor.service", "0", "--listen", "127.0.0.1:0", "--json")
        for name in UNIT_NAMES:
            if read_unit(name)["User"] == ["fedvault-auditor"]:
                start_unit("auditor-0", name)
        assert len(cluster.run_round().manifest.inputs) == 4
        url = json.loads(
            wait_until(lambda: re.search(r'^{"url".*}$', log_path.read_text(), re.MULTILINE))[0]
        )["url"]
        opener = build_opener(ProxyHandler({}))
        expected = {"fedvault_ledger_quorum 1.0", 'fedvault_condition{condition="client_key_outdated"} 0.0'}
        wait_until(
            lambda: expected <= set(opener.open(f"{url.rstrip('/')}/metrics").read().decode().splitlines())
        )


def test_inspectors_unit_completes_a_round_with_only_its_credential(create_cluster, tmp_path):
    aggregation = {"privacy": "masked", "inspectors": [MEMBER], "accept_reading_inspectors": True}
    cluster = create_cluster(aggregation=aggregation)
    cluster.stop(f"{MEMBER}-inspector")
    with run_unit(cluster, tmp_path, MEMBER, "fedvault-inspector.service"):
        assert len(cluster.run_round().manifest.inputs) == 4


def test_servers_without_a_unit_dump_no_memory(cluster):
    for name in cluster.list_names():
        directory = Path(f"/proc/{cluster.get_pid(name)}")
        assert re.search(r"Max core file size +0 +0 ", (directory / "limits").read_text())
        assert int((directory / "coredump_filter").read_text(), 16) == 0
