"""Running `fedvault monitor`, `doctor` and Prometheus, and reading their output."""

import json
import re
import shutil
import signal
import subprocess
import sys
from contextlib import closing, contextmanager, suppress
from http.client import HTTPConnection
from pathlib import Path
from urllib.parse import urlencode, urlsplit

from prometheus_client.parser import text_string_to_metric_families

from tests.cluster.harness import run_cli, wait_until

PROMETHEUS_DIRECTORY = Path(__file__).parents[2] / "deploy" / "prometheus"


@contextmanager
def open_monitor_process(home, port=0):
    """Yield the process and its URL."""
    command = [sys.executable, "-m", "fedvault", "monitor", "--home", home, "--json"]
    with subprocess.Popen([*command, "--listen", f"127.0.0.1:{port}"], stdout=subprocess.PIPE) as process:
        try:
            yield process, json.loads(process.stdout.readline())["url"]
        finally:
            process.send_signal(signal.SIGCONT)
            process.terminate()
    assert process.returncode == 0


@contextmanager
def run_monitor(home, port=0):
    with open_monitor_process(home, port) as (_, url):
        yield url


def fetch(url, path, method="GET", **headers):
    with closing(HTTPConnection(urlsplit(url).netloc, timeout=60)) as connection:
        connection.request(method, path, headers=headers)
        response = connection.getresponse()
        return response.status, response.read().decode()


def fetch_samples(url):
    return [
        sample
        for family in text_string_to_metric_families(fetch(url, "/metrics")[1])
        for sample in family.samples
    ]


def fetch_metrics(url):
    """Return the values by metric name and, for a server's metric, by (name, server)."""
    return {
        (sample.name, sample.labels["server"]) if "server" in sample.labels else sample.name: sample.value
        for sample in fetch_samples(url)
    }


def run_doctor(cluster, home, *options):
    """Return the exit status, and the problems by condition or else by check."""
    result = run_cli("doctor", *options, "--home", cluster.get_home(home), "--json", expected_status=None)
    # The findings of the check `host` depend on the machine that runs the test.
    problems = [
        item
        for item in result.json["findings"]
        if item["level"] not in ("ok", "unknown") and item["check"] != "host"
    ]
    assert all(item["fix"] for item in problems)
    return result.exit_status, {item["condition"] or item["check"]: item for item in problems}


def wait_for_conditions(cluster, home, url, expected, is_failure):
    """Wait until the metrics, the page, `/readyz` and `doctor` all have exactly the `expected` conditions.

    Return the problems of `doctor`. A probe can time out on an overloaded host, so this retries.
    """
    expected, attempts = set(expected), []

    def find_agreement():
        names = {item.labels["condition"] for item in fetch_samples(url) if item.name == "fedvault_problem"}
        attempts.append(names)
        if names != expected:
            return None
        exit_status, problems = run_doctor(cluster, home)
        page_names = set(re.findall(r'data-condition="(\w+)"', fetch(url, "/")[1]))
        doctor_names = {item["condition"] for item in problems.values()} - {None}
        attempts.append((page_names, doctor_names, exit_status, fetch(url, "/readyz")[0]))
        return attempts[-1] == (expected, expected, *((1, 503) if is_failure else (0, 200))) and [problems]

    try:
        return wait_until(find_agreement, interval=0.5)[0]
    except AssertionError as error:
        raise AssertionError(f"expected {expected}, and the last attempts gave {attempts[-3:]}") from error


@contextmanager
def run_prometheus(directory, monitor_url, port):
    """Yield a function that returns the labels of a query's series. Delays under 10 minutes become 1 s."""
    rules = re.sub(r"for: [0-9]m\b", "for: 1s", (PROMETHEUS_DIRECTORY / "alerts.yml").read_text())
    (directory / "alerts.yml").write_text(rules)
    config = (
        (PROMETHEUS_DIRECTORY / "prometheus.yml")
        .read_text()
        .replace("127.0.0.1:7390", urlsplit(monitor_url).netloc)
    )
    config = re.sub(r"(scrape_interval|scrape_timeout): \w+", r"\1: 10s", config)
    (directory / "prometheus.yml").write_text(f"global: {{evaluation_interval: 1s}}\n{config}")
    command = [shutil.which("prometheus"), f"--config.file={directory}/prometheus.yml", "--log.level=error"]
    command += [f"--storage.tsdb.path={directory}/data", f"--web.listen-address=127.0.0.1:{port}"]

    def query_prometheus(expression):
        with suppress(OSError):
            status, body = fetch(
                f"http://127.0.0.1:{port}", f"/api/v1/query?{urlencode({'query': expression})}"
            )
            return [item["metric"] for item in json.loads(body)["data"]["result"]] if status == 200 else []
        return []

    with subprocess.Popen(command) as process:
        try:
            yield query_prometheus
        finally:
            process.kill()
