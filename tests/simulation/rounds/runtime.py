"""A simulated clock, and processes whose coroutines can be paused and killed. Times are in seconds."""

import heapq
import math
from itertools import count
from types import coroutine

from fedvault.errors import FedvaultError, UnavailableError


class Clock:
    def __init__(self):
        self.now, self._queue, self._sequence = 0.0, [], count()

    def schedule_call(self, delay, function, *arguments):
        heapq.heappush(self._queue, (self.now + delay, next(self._sequence), function, arguments))

    def advance_time(self, seconds):
        queue, end_time = self._queue, self.now + seconds
        while queue and queue[0][0] <= end_time:
            self.now, _, function, arguments = heapq.heappop(queue)
            function(*arguments)
        self.now = end_time


@coroutine
def sleep(seconds):
    yield seconds


class Future:
    """A result or a FedvaultError. Only the first outcome counts."""

    def __init__(self):
        self.is_done, self.result, self.error, self.callbacks = False, None, None, []

    def set_outcome(self, result=None, error=None):
        if not self.is_done:
            self.is_done, self.result, self.error = True, result, error
            for callback in self.callbacks:
                callback(self)

    def __await__(self):
        if not self.is_done:
            yield self
        if self.error:
            raise self.error
        return self.result


class Task(Future):
    """A coroutine of `process`. Any exception but a FedvaultError ends the simulation."""

    def __init__(self, process, routine):
        super().__init__()
        self._process, self._routine = process, routine
        self._schedule_step()

    def _schedule_step(self, _=None):
        self._process.schedule_call(0, self._run_step)

    def _run_step(self):
        if self.is_done:
            return
        try:
            awaited = self._routine.send(None)
        except StopIteration as stop:
            return self.set_outcome(stop.value)
        except FedvaultError as error:
            return self.set_outcome(error=error)
        if isinstance(awaited, Future):
            awaited.callbacks.append(self._schedule_step)
        else:
            self._process.schedule_call(awaited, self._run_step)

    def cancel(self):
        if not self.is_done:
            self._routine.close()
            self.set_outcome(error=UnavailableError("the task was cancelled or has timed out"))


class Process:
    """A process of `member` on `link`. Each of its replies has a fault drawn from `reply_faults`, if any."""

    def __init__(self, simulation, name, member, link):
        self.simulation, self.clock, self.network = simulation, simulation.clock, simulation.network
        self.name, self.member, self.link = name, member, link
        self.is_running, self.stop_count, self.resume_time = False, 0, 0.0
        self.head, self.reply_faults = None, ()
        self._tasks, self._waiters = {}, {}

    def __repr__(self):
        return self.name

    def start(self):
        self.is_running, self.head = True, None
        self.start_task(self._follow_ledger())

    def stop(self):
        self.is_running, self.stop_count, self.resume_time = False, self.stop_count + 1, 0.0
        for task in list(self._tasks):
            task.cancel()
        for future in list(self._waiters):
            future.set_outcome(error=UnavailableError(f"{self} has stopped"))

    async def _follow_ledger(self):
        while True:
            self.head = await self.simulation.ledger.wait_for_new_head(self)
            self.observe_head()
            self.notify_waiters()

    def observe_head(self):
        """React to a new value of `head`. Heads can be skipped."""

    def schedule_call(self, delay, function, *arguments):
        """A pause postpones the call, and a stop drops it."""
        if self.is_running:
            self.clock.schedule_call(delay, self._run_call, self.stop_count, function, arguments)

    def _run_call(self, stop_count, function, arguments):
        if stop_count != self.stop_count:
            return
        if self.clock.now < self.resume_time:
            self.schedule_call(self.resume_time - self.clock.now + 1e-9, function, *arguments)
        else:
            function(*arguments)

    def start_task(self, routine):
        task = Task(self, routine)
        self._tasks[task] = None
        task.callbacks.append(self._tasks.pop)
        return task

    async def gather_all(self, routines):
        """Return all results, or raise the first error and cancel the other routines."""
        tasks, ended = [self.start_task(routine) for routine in routines], Future()

        def observe_outcome(task):
            if task.error or all(item.is_done for item in tasks):
                ended.set_outcome([item.result for item in tasks], task.error)

        for task in tasks:
            task.callbacks.append(observe_outcome)
        try:
            return await ended
        finally:
            for task in tasks:
                task.cancel()

    async def wait_until(self, predicate, timeout=math.inf):
        """Return once `predicate()` holds at a call of `notify_waiters`, or after `timeout`."""
        if not predicate():
            future = Future()
            self._waiters[future] = predicate
            future.callbacks.append(self._waiters.pop)
            self.schedule_call(timeout, future.set_outcome)
            await future

    def notify_waiters(self):
        for future, predicate in list(self._waiters.items()):
            if predicate():
                future.set_outcome()
