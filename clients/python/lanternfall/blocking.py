"""Lets ordinary threads use what is written for asyncio.

A call's own code runs in its caller's thread, where the caller's iterators expect to be. Only its waits for the network
go to one event loop, in a thread that all of the process's clients share. That is where overlapping calls meet.
"""

import asyncio
import os
import selectors
import threading
from collections import deque
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any, ParamSpec, TypeVar

P = ParamSpec("P")
T = TypeVar("T")


class _Resolver(ThreadPoolExecutor):
    """Looks up hosts' names. The usual executor takes no work in a program whose main thread has ended."""

    def submit(self, fn: Callable[P, T], /, *args: P.args, **kwargs: P.kwargs) -> Future[T]:
        outcome = Future[T]()

        def run() -> None:
            if outcome.set_running_or_notify_cancel():
                try:
                    outcome.set_result(fn(*args, **kwargs))
                except Exception as error:
                    outcome.set_exception(error)

        threading.Thread(target=run, daemon=True).start()
        return outcome


class _Errand:
    """Work for which a thread waits. `run_coroutine_threadsafe` does the same, and makes a call a third dearer."""

    def __init__(self, work: Coroutine[Any, Any, Any]) -> None:
        self.work, self.unfinished = work, threading.Lock()
        self.unfinished.acquire()

    def start(self, loop: asyncio.AbstractEventLoop) -> None:
        self.task = loop.create_task(self.work)
        self.task.add_done_callback(lambda _: self.unfinished.release())


class _Background:
    def __init__(self) -> None:
        # A forked child would share the state of an `epoll` with its parent.
        has_poll = hasattr(selectors, "PollSelector")
        self.loop = asyncio.SelectorEventLoop(selectors.PollSelector()) if has_poll else asyncio.new_event_loop()
        self.loop.set_default_executor(_Resolver())
        self._errands = deque[_Errand]()
        self._is_woken = False

    def post(self, errand: _Errand) -> None:
        self._errands.append(errand)
        if not self._is_woken:
            self._is_woken = True
            self.loop.call_soon_threadsafe(self._start_errands)

    def cancel(self, errand: _Errand) -> None:
        self._start_errands()
        if hasattr(errand, "task"):
            errand.task.cancel()

    def _start_errands(self) -> None:
        self._is_woken = False
        while self._errands:
            self._errands.popleft().start(self.loop)


# By process. A parent's stays in the table, so that a forked child frees nothing of it.
_backgrounds: dict[int, _Background] = {}


def _background() -> _Background:
    process = os.getpid()
    if process not in _backgrounds:
        new = _Background()
        if _backgrounds.setdefault(process, new) is new:
            threading.Thread(target=new.loop.run_forever, name="lanternfall", daemon=True).start()
        else:
            new.loop.close()
    return _backgrounds[process]


async def in_background(work: Coroutine[Any, Any, T]) -> T:
    """Blocks the thread until the work has ended on the shared loop. So awaiting it never suspends."""
    background, errand = _background(), _Errand(work)
    try:
        background.post(errand)
        errand.unfinished.acquire()
    except BaseException:
        # A signal has ended the wait, perhaps before the loop was woken.
        background.loop.call_soon_threadsafe(background.cancel, errand)
        raise
    outcome: T = errand.task.result()
    return outcome


def finish(work: Awaitable[T]) -> T:
    """Runs work that awaits nothing but `in_background`."""
    try:
        work.__await__().send(None)
    except StopIteration as end:
        value: T = end.value
        return value
    raise AssertionError("a blocking call has suspended")


def iterate(items: AsyncIterator[T]) -> Iterator[T]:
    while True:
        try:
            yield finish(anext(items))
        except StopAsyncIteration:
            return
