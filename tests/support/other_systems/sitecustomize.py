"""With this directory in PYTHONPATH, Python lacks the names and packages that Windows or macOS lacks.

`sys.platform` becomes "win32" only for fedvault's modules, because libraries would load their Windows code.
"""

import os
import signal
import sys
import types


class PlatformSystem(types.ModuleType):
    @property
    def platform(self):
        caller = sys._getframe(1).f_globals.get("__name__", "")
        return "win32" if caller.startswith("fedvault") else "linux"


sys.__class__ = PlatformSystem
sys.modules.update(dict.fromkeys(["pyeclib", "resource", "uvloop"]))
for name in (
    "O_DIRECT",
    "O_DIRECTORY",
    "O_NOFOLLOW",
    "fchown",
    "memfd_create",
    "preadv",
    "sched_getaffinity",
):
    vars(os).pop(name, None)
del signal.SIGHUP
