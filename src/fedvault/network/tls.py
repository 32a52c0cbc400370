"""Mutual TLS 1.3 in memory, in which a peer is its Ed25519 public key.

This is the only module that calls OpenSSL. It uses the build and the CFFI binding that `cryptography` ships
for pyOpenSSL, because neither `ssl` nor pyOpenSSL can decrypt without extra copies or system calls
(journal/20-tls-library.md). The binding is not a stable API, so pyproject.toml bounds the version.

A certificate only carries the key: its name, dates and signature mean nothing. OpenSSL always verifies the
handshake's CertificateVerify signature under that key, and the caller decides whether the key is acceptable.
"""

import ctypes
import mmap
import re
from collections.abc import Sequence
from typing import Any

from cryptography.hazmat.bindings.openssl.binding import Binding

from fedvault.errors import InvalidInputError, UnavailableError
from fedvault.formats.encoding import Buffer
from fedvault.formats.signatures import SigningKey
from fedvault.network.certificate import PUBLIC_KEY_PREFIX, encode_certificate
from fedvault.network.routes import NO_ROUTE_REASON

# ALPN names, most preferred first.
PROTOCOL_VERSIONS = (b"fedvault/4",)
RECORD_BYTES = 16 << 10
# The header, the content type and the authentication tag of a record.
RECORD_OVERHEAD_BYTES = 22
# Bytes per socket call. A chunk stays in the L2 cache between the cipher and the kernel's copy.
CHUNK_BYTES = 256 << 10
_OUTPUT_BUFFER_BYTES = 3 * CHUNK_BYTES
# Shorter input is copied into the session's own BIO, which is cheaper than a new BIO. That one never shrinks.
MAX_COPIED_INPUT_BYTES = 1 << 10

# RFC 8410: the fixed DER prefix of an Ed25519 private key in PKCS #8.
_PRIVATE_KEY_PREFIX = bytes.fromhex("302e020100300506032b657004220420")
_ALERT_FATAL = 2
_SESSION_ID_LABEL = b"EXPORTER-fedvault-session-id"

_ffi: Any = Binding.ffi
_lib: Any = Binding.lib
_ssl_read, _ssl_write, _bio_read = _lib.SSL_read, _lib.SSL_write, _lib.BIO_read

# The callbacks use ctypes, because CFFI's need memory that is both writable and executable, which SELinux and
# systemd's MemoryDenyWriteExecute deny. A ctypes callback that raises returns an undefined value.
_VerifyCallback = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_int, ctypes.c_void_p)
_SelectCallback = ctypes.CFUNCTYPE(
    ctypes.c_int,
    ctypes.c_void_p,
    ctypes.POINTER(ctypes.c_void_p),
    ctypes.POINTER(ctypes.c_ubyte),
    ctypes.c_void_p,
    ctypes.c_uint,
    ctypes.c_void_p,
)
_accept_any_issuer = _VerifyCallback(lambda is_verified, store: 1)


class ProtocolVersionError(InvalidInputError):
    """The error for an incompatible peer.

    The two ends run releases that have no protocol version in common.
    """


class ServerAbsentError(UnavailableError):
    """The error for a server that is not attached to its port: the equivalent of a refused connection."""


def _encode_names(names: Sequence[bytes]) -> bytes:
    return b"".join(bytes([len(name)]) + name for name in names)


def _create_tls_error() -> UnavailableError:
    """Return an exception that describes OpenSSL's error queue, and empty the queue."""
    reasons = []
    while code := _lib.ERR_get_error():
        if reason := _lib.ERR_reason_error_string(code):
            reasons.append(_ffi.string(reason).decode())
    return UnavailableError(f"TLS error: {'; '.join(reasons) or 'closed by the peer'}")


def _check(result: Any) -> Any:
    """Return the `result` of an OpenSSL call; raise UnavailableError if it is 0 or NULL."""
    if not result:
        raise _create_tls_error()
    return result


def _get_callback_pointer(callback: Any) -> Any:
    """Return the CFFI pointer to a ctypes `callback`, which the caller must keep alive."""
    return _ffi.cast("void *", ctypes.cast(callback, ctypes.c_void_p).value)


def _decode_der(data: bytes, decode: Any, free: Any) -> Any:
    pointer = _ffi.from_buffer(data)
    bio = _ffi.gc(_check(_lib.BIO_new_mem_buf(pointer, len(data))), _lib.BIO_free)
    return _ffi.gc(_check(decode(bio, _ffi.NULL)), free)


def _load_private_key(key: SigningKey) -> Any:
    return _decode_der(_PRIVATE_KEY_PREFIX + key.seed, _lib.d2i_PrivateKey_bio, _lib.EVP_PKEY_free)


def _load_certificate(key: SigningKey) -> Any:
    return _decode_der(encode_certificate(key), _lib.d2i_X509_bio, _lib.X509_free)


