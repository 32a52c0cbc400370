import os
from concurrent.futures import ThreadPoolExecutor
from fedvault.network import tls
flags, pools, new = "", {}, tls.TlsSession.decrypt_into
def old(self, destination, _ssl_read=tls._lib.SSL_read):
    ssl, offset = self._ssl, 0
    with tls._ffi.from_buffer(destination, require_writable=True) as pointer:
        end = len(pointer)
        while offset < end:
            length = _ssl_read(ssl, pointer + offset, end - offset)
            if length <= 0:
                self._check_needs_input(length)
                break
            offset += length
    return offset
def apply(context):
    global flags
    if "X_FILE" in os.environ:
        flags = open(os.environ["X_FILE"]).read()
        tls.TlsSession.decrypt_into = new if "h" in flags else old
        object.__setattr__(context, "threads", pools.setdefault(flags[0], ThreadPoolExecutor(int(flags[0]))))
