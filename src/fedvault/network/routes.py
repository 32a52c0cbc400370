"""How a client names one of the servers that share a port: by further ALPN names in its ClientHello.

A route only selects a process. The client still checks the key that the handshake proves.
"""

import struct

# The server name of whichever server forwards for the port.
GATEWAY_NAME = "gateway"
RECORD_HEADER = struct.Struct(">BHH")
MAX_HELLO_BYTES = RECORD_HEADER.size + (16 << 10)
# The plaintext TLS alert `unrecognized_name`, and OpenSSL's text for it.
NO_ROUTE_ALERT = bytes.fromhex("15030300020270")
NO_ROUTE_REASON = "unrecognized name"

_KEY_PREFIX, _NAME_PREFIX = b"key/", b"server/"
_HANDSHAKE_RECORD, _ALPN_EXTENSION = 22, 16
# The record header, the message's type and length, the legacy version and the random bytes.
_SESSION_ID_OFFSET = RECORD_HEADER.size + 4 + 2 + 32


def format_key_route(public_key: bytes) -> bytes:
    return _KEY_PREFIX + public_key.hex().encode()


def format_name_route(server_name: str) -> bytes:
    """`server_name` is validator, storage-N, aggregator or inspector."""
    return _NAME_PREFIX + server_name.encode()


GATEWAY_ROUTE = format_name_route(GATEWAY_NAME)


def count_missing_bytes(hello: bytes) -> int:
    """Return the bytes that the first record lacks, or its header. Raise ValueError for another protocol."""
    if len(hello) < RECORD_HEADER.size:
        return RECORD_HEADER.size - len(hello)
    record_type, _, length = RECORD_HEADER.unpack_from(hello)
    if record_type != _HANDSHAKE_RECORD or RECORD_HEADER.size + length > MAX_HELLO_BYTES:
        raise ValueError(f"record_type={record_type} and length={length} are not those of a ClientHello")
    return max(0, int(RECORD_HEADER.size + length - len(hello)))


def _split_vector(data: bytes, offset: int, length_bytes: int) -> tuple[bytes, int]:
    """Return the vector at `offset` and its end (RFC 8446 section 3.4)."""
    start = offset + length_bytes
    end = start + int.from_bytes(data[offset:start])
    if end > len(data):
        raise ValueError(f"the vector at offset={offset} exceeds the {len(data)} bytes of its parent")
    return data[start:end], end


def parse_routes(hello: bytes, max_entry_count: int = 64) -> list[bytes]:
    """Return the routes of a whole ClientHello in its order of preference; raise ValueError if malformed.

    Only `max_entry_count` extensions and names are read, which bounds the time that a peer can cost.
    """
    offset = _SESSION_ID_OFFSET
    for length_bytes in (1, 2, 1, 2):
        extensions, offset = _split_vector(hello, offset, length_bytes)
    offset, names = 0, b""
    for _ in range(max_entry_count):
        if offset == len(extensions):
            break
        extension_type = int.from_bytes(extensions[offset : offset + 2])
        extension, offset = _split_vector(extensions, offset + 2, 2)
        if extension_type == _ALPN_EXTENSION:
            names = _split_vector(extension, 0, 2)[0]
            break
    offset, routes = 0, []
    for _ in range(max_entry_count):
        if offset == len(names):
            break
        name, offset = _split_vector(names, offset, 1)
        if name.startswith((_KEY_PREFIX, _NAME_PREFIX)):
            routes.append(name)
    return routes


def is_gateway_hello(hello: bytes) -> bool:
    """Return whether the front has routed `hello`, which is empty or well-formed, by GATEWAY_ROUTE."""
    return GATEWAY_ROUTE in hello and parse_routes(hello) == [GATEWAY_ROUTE]
