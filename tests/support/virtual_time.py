"""An event loop whose clock jumps to the next timer, so that durations are exact and cost no time."""

import asyncio
import selectors


class _VirtualSelector(selectors.SelectSelector):
    now = 0.0

    def select(self, timeout=None):
        assert timeout is not None, "every task is blocked, and no timer is set"
        self.now += timeout
        return []


def run_in_virtual_time(coroutine):
    """Return the result of `coroutine`, which uses no socket or thread, and its duration in seconds."""
    selector = _VirtualSelector()

    class VirtualLoop(asyncio.SelectorEventLoop):
        def time(self):
            return selector.now

    with asyncio.Runner(loop_factory=lambda: VirtualLoop(selector)) as runner:
        return runner.run(coroutine), selector.now


def read_loop_time():
    return asyncio.get_running_loop().time()
