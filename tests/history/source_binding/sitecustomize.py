"""Gives the connections of member-N's processes the source address 127.0.1.N+1, for tests/history/proxy.py.

Those of inspector-N get 127.0.1.N+201.
Servers are forked from one launcher per role, so only the name of their log file identifies the member.
"""

import os
import re
import socket

IP_BIND_ADDRESS_NO_PORT = 24

_connect = socket.socket.connect


def _connect_from_member_address(stream, address):
    member = re.search(r"/(member|inspector)-(\d+)[^/]*\.log$", os.readlink("/proc/self/fd/2"))
    if member and stream.family == socket.AF_INET and address[0] == "127.0.0.1":
        stream.setsockopt(socket.IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1)
        stream.bind((f"127.0.1.{int(member[2]) + (201 if member[1] == 'inspector' else 1)}", 0))
    _connect(stream, address)


socket.socket.connect = _connect_from_member_address
