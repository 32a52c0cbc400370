"""`doctor` reports the congestion control of the servers' sockets, whatever its own would get."""

import json

from tests.cluster.harness import run_cli

# Every kernel allows Reno.
REPLACE_BBR = """
import socket
set_option = socket.socket.setsockopt
socket.socket.setsockopt = lambda stream, *values: set_option(
    stream, *(b"reno" if value == b"bbr" else value for value in values)
)
"""


def test_doctor_names_the_own_server_that_lacks_bbr(cluster, tmp_path):
    def list_warnings(member):
        result = run_cli("doctor", "--home", cluster.get_member_home(member), "--json", expected_status=None)
        messages = [item["message"] for item in json.loads(result.stdout)["findings"]]
        return [message.partition(";")[0] for message in messages if "is reno" in message]

    (tmp_path / "sitecustomize.py").write_text(REPLACE_BBR)
    # An accepted socket has the algorithm of the listener, which the member's servers share.
    names = cluster.list_names(member="member-00")
    cluster.stop(*names)
    cluster.start(*names, environment={"PYTHONPATH": str(tmp_path)})
    (warning,) = list_warnings("member-00")
    assert all(name in warning for name in names) and warning.endswith(": the congestion control is reno")
    assert list_warnings("member-01") == []
