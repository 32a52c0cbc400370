"""The kernel behavior that the socket options rely on."""

import socket

from fedvault.network import sockets


def test_enlarged_receive_buffer_is_inherited_and_leaves_no_watermark():
    with socket.create_server(("127.0.0.1", 0)) as listener, socket.socket() as client:
        default_bytes = listener.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF)
        sockets._enlarge_receive_buffer(listener)
        client.connect(listener.getsockname())
        with listener.accept()[0] as server:
            assert server.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF) > default_bytes
            assert server.getsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT) == 1
            client.sendall(b"x")
            assert server.recv(100) == b"x"
            assert 0 <= sockets.read_round_trip(client) < 60
