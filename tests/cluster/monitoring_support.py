"""Running `fedvault monitor` and `doctor`, and reading their output."""

import json
import subprocess
import sys
from contextlib import closing, contextmanager
from http.client import HTTPConnection
from urllib.parse import urlsplit

from prometheus_client.parser import text_string_to_metric_families


@contextmanager
def run_monitor(home):
    command = [
        sys.executable,
        "-m",
        "fedvault",
        "monitor",
        "--home",
        home,
        "--listen",
        "127.0.0.1:0",
        "--json",
    ]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        try:
            yield json.loads(process.stdout.readline())["url"]
        finally:
            process.terminate()
    assert process.returncode == 0


def fetch(url, path, method="GET", **headers):
    with closing(HTTPConnection(urlsplit(url).netloc, timeout=60)) as connection:
        connection.request(method, path, headers=headers)
        response = connection.getresponse()
        return response.status, response.read().decode()


def fetch_metrics(url):
    """Return the values by metric name and, for a server's metric, by (name, server)."""
    return {
        (sample.name, sample.labels["server"]) if "server" in sample.labels else sample.name: sample.value
        for family in text_string_to_metric_families(fetch(url, "/metrics")[1])
        for sample in family.samples
    }


def run_doctor(cluster, home, expected_status):
    findings = cluster.run_cli("doctor", home=home, expected_status=expected_status)["findings"]
    problems = [item for item in findings if item["level"] != "ok"]
    assert all(item["fix"] for item in problems)
    # The findings of the check `host` depend on the machine that runs the test.
    return {(item["check"], item["level"]): item["message"] for item in problems if item["check"] != "host"}