class TlsContext:
    """One identity's TLS configuration, and the buffers that its sessions share. Not thread-safe."""

    def __init__(self, key: SigningKey, *, is_server: bool, versions: Sequence[bytes]) -> None:
        self.is_server = is_server
        self.versions = tuple(versions)
        self.handle = handle = _ffi.gc(_check(_lib.SSL_CTX_new(_lib.TLS_method())), _lib.SSL_CTX_free)
        _check(_lib.SSL_CTX_set_min_proto_version(handle, _lib.TLS1_3_VERSION))
        _check(_lib.SSL_CTX_set_ciphersuites(handle, b"TLS_AES_128_GCM_SHA256"))
        _check(_lib.SSL_CTX_set1_curves_list(handle, b"X25519MLKEM768:X25519"))
        _check(_lib.SSL_CTX_set1_sigalgs_list(handle, b"ed25519"))
        _check(_lib.SSL_CTX_use_certificate(handle, _load_certificate(key)))
        _check(_lib.SSL_CTX_use_PrivateKey(handle, _load_private_key(key)))
        # Without stateless tickets and a session cache, every connection proves possession of its key.
        _lib.SSL_CTX_set_options(handle, _lib.SSL_OP_NO_TICKET)
        _lib.SSL_CTX_set_session_cache_mode(handle, _lib.SSL_SESS_CACHE_OFF)
        _lib.SSL_CTX_set_mode(handle, _lib.SSL_MODE_RELEASE_BUFFERS)
        verify_mode = _lib.SSL_VERIFY_PEER | _lib.SSL_VERIFY_FAIL_IF_NO_PEER_CERT
        _lib.SSL_CTX_set_verify(handle, verify_mode, _get_callback_pointer(_accept_any_issuer))
        if is_server:
            self._select_callback = _SelectCallback(self._select_version)
            _lib.SSL_CTX_set_alpn_select_cb(handle, _get_callback_pointer(self._select_callback), _ffi.NULL)
        else:
            names = _encode_names(versions)
            _check(_lib.SSL_CTX_set_alpn_protos(handle, names, len(names)) == 0)

        # Anonymous mappings use no memory until they are written.
        self.input_buffer = memoryview(mmap.mmap(-1, CHUNK_BYTES, flags=mmap.MAP_PRIVATE))
        self.output_buffer = memoryview(mmap.mmap(-1, _OUTPUT_BUFFER_BYTES, flags=mmap.MAP_PRIVATE))
        # CPython crashes if it collects a memoryview with an export, so these export from the mappings.
        self.input_pointer = _ffi.from_buffer(self.input_buffer.obj)
        self.output_pointer = _ffi.from_buffer(self.output_buffer.obj)
        self.unused_pointer = _ffi.new("char **")
        self.record_pointer = _ffi.new("char[]", RECORD_BYTES)

    def _select_version(self, ssl: Any, name: Any, length: Any, offer: int, offer_length: int, _: Any) -> int:
        names = ctypes.string_at(offer, offer_length)
        offsets = {}
        offset = 0
        while offset < offer_length:
            end = offset + 1 + names[offset]
            offsets[names[offset + 1 : end]] = offset + 1
            offset = end
        # Another release's handshake completes, so that the server can tell it the reason for the refusal.
        other_versions = [version for version in offsets if re.fullmatch(rb"fedvault/\d+", version)]
        for version in (*self.versions, *other_versions):
            if version in offsets:
                name[0], length[0] = offer + offsets[version], len(version)
                return 0
        return _ALERT_FATAL


