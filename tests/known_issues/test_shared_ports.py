"""The known issue of a port's front on a machine with other users."""

import os
import socket

from fedvault.errors import UnavailableError
from fedvault.local_cluster.ports import reserve_ports
from fedvault.network import front
from fedvault.network.shared_port import PortClaim, format_channel_name
from tests.known_issues.support import KnownIssueError, known_issue
from tests.unit.network.support import create_server, handle_echo, run_async

OWNER = "consortium/north"


@known_issue
@run_async
async def test_server_starts_although_another_user_has_the_name_of_its_front(monkeypatch):
    user_ids = iter([os.geteuid() + 1])
    monkeypatch.setattr(front, "read_peer_user", lambda channel: next(user_ids, os.geteuid()))
    server = create_server(handle_echo)
    server.port_claim = PortClaim(OWNER, [b"server/validator"])
    with reserve_ports(1) as port:
        address = f"127.0.0.1:{port}"
        with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as listener:
            listener.bind(format_channel_name(address, OWNER))
            listener.listen()
            try:
                await server.start(address)
            except UnavailableError as error:
                assert "has the name of the port's front" in str(error)
                raise KnownIssueError("the server does not start") from error
            await server.close()
