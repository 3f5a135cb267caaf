"""The two ways to wait: by blocking a thread, or by suspending an asyncio task.

The logic of every call is written once, as a coroutine that waits only through a Scheduler. With
BlockingScheduler it never suspends, so `run_blocking` completes it in the caller's thread.
"""

import asyncio
import contextlib
import math
import threading
import time
from collections import deque
from collections.abc import Awaitable
from typing import Generic, Protocol, TypeVar, cast

T = TypeVar("T")

_TIMER_RESOLUTION = 0.01


class Waiter(Protocol[T]):
    """Passes one value from a background thread to the call that waits for it."""

    def set_value(self, value: T) -> None:
        """May be called once, from any thread."""

    async def wait_for_value(self, timeout: float) -> T | None:
        """Returns None after `timeout` seconds, and may then be called again."""


class Scheduler(Protocol):
    def create_waiter(self) -> Waiter[T]: ...

    async def sleep_for(self, seconds: float) -> None: ...


class _BlockingWaiter(Generic[T]):
    def __init__(self) -> None:
        self._value: T | None = None
        self._lock = threading.Lock()
        self._lock.acquire()

    def set_value(self, value: T) -> None:
        self._value = value
        self._lock.release()

    async def wait_for_value(self, timeout: float) -> T | None:
        self._lock.acquire(timeout=timeout)
        return self._value


class BlockingScheduler:
    def create_waiter(self) -> Waiter[T]:
        return _BlockingWaiter()

    async def sleep_for(self, seconds: float) -> None:
        time.sleep(seconds)  # noqa: ASYNC251 - there is no event loop.


def run_blocking(awaitable: Awaitable[T]) -> T:
    """Completes an awaitable that waits only through a BlockingScheduler."""
    try:
        next(awaitable.__await__())
    except StopIteration as stop:
        return cast("T", stop.value)
    raise RuntimeError("a coroutine of the blocking client has suspended")


class _AsyncioWaiter(Generic[T]):
    def __init__(self, scheduler: "AsyncioScheduler") -> None:
        self._scheduler = scheduler
        self._value: T | None = None
        self._is_set = False
        self._future: asyncio.Future[None] | None = None

    def set_value(self, value: T) -> None:
        self._value = value
        self._is_set = True
        if self._future is not None:
            self._scheduler.complete_threadsafe(self._future)

    async def wait_for_value(self, timeout: float) -> T | None:
        # Each thread writes its attribute before it reads the other's, so no wakeup is lost.
        self._future = future = self._scheduler.loop.create_future()
        if not self._is_set:
            timer_group = self._scheduler.get_timer_group(timeout)
            timer_group.add(future)
            try:
                await future
            finally:
                timer_group.remove(future)
        return self._value


def _complete_future(future: asyncio.Future[None]) -> None:
    if not future.done():
        future.set_result(None)


class AsyncioScheduler:
    """Belongs to the running event loop."""

    def __init__(self) -> None:
        self.loop = asyncio.get_running_loop()
        self._completed: deque[asyncio.Future[None]] = deque()
        self._is_wakeup_pending = False
        self._timer_groups: dict[int, set[asyncio.Future[None]]] = {}

    def create_waiter(self) -> Waiter[T]:
        if asyncio.get_running_loop() is not self.loop:
            raise RuntimeError("the AsyncClient belongs to another event loop; connect in this one")
        return _AsyncioWaiter(self)

    async def sleep_for(self, seconds: float) -> None:
        await asyncio.sleep(seconds)

    def get_timer_group(self, timeout: float) -> set[asyncio.Future[None]]:
        """Returns the futures that complete after `timeout`. They share a timer, because those of asyncio are slow."""
        tick = math.ceil((self.loop.time() + timeout) / _TIMER_RESOLUTION)
        if tick not in self._timer_groups:
            self._timer_groups[tick] = set()
            self.loop.call_at(tick * _TIMER_RESOLUTION, self._expire_timer_group, tick)
        return self._timer_groups[tick]

    def _expire_timer_group(self, tick: int) -> None:
        for future in self._timer_groups.pop(tick):
            _complete_future(future)

    def complete_threadsafe(self, future: asyncio.Future[None]) -> None:
        """Wakes the loop once for a burst of results, because each wakeup is a system call that yields the GIL."""
        self._completed.append(future)
        if not self._is_wakeup_pending:
            self._is_wakeup_pending = True
            with contextlib.suppress(RuntimeError):  # The loop is closed, so no task waits.
                self.loop.call_soon_threadsafe(self._complete_futures)

    def _complete_futures(self) -> None:
        self._is_wakeup_pending = False
        while self._completed:
            _complete_future(self._completed.popleft())
