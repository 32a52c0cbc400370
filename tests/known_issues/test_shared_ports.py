"""The known issue of a port's front on a machine with other users."""

import os
import socket

from fedvault.errors import UnavailableError
from fedvault.network import front
from fedvault.network.shared_port import format_channel_name
from tests.known_issues.support import KnownIssueError, known_issue
from tests.unit.network.support import run_async
from tests.unit.network.test_shared_port import OWNER, create_named_server, start_port


@known_issue
@run_async
async def test_server_starts_although_another_user_has_the_name_of_its_front(monkeypatch):
    user_ids = iter([os.geteuid() + 1])
    monkeypatch.setattr(front, "read_peer_user", lambda channel: next(user_ids, os.geteuid()))
    async with start_port() as (address, _):
        with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as listener:
            listener.bind(format_channel_name(address, OWNER))
            listener.listen()
            try:
                await (server := create_named_server("validator")).start(address)
            except UnavailableError as error:
                assert "has the name of the port's front" in str(error)
                raise KnownIssueError("the server does not start") from error
            await server.close()
