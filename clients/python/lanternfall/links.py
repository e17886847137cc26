"""Makes attempts. Calls that overlap share a request to `/v1/batch`, and a lone one takes its own route.

A node starts a batch's calls in order before it answers with the head. So a call waits for the head of an earlier
request for its object, and for no other. A call that leaves for another node waits for the earlier calls' answers,
since those may still be on their way from the first node to the owner.

Nothing is sent again here: each call's own loop does that, under its own key.
"""

import asyncio
import json
from collections.abc import Callable, Coroutine, Mapping
from dataclasses import dataclass, field
from typing import Any, NamedTuple
from urllib.parse import urlencode

from .connections import NotSentError, Pool, Response
from .keys import portable

# How much longer than the node's own deadline an attempt waits, so that the node's error arrives.
GRACE_S = 0.25
# While a request is open, the next leaves no sooner than this after the last, so that it carries more calls.
GAP_S = 0.005
BATCH_CALLS = 1_000
# Well under the 1 MiB that a node takes, and nginx by default.
BATCH_BYTES = 1 << 19
# A lone call has no early head, and a proxy may hold a batch's back. Later calls wait only so long for each.
LONE_HOLD_S = 0.05
BATCH_HOLD_S = 1.0
# A node of 0.3.0 has no batches, and a proxy may refuse them. Calls then go alone for a while, so many at a time.
UNBATCHED_S = 30.0
UNBATCHED_AT_ONCE = 256
# What a broken connection or a garbled answer raises.
BREAKS = (OSError, EOFError, ValueError, LookupError, TypeError, asyncio.LimitOverrunError)


@dataclass(slots=True)
class Request:
    method: str
    path: str
    query: Mapping[str, Any] = field(default_factory=dict)
    body: bytes | None = None
    key: str | None = None
    headers: Mapping[str, str] = field(default_factory=dict)
    # It would be out of date by a second attempt, and gets none.
    is_fleeting: bool = False
    # The object among whose calls it keeps its place, if a batch takes its route.
    object: str | None = None
    # Where its latest attempt has gone.
    url: str = ""


class Answer(NamedTuple):
    """The body is None if it is not JSON, as a proxy's own is not."""

    status: int
    body: Any


class _Call(NamedTuple):
    request: Request
    timeout_ms: int
    answer: asyncio.Future[Answer]

    def line(self) -> bytes:
        it = self.request
        query = f"?{urlencode(it.query)}" if it.query else ""
        key = "" if it.key is None else f',"key":{json.dumps(portable(it.key))}'
        head = f'{{"method":"{it.method}","path":"{it.path}{query}","timeout_ms":{self.timeout_ms}{key}'
        return b'%b,"body":%b}\n' % (head.encode(), it.body or b"null")

    def end(self, outcome: Answer | Exception) -> None:
        if self.answer.done():
            return
        if isinstance(outcome, Exception):
            self.answer.set_exception(outcome)
        else:
            self.answer.set_result(outcome)


class _Exchange(NamedTuple):
    url: str
    left_at: float
    calls: list[_Call]


async def answer_of(response: Response) -> Answer:
    body = await response.read()
    try:
        return Answer(response.status, json.loads(body))
    except ValueError:
        return Answer(response.status, None)


