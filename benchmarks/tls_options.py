"""CPU seconds per GB, over both ends, of each way to drive TLS on a blocking loopback socket.

Usage: python benchmarks/tls_options.py [--pairs 8] [--repeats 5]. It needs pyOpenSSL.
The figures behind journal/20-tls-library.md; benchmarks/transport.py measures the transport itself.
"""

import argparse
import multiprocessing
import os
import socket
import ssl
import statistics
import time
from functools import partial

from OpenSSL import SSL

from fedvault.formats.signatures import SigningKey
from fedvault.network import tls
from fedvault.network.tls import CHUNK_BYTES, RECORD_BYTES, _ffi, _lib
from fedvault.runtime.buffers import create_memory_file

BODY_BYTES = 23 * CHUNK_BYTES
BODY_COUNT = 100


def create_pem_path():
    """Return the path of an in-memory file with a disposable key and its certificate."""
    key = SigningKey(os.urandom(32))
    private_key = tls._load_private_key(key)
    bio, buffer = _lib.BIO_new(_lib.BIO_s_mem()), _ffi.new("char[]", 4096)
    _lib.PEM_write_bio_X509(bio, tls._load_certificate(key))
    _lib.PEM_write_bio_PrivateKey(bio, private_key, _ffi.NULL, _ffi.NULL, 0, _ffi.NULL, _ffi.NULL)
    descriptor = create_memory_file("key")
    os.write(descriptor, _ffi.unpack(buffer, _lib.BIO_read(bio, buffer, 4096)))
    return f"/proc/self/fd/{descriptor}"


# Each option returns a function that moves a prefix of a view and returns its length. The server receives.


def open_tcp(stream, is_server):
    return stream.recv_into if is_server else stream.send


def create_ssl_context(is_server):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if is_server else ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(create_pem_path())
    return context


def open_ssl_socket(stream, is_server):
    return open_tcp(create_ssl_context(is_server).wrap_socket(stream.dup(), is_server), is_server)


def open_ssl_memory(stream, is_server):
    incoming, outgoing, buffer = ssl.MemoryBIO(), ssl.MemoryBIO(), memoryview(bytearray(CHUNK_BYTES))
    session = create_ssl_context(is_server).wrap_bio(incoming, outgoing, is_server)

    def transfer(view):
        try:
            length = session.read(len(view), view) if is_server else session.write(view[:CHUNK_BYTES])
        except ssl.SSLWantReadError:
            length = 0
        if outgoing.pending:
            stream.sendall(outgoing.read())
        if not length:
            incoming.write(buffer[: stream.recv_into(buffer)])
        return length

    return transfer


def create_pyopenssl_connection(stream, is_server):
    context, path = SSL.Context(SSL.TLS_METHOD), create_pem_path()
    context.use_certificate_file(path)
    context.use_privatekey_file(path)
    context.set_tls13_ciphersuites(b"TLS_AES_128_GCM_SHA256")
    connection = SSL.Connection(context, stream)
    (connection.set_accept_state if is_server else connection.set_connect_state)()
    connection.do_handshake()
    return connection


def open_pyopenssl(stream, is_server):
    connection = create_pyopenssl_connection(stream, is_server)
    return partial(connection.recv_into, nbytes=RECORD_BYTES) if is_server else connection.send


def open_binding_socket(stream, is_server, is_corked):
    connection = create_pyopenssl_connection(stream, is_server)
    _lib.SSL_clear_mode(connection._ssl, _lib.SSL_MODE_ENABLE_PARTIAL_WRITE)
    stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, is_corked)
    function = _lib.SSL_read if is_server else _lib.SSL_write
    return lambda view: function(connection._ssl, _ffi.from_buffer(view), len(view))


def open_binding_memory(stream, is_server):
    context = tls.TlsContext(SigningKey(os.urandom(32)), is_server=is_server, versions=tls.PROTOCOL_VERSIONS)
    session = tls.TlsSession(context)
    if is_server:
        session.set_input(stream.recv_into(context.input_buffer))
    while session.advance_handshake() is None:
        stream.sendall(context.output_buffer[: session.read_output()])
        session.set_input(stream.recv_into(context.input_buffer))
    stream.sendall(context.output_buffer[: session.read_output()])

    def receive(view):
        length = session.decrypt_into(view)
        if not length:
            session.set_input(stream.recv_into(context.input_buffer))
        return length

    def send(view):
        stream.sendall(context.output_buffer[: session.encrypt(view[:CHUNK_BYTES], 0)])
        return CHUNK_BYTES

    return receive if is_server else send


OPTIONS = {
    "TCP without TLS": open_tcp,
    "ssl, socket": open_ssl_socket,
    "ssl, MemoryBIO": open_ssl_memory,
    "pyOpenSSL, socket": open_pyopenssl,
    "binding, socket": partial(open_binding_socket, is_corked=False),
    "binding, socket, TCP_CORK": partial(open_binding_socket, is_corked=True),
    "binding, memory (network/tls.py)": open_binding_memory,
}


def run_end(open_option, listener, is_server, barrier, results):
    stream = listener.accept()[0] if is_server else socket.create_connection(listener.getsockname())
    stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")
    transfer = open_option(stream, is_server)
    arena = memoryview(bytearray(os.urandom(BODY_BYTES)) * 20)
    barrier.wait()
    start_time = time.process_time()
    for index in range(BODY_COUNT):
        view = arena[index % 20 * BODY_BYTES :][:BODY_BYTES]
        while view:
            view = view[transfer(view) :]
    results.put((time.process_time() - start_time) / (BODY_BYTES * BODY_COUNT / 1e9))
    barrier.wait()


def measure_option(open_option, pair_count):
    context = multiprocessing.get_context("fork")
    barrier, results = context.Barrier(2 * pair_count), context.SimpleQueue()
    with socket.create_server(("127.0.0.1", 0)) as listener:
        processes = [
            context.Process(target=run_end, args=(open_option, listener, is_server, barrier, results))
            for is_server in (True, False) * pair_count
        ]
        for process in processes:
            process.start()
        for process in processes:
            process.join()
    return sum(results.get() for _ in processes) / pair_count


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--pairs", type=int, default=1)
    parser.add_argument("--repeats", type=int, default=5)
    arguments = parser.parse_args()
    runs = [
        [measure_option(item, arguments.pairs) for item in OPTIONS.values()] for _ in range(arguments.repeats)
    ]
    for name, costs in zip(OPTIONS, zip(*runs, strict=True), strict=True):
        print(f"{name:34} {statistics.median(costs):.2f} ({min(costs):.2f} to {max(costs):.2f})")


if __name__ == "__main__":
    main()
