"""Makes attempts. Calls that overlap share a request to `/v1/batch`, and a lone one takes its own route.

One rule keeps the order of an object's calls, through any nodes and proxies. A call leaves only when each earlier call
has ended, has been started by the object's owner, or goes ahead of it in the same batch. A batch's answer says which of
its slow calls have started. A lone call's answer cannot, so a slow one is repeated ahead of the calls that wait for it.

Nothing else is sent again here: each call's own loop does that, under its own key.
"""

import asyncio
import json
import ssl
import time
from collections.abc import Callable, Mapping
from contextlib import nullcontext
from dataclasses import dataclass, field
from itertools import count
from typing import Any, NamedTuple
from urllib.parse import urlencode

from .connections import NotSentError, Pool, Response
from .keys import lasting_key, portable

# How much longer than the node's own deadline an attempt waits, so that the node's error arrives.
GRACE_S = 0.25
# While a request is open, the next leaves no sooner than this after the last, so that it carries more calls.
GAP_S = 0.005
BATCH_CALLS = 1_000
# Well under the 1 MiB that a node takes, and nginx by default.
BATCH_BYTES = 1 << 19
# Later calls wait so long for a lone call's answer, and then take a copy of that call with them.
LONE_HOLD_S = 0.05
# A proxy may refuse batches. Calls then go alone for a while, so many at a time.
UNBATCHED_S = 30.0
UNBATCHED_AT_ONCE = 256
# What a broken connection or a garbled answer raises.
BREAKS = (OSError, EOFError, ValueError, LookupError, TypeError, asyncio.LimitOverrunError)

_numbers = count()


@dataclass(slots=True, eq=False)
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
    # The client has made its key, so no one else can have sent it.
    has_made_key: bool = False
    # Its place in the order of calls, which its first attempt gives it.
    number: int = -1
    # When its last attempt must end, by `time.monotonic`.
    deadline: float = 0.0
    # The node that its latest attempt has gone to, and whether that node has seen the owner start it.
    url: str = ""
    has_started: bool = False


class Answer(NamedTuple):
    """The body is None if it is not JSON, as a proxy's own is not."""

    status: int
    body: Any


class HeldBackError(NotSentError):
    """The time ran out while the call waited for an earlier one, so it says nothing of any node."""


@dataclass(slots=True, eq=False)
class _Attempt:
    request: Request
    # None for the node that is preferred when it leaves.
    url: str | None
    wait_s: float
    answer: asyncio.Future[Answer]
    # The request that it has last left in.
    exchange: "_Exchange | None" = None
    has_left: bool = False

    def timeout_ms(self, now: float) -> int:
        return max(1, round(1000 * min(self.wait_s, self.request.deadline - now)))

    def line(self, now: float) -> bytes:
        it = self.request
        query = f"?{urlencode(it.query)}" if it.query else ""
        key = "" if it.key is None else f',"key":{json.dumps(portable(it.key))}'
        head = f'{{"method":"{it.method}","path":"{it.path}{query}","timeout_ms":{self.timeout_ms(now)}{key}'
        return b'%b,"body":%b}\n' % (head.encode(), it.body or b"null")

    def end(self, outcome: Answer | Exception) -> None:
        if self.answer.done():
            return
        if isinstance(outcome, Exception):
            self.answer.set_exception(outcome)
        else:
            self.answer.set_result(outcome)

    def expire(self) -> None:
        self.end(TimeoutError("timed out") if self.has_left else HeldBackError("an earlier call has had no answer"))


@dataclass(slots=True, eq=False)
class _Exchange:
    url: str
    attempts: list[_Attempt] = field(default_factory=list)
    size: int = 0
    # It has one call, which a later batch may repeat.
    is_slow: bool = False


async def answer_of(response: Response) -> Answer:
    body = await response.read()
    try:
        return Answer(response.status, json.loads(body))
    except ValueError:
        return Answer(response.status, None)