class Link:
    """A queue of attempts. Each goes to the node that `choose_url` names when the attempt leaves."""

    def __init__(self, choose_url: Callable[[], str], pool_of: Callable[[str], Pool]) -> None:
        self._choose_url, self._pool_of, self._loop = choose_url, pool_of, asyncio.get_running_loop()
        self._queue: list[_Call] = []
        self._next_flush: asyncio.Handle | None = None
        self._last_left_at = self._unbatched_until = 0.0
        self._open: dict[asyncio.Task[None], _Exchange] = {}
        # The objects of the requests that the node may not have started yet.
        self._unstarted: set[str | None] = set()
        self._unbatched_places = asyncio.Semaphore(UNBATCHED_AT_ONCE)

    async def attempt(self, request: Request, wait_s: float) -> Answer:
        timeout_ms, request.url = round(wait_s * 1000), self._choose_url()
        if request.object is None or "%" in request.path:
            return await self._ask_alone(request, timeout_ms)
        due = self._loop.time() + wait_s + GRACE_S
        is_copied = False
        if self._loop.time() >= self._unbatched_until:
            call = _Call(request, timeout_ms, self._loop.create_future())
            self._queue.append(call)
            self._plan_flush()
            timer = self._loop.call_at(due, _expire, call)
            try:
                return await call.answer
            except _NoBatchesError:
                is_copied = True
            finally:
                timer.cancel()
        try:
            async with asyncio.timeout_at(due), self._unbatched_places:
                return await self._ask_alone(request, timeout_ms)
        except NotSentError as error:
            # A balancer may have given the refused batch to another node too.
            raise ConnectionError(str(error)) if is_copied else error from None

    async def _ask_alone(self, request: Request, timeout_ms: int) -> Answer:
        target = f"{request.path}?{urlencode({**request.query, 'timeout_ms': timeout_ms})}"
        headers = {**request.headers} | ({} if request.key is None else {"Idempotency-Key": portable(request.key)})
        async with asyncio.timeout(timeout_ms / 1000 + GRACE_S):
            with await self._pool_of(request.url).ask(request.method, target, headers, request.body) as response:
                return await answer_of(response)

    def _plan_flush(self) -> None:
        if self._queue and not self._open and isinstance(self._next_flush, asyncio.TimerHandle):
            self._next_flush.cancel()
            self._next_flush = None
        if self._next_flush is None and self._queue:
            at = self._last_left_at + GAP_S
            is_early = self._open and at > self._loop.time()
            self._next_flush = self._loop.call_at(at, self._flush) if is_early else self._loop.call_soon(self._flush)

    def _flush(self) -> None:
        waiting, self._queue, self._next_flush = self._queue, [], None
        calls: list[_Call] = []
        size, url = 0, self._choose_url()
        elsewhere = self._unanswered_elsewhere(url)
        for call in waiting:
            if call.answer.done():
                continue
            weight = len(call.request.body or b"") + len(call.request.path) + len(call.request.key or "")
            if calls and (len(calls) == BATCH_CALLS or size + weight > BATCH_BYTES):
                self._leave(url, calls)
                calls, size = [], 0
            if call.request.object in self._unstarted or call.request.object in elsewhere:
                self._queue.append(call)
            else:
                call.request.url = url
                calls.append(call)
                size += weight
        if calls:
            self._leave(url, calls)
        if elsewhere and self._queue:
            self._next_flush = self._loop.call_later(GAP_S, self._flush)

    def _unanswered_elsewhere(self, url: str) -> set[str | None]:
        """The objects of the calls that have lately left for other nodes, and have no answer yet."""
        since = self._loop.time() - BATCH_HOLD_S
        lately = [it for it in self._open.values() if it.url != url and it.left_at > since]
        return {call.request.object for it in lately for call in it.calls if not call.answer.done()}

    def _leave(self, url: str, calls: list[_Call]) -> None:
        objects = {call.request.object for call in calls}
        self._unstarted |= objects
        self._last_left_at = self._loop.time()

        def note_started() -> None:
            hold.cancel()
            self._unstarted -= objects
            objects.clear()
            self._plan_flush()

        async def exchange(work: Coroutine[Any, Any, None]) -> None:
            try:
                await work
            except (*BREAKS, _NoBatchesError) as error:
                for call in calls:
                    call.end(error)
            finally:
                del self._open[task]
                note_started()

        hold = self._loop.call_later(LONE_HOLD_S if len(calls) == 1 else BATCH_HOLD_S, note_started)
        work = self._send_lone(calls[0]) if len(calls) == 1 else self._send_batch(url, calls, note_started)
        task = self._loop.create_task(exchange(work))
        self._open[task] = _Exchange(url, self._last_left_at, calls)

    async def _send_lone(self, call: _Call) -> None:
        call.end(await self._ask_alone(call.request, call.timeout_ms))

    async def _send_batch(self, url: str, calls: list[_Call], note_started: Callable[[], None]) -> None:
        if self._loop.time() < self._unbatched_until:
            raise _NoBatchesError
        timeout_ms, body = max(call.timeout_ms for call in calls), b"".join([call.line() for call in calls])
        async with asyncio.timeout(timeout_ms / 1000 + GRACE_S):
            with await self._pool_of(url).ask("POST", f"/v1/batch?timeout_ms={timeout_ms}", {}, body) as response:
                if 400 <= response.status < 500 and response.status not in (401, 408, 429):
                    self._unbatched_until = self._loop.time() + UNBATCHED_S
                    raise _NoBatchesError
                if response.status != 200:
                    refusal = await answer_of(response)
                    for call in calls:
                        call.end(refusal)
                    return
                note_started()
                left, rest = len(calls), b""
                while part := await response.read_some():
                    whole, _, rest = (rest + part).rpartition(b"\n")
                    for it in json.loads(b"[%b]" % whole.replace(b"\n", b",")):
                        calls[it["line"] - 1].end(Answer(it["status"], it["body"]))
                        left -= 1
                if left:
                    raise EOFError("the answer was cut short")


class _NoBatchesError(Exception):
    pass


def _expire(call: _Call) -> None:
    call.end(TimeoutError("timed out"))
