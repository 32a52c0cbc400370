"""What `doctor` says about the machine, and the fallback to the system's ISA-L."""

import json
import os
import subprocess
import sys
from importlib.util import find_spec
from pathlib import Path

from fedvault.doctor.host_checks import check_own_addresses
from fedvault.network.resolver import Resolver
from fedvault.runtime.loop import run_event_loop


def run_doctor(directory, setup=""):
    """Return the text of the warnings about the host, with `directory` first on both library paths."""
    (directory / "identity.json").write_text('{"version": 1, "name": "north", "kind": "member"}')
    script = f"{setup}\nfrom fedvault.cli.main import main\nmain()"
    command = [sys.executable, "-c", script, "doctor", "--home", directory, "--json"]
    library_path = os.pathsep.join(filter(None, [str(directory), os.environ.get("LD_LIBRARY_PATH")]))
    environment = os.environ | {"LD_LIBRARY_PATH": library_path}
    result = subprocess.run(command, cwd=directory, env=environment, stdout=subprocess.PIPE)
    return " ".join(
        item["message"] for item in json.loads(result.stdout)["findings"] if item["check"] == "host"
    )


def test_doctor_warns_about_a_low_descriptor_limit(tmp_path):
    setup = "import resource; resource.setrlimit(resource.RLIMIT_NOFILE, (512, 1024))"
    assert "open files is 1024" in run_doctor(tmp_path, setup)


def test_pyeclib_without_isal_gives_a_warning_unless_the_system_has_it(tmp_path):
    (tmp_path / "pyeclib").mkdir()
    (tmp_path / "pyeclib" / "__init__.py").touch()
    system_library = tmp_path / "libisal.so.2"
    system_library.write_text("not a library")
    assert "ISA-L is missing" in run_doctor(tmp_path)
    for bundled_library in Path(find_spec("pyeclib").origin).parents[1].glob("pyeclib.libs/libisal*"):
        system_library.write_bytes(bundled_library.read_bytes())
        assert "ISA-L" not in run_doctor(tmp_path)


def test_only_a_name_that_resolves_to_loopback_alone_gives_a_warning():
    answers = {"north.test": ["127.0.1.1"], "east.test": ["127.0.1.1", "203.0.113.1"], "localhost": ["::1"]}
    addresses = [f"{host}:{port}" for host in (*answers, "127.0.0.1") for port in (1, 2)]
    (warning,) = run_event_loop(check_own_addresses(addresses, Resolver(answers.get)))
    assert "host=north.test resolves to loopback (127.0.1.1)" in warning.message