class Link:
    """A client's attempts, to all nodes."""

    def __init__(self, preferred_url: Callable[[], str], pool_of: Callable[[str], Pool]) -> None:
        self._preferred_url, self._pool_of, self._loop = preferred_url, pool_of, asyncio.get_running_loop()
        # Each object's calls that its owner is not known to have started, in order. One that pauses has no attempt.
        self._unstarted: dict[str, dict[Request, _Attempt | None]] = {}
        # The objects that may have calls to send, and those whose resends have put their calls out of order.
        self._stirred: dict[str, None] = {}
        self._unsorted: set[str] = set()
        self._next_flush: asyncio.Handle | None = None
        self._last_left_at = self._unbatched_until = 0.0
        # Owners keep the order of the calls that bear one name.
        self._own_name = {"Lanternfall-Client": lasting_key()}
        self._open: set[asyncio.Task[None]] = set()
        self._unbatched_places = asyncio.Semaphore(UNBATCHED_AT_ONCE)

    async def attempt(self, url: str | None, request: Request, wait_s: float) -> Answer:
        """`wait_s` counts from when it leaves. The call keeps its place until `release`, whatever the outcome."""
        request.url, request.has_started = url or self._preferred_url(), False
        if request.object is None:
            return await self._ask_alone(request.url, request, max(1, round(1000 * wait_s)))
        attempt = _Attempt(request, url, wait_s, self._loop.create_future())
        if request.number < 0:
            request.number = next(_numbers)
        self._keep_place(request.object, request, attempt)
        self._stir(request.object)
        timer = self._loop.call_later(request.deadline - time.monotonic() + GRACE_S, attempt.expire)
        try:
            answer = await attempt.answer
        except BaseException:
            self._keep_place(request.object, request, None)
            raise
        finally:
            timer.cancel()
        if answer.status != 200:
            self._keep_place(request.object, request, None)
        return answer

    def release(self, request: Request) -> None:
        """Lets later calls go without this one."""
        calls = self._unstarted.get(object := request.object or "")
        if calls and request in calls:
            del calls[request]
            if calls:
                self._stir(object)
            else:
                del self._unstarted[object]
                self._unsorted.discard(object)

    def _keep_place(self, object: str, request: Request, attempt: _Attempt | None) -> None:
        calls = self._unstarted.setdefault(object, {})
        if calls and request not in calls and request.number < next(reversed(calls)).number:
            self._unsorted.add(object)
        calls[request] = attempt

    async def _ask_alone(self, url: str, request: Request, timeout_ms: int) -> Answer:
        target = f"{request.path}?{urlencode({**request.query, 'timeout_ms': timeout_ms})}"
        headers = {**request.headers} | ({} if request.key is None else {"Idempotency-Key": portable(request.key)})
        headers |= {} if request.object is None else self._own_name
        async with asyncio.timeout(timeout_ms / 1000 + GRACE_S):
            with await self._pool_of(url).ask(request.method, target, headers, request.body) as response:
                return await answer_of(response)

    def _stir(self, object: str) -> None:
        self._stirred[object] = None
        self._plan_flush()

    def _plan_flush(self) -> None:
        if not self._open and isinstance(self._next_flush, asyncio.TimerHandle):
            self._next_flush.cancel()
            self._next_flush = None
        if self._next_flush is None and self._stirred:
            at = self._last_left_at + GAP_S
            is_early = self._open and at > self._loop.time()
            self._next_flush = self._loop.call_at(at, self._flush) if is_early else self._loop.call_soon(self._flush)

    def _may_share(self, request: Request) -> bool:
        return "%" not in request.path and self._loop.time() >= self._unbatched_until

    def _run_of(self, object: str) -> tuple[list[_Attempt], int]:
        """The object's attempts that may leave now in one request, and their size."""
        if object in self._unsorted:
            self._unsorted.remove(object)
            self._unstarted[object] = dict(sorted(self._unstarted[object].items(), key=lambda it: it[0].number))
        run: list[_Attempt] = []
        size = 0
        for request, attempt in self._unstarted.get(object, {}).items():
            if attempt is None or attempt.answer.done() or (attempt.exchange and not attempt.exchange.is_slow):
                break
            weight = len(request.body or b"") + len(request.path) + len(request.key or "")
            if run and (len(run) == BATCH_CALLS or size + weight > BATCH_BYTES):
                break
            if run and not (self._may_share(request) and self._may_share(run[0].request)):
                break
            run.append(attempt)
            size += weight
        return ([], 0) if run and run[-1].exchange else (run, size)

    def _flush(self) -> None:
        objects, self._stirred, self._next_flush = self._stirred, {}, None
        batches: dict[str, _Exchange] = {}
        for run, size in map(self._run_of, objects):
            if not run:
                continue
            url = run[0].url or self._preferred_url()
            if not self._may_share(run[0].request):
                self._leave(_Exchange(url, run))
                continue
            batch = batches.get(url) or batches.setdefault(url, _Exchange(url))
            if batch.attempts and (len(batch.attempts) + len(run) > BATCH_CALLS or batch.size + size > BATCH_BYTES):
                self._leave(batch)
                batch = batches[url] = _Exchange(url)
            batch.attempts += run
            batch.size += size
        for batch in batches.values():
            self._leave(batch)

    def _leave(self, exchange: _Exchange) -> None:
        for attempt in exchange.attempts:
            attempt.exchange, attempt.request.url = exchange, exchange.url
        self._last_left_at = self._loop.time()

        async def run() -> None:
            try:
                await (self._send_lone(exchange) if len(exchange.attempts) == 1 else self._send_batch(exchange))
            finally:
                self._open.remove(task)
                self._plan_flush()

        task = self._loop.create_task(run())
        self._open.add(task)

    async def _send_lone(self, exchange: _Exchange) -> None:
        attempt, request = exchange.attempts[0], exchange.attempts[0].request

        def note_slow() -> None:
            exchange.is_slow = True
            self._stir(request.object or "")

        outcome: Answer | Exception
        async with self._unbatched_places if self._loop.time() < self._unbatched_until else nullcontext():
            if attempt.answer.done():
                return
            has_copy, attempt.has_left = attempt.has_left, True
            hold = self._loop.call_later(LONE_HOLD_S, note_slow)
            try:
                outcome = await self._ask_alone(exchange.url, request, attempt.timeout_ms(time.monotonic()))
            except BREAKS as error:
                outcome = _after_copy(error) if has_copy else error
            hold.cancel()
        # Once a batch has a copy, this one may have come after later calls. Only a change's result is the same anyway.
        is_result = request.key is not None and isinstance(outcome, Answer) and outcome.status == 200
        if attempt.exchange is exchange or is_result:
            attempt.end(outcome)

    async def _send_batch(self, exchange: _Exchange) -> None:
        attempts, now = exchange.attempts, time.monotonic()
        timeout_ms, body = max(it.timeout_ms(now) for it in attempts), b"".join([it.line(now) for it in attempts])
        has_copies = any(it.has_left for it in attempts)
        for attempt in attempts:
            attempt.has_left = True
        target, rest = f"/v1/batch?timeout_ms={timeout_ms}", b""
        outcome: Answer | Exception = EOFError("the answer was cut short")
        try:
            async with asyncio.timeout(timeout_ms / 1000 + GRACE_S):
                with await self._pool_of(exchange.url).ask("POST", target, self._own_name, body) as response:
                    if 400 <= response.status < 500 and response.status not in (401, 408, 429):
                        return self._send_again_alone(attempts)
                    if response.status != 200:
                        outcome = await answer_of(response)
                    while response.status == 200 and (part := await response.read_some()):
                        whole, _, rest = (rest + part).rpartition(b"\n")
                        for line in json.loads(b"[%b]" % whole.replace(b"\n", b",")):
                            self._take_line(attempts[line["line"] - 1], line)
        except BREAKS as error:
            outcome = _after_copy(error) if has_copies else error
        for attempt in attempts:
            attempt.end(outcome)

    def _take_line(self, attempt: _Attempt, line: dict[str, Any]) -> None:
        if "started" not in line:
            attempt.end(Answer(line["status"], line["body"]))
        elif not attempt.answer.done():
            attempt.request.has_started = True
            self.release(attempt.request)

    def _send_again_alone(self, attempts: list[_Attempt]) -> None:
        self._unbatched_until = self._loop.time() + UNBATCHED_S
        for attempt in attempts:
            attempt.exchange = None
            self._stir(attempt.request.object or "")


def _after_copy(error: Exception) -> Exception:
    """Another copy has left, and a balancer may have passed on even one that it answered with a refusal."""
    return ConnectionError(str(error)) if isinstance(error, NotSentError | ssl.SSLError) else error
