"""`python -m tests.cluster.proxied_trainer DIRECTORY` runs rounds with a trainer behind a firewall.

It enters private network namespaces. The trainer's has one link, on which only the proxy's address has a
route. It prints what it observed as JSON.
"""

import json
import os
import subprocess
import sys
from pathlib import Path

from fedvault import Client
from fedvault.adapters.reader import build_payload
from fedvault.adapters.writer import save_adapter
from fedvault.founding.settings import convert_settings
from fedvault.local_cluster import control
from fedvault.local_cluster.creation import create_cluster
from fedvault.local_cluster.directory import ClusterDirectory
from fedvault.local_cluster.emulation import namespaces
from fedvault.local_cluster.synthetic import generate_update, load_layout
from fedvault.local_cluster.temporary import guard_cluster
from tests.cluster.harness import TIMEOUT, run_cli, write_sliced_layout
from tests.support.http_proxy import run_tinyproxy

SERVER_HOST, PROXY_HOST, TRAINER_HOST = "198.18.0.1", "198.19.0.1", "198.19.0.2"
PROXY_PORT, BASE_PORT = 3128, 7400
SERVER_MEMBERS = [f"member-{index}" for index in range(4)]


def run_ip(*commands):
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


def create_trainer_namespace():
    with namespaces.restore_namespace():
        namespaces.unshare_network()
        descriptor = namespaces.open_current_namespace()
    run_ip(
        "link set lo up",
        f"address add {SERVER_HOST}/32 dev lo",
        f"link add proxy type veth peer name trainer netns /proc/{os.getpid()}/fd/{descriptor}",
        f"address add {PROXY_HOST}/30 dev proxy",
        "link set proxy up",
    )
    with namespaces.restore_namespace():
        namespaces.set_namespace(descriptor)
        run_ip("link set lo up", f"address add {TRAINER_HOST}/30 dev trainer", "link set trainer up")
    return descriptor


def main(directory):
    trainer_namespace = create_trainer_namespace()
    members = [{"name": name, "storage_nodes": 2} for name in SERVER_MEMBERS]
    settings = convert_settings(
        {
            "members": [*members, {"name": "clinic", "roles": ["trainer"]}],
            "aggregation": {"privacy": "plaintext"},
        }
    )
    spec, payload = load_layout(write_sliced_layout(directory, 3))
    cluster = ClusterDirectory(directory / "cluster")
    create_cluster(cluster.directory, settings, spec, payload, BASE_PORT, [SERVER_HOST] * 5)
    home, report = cluster.get_member_home("clinic"), {"rounds": []}

    def run_isolated(function, *arguments, **options):
        """Threads and processes that `function` starts stay in the trainer's namespace."""
        with namespaces.restore_namespace():
            namespaces.set_namespace(trainer_namespace)
            return function(*arguments, **options)

    def run_round(trainer):
        parent = trainer.get_model(timeout=TIMEOUT)
        number = parent.next_round
        trainer.submit_update(generate_update(spec, parent.tensors, 4, number), number, timeout=TIMEOUT)
        for index, name in enumerate(SERVER_MEMBERS):
            update = generate_update(spec, parent.tensors, index, number)
            save_adapter(directory / name, build_payload(update, spec), spec)
            options = ["--round", number, "--home", cluster.get_member_home(name), "--timeout", TIMEOUT]
            run_cli("submit", directory / name, *options, env=os.environ | {"NO_PROXY": "198.18.0.0/24"})
        model = trainer.wait_for_model(number, timeout=TIMEOUT)
        report["rounds"].append([item.member for item in model.manifest.inputs])

    with guard_cluster(cluster.directory):
        control.start_processes(cluster, timeout=TIMEOUT)
        options = ["--home", home, "--json", "--timeout", 1]
        report["direct"] = run_isolated(run_cli, "round", "show", *options, expected_status=4).json
        report["firewall"] = run_isolated(run_cli, "firewall", *options).json
        allowed = [f"ConnectPort {rule['port']}" for rule in report["firewall"]["rules"]]
        with run_isolated(Client, home) as trainer:
            # The second proxy replaces the first, whose end closes every tunnel of the same client.
            for _ in range(2):
                with run_tinyproxy(directory, PROXY_HOST, PROXY_PORT, *allowed) as proxy:
                    os.environ["HTTPS_PROXY"] = proxy.url
                    run_round(trainer)
                    report["sockets"] = run_isolated(Path("/proc/thread-self/net/tcp").read_text)
    print(json.dumps(report | {"tunnels": proxy.list_tunnels()}))


if __name__ == "__main__":
    namespaces.unshare_network()
    main(Path(sys.argv[1]))