class TlsSession:
    """One connection's TLS state. Every method raises FedvaultError on a TLS failure."""

    __slots__ = ("_context", "_input_bio", "_is_input_writable", "_output_bio", "_ssl")

    def __init__(self, context: TlsContext) -> None:
        self._context = context
        self._ssl = _ffi.gc(_check(_lib.SSL_new(context.handle)), _lib.SSL_free)
        # The SSL object owns its BIOs, and frees an input BIO when it is replaced.
        self._output_bio = _check(_lib.BIO_new(_lib.BIO_s_mem()))
        self._set_input_bio(_lib.BIO_new(_lib.BIO_s_mem()), is_writable=True)
        (_lib.SSL_set_accept_state if context.is_server else _lib.SSL_set_connect_state)(self._ssl)

    def set_routes(self, routes: Sequence[bytes]) -> None:
        """Offer `routes` after the protocol versions. No server selects one."""
        names = _encode_names([*self._context.versions, *routes])
        _check(_lib.SSL_set_alpn_protos(self._ssl, names, len(names)) == 0)

    def _set_input_bio(self, bio: Any, *, is_writable: bool) -> None:
        self._input_bio, self._is_input_writable = _check(bio), is_writable
        _lib.SSL_set_bio(self._ssl, bio, self._output_bio)

    def set_input(self, length: int) -> None:
        """Use the first `length` bytes of the context's input buffer as ciphertext.

        The caller must consume all of it, or never read from this session again, before the buffer is reused.
        """
        pointer = self._context.input_pointer
        if length > MAX_COPIED_INPUT_BYTES:
            self._set_input_bio(_lib.BIO_new_mem_buf(pointer, length), is_writable=False)
            _lib.BIO_set_mem_eof_return(self._input_bio, -1)
            return
        if not self._is_input_writable:
            self._set_input_bio(_lib.BIO_new(_lib.BIO_s_mem()), is_writable=True)
        _check(_lib.BIO_write(self._input_bio, pointer, length) == length)

    def count_unread_input(self) -> int:
        """Return the bytes of `set_input` that follow the last decrypted record, until a read lacks input."""
        count: int = _lib.BIO_get_mem_data(self._input_bio, self._context.unused_pointer)
        return count

    def _check_needs_input(self, result: int) -> None:
        if _lib.SSL_get_error(self._ssl, result) != _lib.SSL_ERROR_WANT_READ:
            raise _create_tls_error()

    def advance_handshake(self) -> bytes | None:
        """Return the peer's public key once the handshake is complete, and None until then."""
        result = _lib.SSL_do_handshake(self._ssl)
        try:
            if result != 1:
                self._check_needs_input(result)
                return None
        except UnavailableError as error:
            if NO_ROUTE_REASON in str(error):
                raise ServerAbsentError(
                    "cannot connect: this server is not running behind the port"
                ) from None
            if "no application protocol" not in str(error):
                raise
        if not self.get_version():
            versions = b", ".join(self._context.versions).decode()
            raise ProtocolVersionError(
                f"the peer does not support protocol {versions}; install the same fedvault release on both"
            )
        _check(result == 1)
        return self._get_peer_key()

    def get_version(self) -> bytes:
        """Return the negotiated protocol version, or b"" if there is none."""
        name, length = _ffi.new("unsigned char **"), _ffi.new("unsigned int *")
        _lib.SSL_get0_alpn_selected(self._ssl, name, length)
        return bytes(_ffi.buffer(name[0], length[0])) if length[0] else b""

    def export_session_id(self) -> bytes:
        """Return a secret that only the two ends of this connection can derive (RFC 8446 section 7.5)."""
        pointer, label = self._context.record_pointer, _SESSION_ID_LABEL
        output = _ffi.cast("unsigned char *", pointer)
        _check(
            _lib.SSL_export_keying_material(self._ssl, output, 32, label, len(label), _ffi.NULL, 0, 0) == 1
        )
        session_id: bytes = _ffi.unpack(pointer, 32)
        return session_id

    def _get_peer_key(self) -> bytes:
        certificate = _ffi.gc(_check(_lib.SSL_get_peer_certificate(self._ssl)), _lib.X509_free)
        key = _ffi.gc(_check(_lib.X509_get_pubkey(certificate)), _lib.EVP_PKEY_free)
        bio = _ffi.gc(_check(_lib.BIO_new(_lib.BIO_s_mem())), _lib.BIO_free)
        _check(_lib.i2d_PUBKEY_bio(bio, key) == 1)
        pointer = self._context.record_pointer
        encoded: bytes = _ffi.unpack(pointer, _bio_read(bio, pointer, RECORD_BYTES))
        if encoded[:-32] != PUBLIC_KEY_PREFIX:
            raise UnavailableError("the peer's key is not an Ed25519 key")
        return encoded[-32:]

    def decrypt_record(self) -> bytes:
        """Return the plaintext of the next record, or b"" if the input is exhausted."""
        pointer = self._context.record_pointer
        length = _ssl_read(self._ssl, pointer, RECORD_BYTES)
        if length <= 0:
            self._check_needs_input(length)
            return b""
        plaintext: bytes = _ffi.unpack(pointer, length)
        return plaintext

    def decrypt_into(self, destination: memoryview) -> int:
        """Decrypt until `destination` is full or the input is exhausted; return the byte count."""
        ssl = self._ssl
        offset = 0
        with _ffi.from_buffer(destination, require_writable=True) as pointer:
            end = len(pointer)
            while offset < end:
                length = _ssl_read(ssl, pointer + offset, end - offset)
                if length <= 0:
                    self._check_needs_input(length)
                    break
                offset += length
        return offset

    def read_output(self) -> int:
        """Move pending handshake records or alerts to the context's output buffer; return their length."""
        length: int = _bio_read(self._output_bio, self._context.output_pointer, _OUTPUT_BUFFER_BYTES)
        return max(length, 0)

    def encrypt(self, plaintext: Buffer, offset: int) -> int:
        """Write the records of `plaintext` at `offset` of the context's output buffer; return their end.

        The buffer has room for two calls of CHUNK_BYTES each.
        """
        ssl, bio, output = self._ssl, self._output_bio, self._context.output_pointer
        if type(plaintext) is bytes and len(plaintext) <= RECORD_BYTES:
            _check(_ssl_write(ssl, plaintext, len(plaintext)) > 0)
            length: int = _bio_read(bio, output + offset, _OUTPUT_BUFFER_BYTES - offset)
            return offset + length
        with _ffi.from_buffer(plaintext) as pointer:
            end = len(pointer)
            # The BIO never shrinks, so it is drained after each record to keep idle connections small.
            for start in range(0, end, RECORD_BYTES):
                if _ssl_write(ssl, pointer + start, min(RECORD_BYTES, end - start)) <= 0:
                    raise _create_tls_error()
                offset += _bio_read(bio, output + offset, _OUTPUT_BUFFER_BYTES - offset)
        return offset
