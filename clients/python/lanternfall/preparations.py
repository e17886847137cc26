"""Reads that several calls wait for, such as that of a shard's clock."""

import asyncio
from collections.abc import Callable, Coroutine
from typing import Any, Generic, TypeVar

T = TypeVar("T")


class Preparations(Generic[T]):
    """Runs one piece of work at a time under each name. Those who wait for it go on in the order in which they came."""

    def __init__(self) -> None:
        self._running: dict[str, tuple[asyncio.Task[T], list[asyncio.Future[None]]]] = {}

    def __contains__(self, name: str) -> bool:
        return name in self._running

    async def join(self, name: str, work: Callable[[], Coroutine[Any, Any, T]]) -> T:
        loop = asyncio.get_running_loop()
        if name not in self._running:
            self._running[name] = loop.create_task(work()), []
            self._running[name][0].add_done_callback(lambda _: self._release(name))
        task, waiters = self._running[name]
        waiters.append(loop.create_future())
        await waiters[-1]
        return task.result()

    def _release(self, name: str) -> None:
        task, waiters = self._running[name]
        if not waiters:
            del self._running[name]
            return
        for waiter in waiters:
            if not waiter.done():
                waiter.set_result(None)
        waiters.clear()
        # A call that comes before these have run must not pass them.
        task.get_loop().call_soon(self._release, name)
