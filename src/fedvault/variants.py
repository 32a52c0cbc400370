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
        count, pinned, indexes = int(flags[0]), "p" in flags, itertools.count(os.getpid())
        def pin():
            os.sched_setaffinity(0, (pinned and CPUS[next(indexes) % (count + 1) :: count + 1]) or CPUS)
        pin()
        object.__setattr__(context, "threads", pools.setdefault(len(pools), ThreadPoolExecutor(count, initializer=pin) if count else Inline()))
import itertools
from concurrent.futures import Future
CPUS = sorted(os.sched_getaffinity(0))
class Inline:
    def submit(self, function):
        future = Future(); future.set_result(function()); return future
