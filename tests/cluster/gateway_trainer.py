"""`python -m tests.cluster.gateway_trainer DIRECTORY` runs masked rounds with a trainer behind a proxy.

It enters private network namespaces. The trainer's has a route only to the proxy, which allows only port 443
of two members. It prints what it observed as JSON.
"""

import json
import os
import signal
import sys
import threading
from pathlib import Path
from unittest import mock

from fedvault import Client
from fedvault.adapters.reader import build_payload
from fedvault.adapters.writer import save_adapter
from fedvault.founding.settings import convert_settings
from fedvault.local_cluster import control, creation
from fedvault.local_cluster.directory import ClusterDirectory
from fedvault.local_cluster.emulation import namespaces
from fedvault.local_cluster.synthetic import generate_update, load_layout
from fedvault.local_cluster.temporary import guard_cluster
from tests.cluster.harness import TIMEOUT, run_cli, write_sliced_layout
from tests.cluster.proxied_trainer import (
    PROXY_HOST,
    PROXY_PORT,
    SERVER_MEMBERS,
    create_trainer_namespace,
    run_ip,
)
from tests.support.http_proxy import run_tinyproxy

HOSTS = [f"198.18.0.{index}" for index in range(1, 6)]
GATEWAYS = f"{HOSTS[0]}:443,{HOSTS[1]}:443"
ESTABLISHED_STATE = "01"


def create_consortium(cluster, spec, payload):
    members = [{"name": name, "storage_nodes": 2} for name in SERVER_MEMBERS]
    members.append({"name": "clinic", "roles": ["trainer"]})
    settings = convert_settings({"members": members, "aggregation": {"privacy": "masked"}})
    create_member = creation.create_local_member

    def create_member_on_port_443(cluster, name, region, node_count, base_port, *arguments):
        return create_member(cluster, name, region, node_count, 443, *arguments)

    with mock.patch.object(creation, "create_local_member", create_member_on_port_443):
        creation.create_cluster(
            cluster.directory, settings, spec, payload, 7400, HOSTS, inspector_hosts={"inspector-0": HOSTS[4]}
        )


def main(directory):
    trainer_namespace = create_trainer_namespace()
    run_ip(*(f"address add {host}/32 dev lo" for host in HOSTS[1:]))
    spec, payload = load_layout(write_sliced_layout(directory, 3))
    cluster = ClusterDirectory(directory / "cluster")
    create_consortium(cluster, spec, payload)
    home, report = (
        cluster.get_member_home("clinic"),
        {"rounds": [], "max_connection_count": 0, "reset_count": 0},
    )
    (directory / "filter").write_text("".join(f"^{host}$\n" for host in HOSTS[:2]))
    proxy_settings = ["ConnectPort 443", f'Filter "{directory / "filter"}"', "FilterDefaultDeny Yes"]

    def run_isolated(function, *arguments, **options):
        """Threads and processes that `function` starts stay in the trainer's namespace."""
        with namespaces.restore_namespace():
            namespaces.set_namespace(trainer_namespace)
            return function(*arguments, **options)

    def run_command(*arguments, gateway=GATEWAYS, timeout=TIMEOUT, **options):
        arguments = [*arguments, "--home", home, "--json", "--timeout", timeout, f"--gateway={gateway}"]
        return run_isolated(run_cli, *arguments, **options).json

    def write_update(index, name, parent, number):
        update = generate_update(spec, parent.tensors, index, number)
        save_adapter(directory / name, build_payload(update, spec), spec)
        return directory / name

    def submit_other_updates(parent, number):
        for index, name in enumerate(SERVER_MEMBERS):
            options = ["--round", number, "--home", cluster.get_member_home(name), "--timeout", TIMEOUT]
            environment = os.environ | {"NO_PROXY": "198.18.0.0/24"}
            run_cli("submit", write_update(index, name, parent, number), *options, env=environment)

    def run_round(trainer):
        parent = trainer.get_model(timeout=TIMEOUT)
        number = parent.next_round
        trainer.submit_update(generate_update(spec, parent.tensors, 4, number), number, timeout=TIMEOUT)
        submit_other_updates(parent, number)
        model = trainer.wait_for_model(number, timeout=TIMEOUT)
        report["rounds"].append([item.member for item in model.manifest.inputs])
        lines = run_isolated(Path("/proc/thread-self/net/tcp").read_text).splitlines()
        count = sum(line.split()[3] == ESTABLISHED_STATE for line in lines)
        report["max_connection_count"] = max(report["max_connection_count"], count)

    with guard_cluster(cluster.directory):
        control.start_processes(cluster, timeout=TIMEOUT)
        with run_tinyproxy(directory, PROXY_HOST, PROXY_PORT, *proxy_settings) as proxy:
            os.environ["HTTPS_PROXY"] = proxy.url
            report["without_gateway"] = run_command("round", "show", gateway="", timeout=2, expected_status=4)
            start = len(proxy.list_tunnels())
            report["firewall"] = run_command("firewall")
            run_command("model", "get", "--output", directory / "model")
            with run_isolated(Client, home, gateway=GATEWAYS) as trainer:
                parent = trainer.get_model(timeout=TIMEOUT)
                run_command("submit", write_update(4, "clinic", parent, 1), "--parent", directory / "model")
                submit_other_updates(parent, 1)
                manifest = run_command(
                    "model", "get", "--round", 1, "--wait", "--output", directory / "model"
                )
                report["rounds"].append([item["member"] for item in manifest["inputs"]])
                trainer.report_metrics(1, {"loss": 0.5}, 10, timeout=TIMEOUT)
            run_command("update", "open", "--round", 1, "--output", directory / "opened")
            run_command("storage", "locate", "--round", 1, "--member", "clinic")
            run_command("keys", "rotate", "client")
            for command in ("round show", "task list", "ledger log", "metrics list", "governance status"):
                run_command(*command.split())
            findings = run_command("doctor")["findings"]
            report["doctor_errors"] = [item for item in findings if item["level"] in ("error", "unknown")]

        os.environ["FEDVAULT_GATEWAY"], is_done = GATEWAYS, threading.Event()

        def restart_proxy_until_done():
            while not is_done.is_set():
                with run_tinyproxy(directory, PROXY_HOST, PROXY_PORT, *proxy_settings):
                    is_done.wait(2.0)
                report["reset_count"] += 1

        with run_isolated(Client, home) as trainer:
            del os.environ["FEDVAULT_GATEWAY"]
            with run_tinyproxy(directory, PROXY_HOST, PROXY_PORT, *proxy_settings):
                trainer.get_model(timeout=TIMEOUT)
                # This server forwards for the first gateway, whose connections therefore stall.
                control.signal_processes(cluster, ["member-0-storage-0"], signal.SIGSTOP)
                run_round(trainer)
                control.signal_processes(cluster, ["member-0-storage-0"], signal.SIGCONT)
                trainer.revoke_update(1, reason="wrong data set", timeout=TIMEOUT)
            (thread := threading.Thread(target=restart_proxy_until_done)).start()
            try:
                run_round(trainer)
            finally:
                is_done.set()
                thread.join()
    print(json.dumps(report | {"tunnels": proxy.list_tunnels()[start:]}))


if __name__ == "__main__":
    namespaces.unshare_network()
    main(Path(sys.argv[1]))
