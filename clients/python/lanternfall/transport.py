"""Sends one request until some node answers it.

Every node answers for every object, and a change that carries a key applies once however often it is sent. So any
attempt without a verdict can simply be made again, on the next node. All of this runs on an event loop.
"""

import asyncio
import random
import re
import ssl
import time
from collections import OrderedDict
from contextlib import suppress
from typing import Any

from .connections import NotSentError, Pool, Trust
from .errors import TRANSIENT, FinalError, UnknownTokenError, UnsentError, error_in
from .keys import Clocks, lasting_key, region_of
from .links import BREAKS, Answer, Link, Request
from .nodes import Nodes
from .paths import path_of
from .preparations import Preparations
from .values import LanternfallError

# A node that is silent for this long has probably stopped. Later attempts wait longer, for slow handlers.
FIRST_ATTEMPT_S = 2.0
ATTEMPT_S_MAX = 60.0
PAUSE_S_MIN = 0.02
PAUSE_S_MAX = 0.5
# A read's `stale` may never pass, so resends end once it has come back quickly this often, and once for each node.
STALE_READS_MAX = 3
# When so many nodes do not know the token, the fault is the token's.
STRANGERS_MAX = 3
IN_DOUBT = "no answer came in time; the request may have applied, or may yet, once"
# How many keys of attempts with no answer are remembered. The oldest is forgotten first.
DOUBTS_MAX = 100_000
# A token that no node has taken for this long is tested before the next change.
TOKEN_TRUST_S = 10.0


class _OnLoop:
    """What belongs to one event loop. A forked child has another, and must leave its parent's connections alone."""

    def __init__(self) -> None:
        self.loop = asyncio.get_running_loop()
        self.pools: dict[str, Pool] = {}
        # First attempts share the link under None, which keeps their order whichever node is preferred.
        self.links: dict[str | None, Link] = {}
        self.token_tests = Preparations[LanternfallError | None]()
        self.readings = Preparations[None]()
        self.learning: asyncio.Task[None] | None = None

    def close(self) -> None:
        if self.learning:
            self.learning.cancel()
        for pool in self.pools.values():
            pool.close()


class Transport:
    def __init__(self, nodes: Nodes, token: str, trust: Trust) -> None:
        if re.search(r"[\x00-\x1f\x7f]", token.strip()):
            raise ValueError("that is not a token")
        self.nodes, self.trust, self.clocks = nodes, trust, Clocks()
        self._headers = {"Authorization": f"Bearer {token.strip()}"}
        self._on_loop: _OnLoop | None = None
        self._doubts: OrderedDict[str, None] = OrderedDict()
        self._token_trusted_until = 0.0
        # Clients that fail together come back apart. One client's calls come back together, and so in their order.
        self._pause_share = random.uniform(0.5, 1)

    def follow_cluster(self) -> None:
        """For a client that is made from a cluster file, whose addresses and authority are the cluster's own."""
        self.nodes.start_learning()
        self.trust = Trust(self.trust.context, is_clusters_own=self.trust.context is not None)

    def _own(self) -> _OnLoop:
        if self._on_loop is None or self._on_loop.loop is not asyncio.get_running_loop():
            self._on_loop = _OnLoop()
        return self._on_loop

    def pool(self, url: str) -> Pool:
        pools = self._own().pools
        if url not in pools:
            pools[url] = Pool(url, self.trust, self._headers)
        return pools[url]

    def close_soon(self) -> None:
        """Closes the idle connections. Any thread may call it."""
        if self._on_loop:
            # The loop may have been closed.
            with suppress(RuntimeError):
                self._on_loop.loop.call_soon_threadsafe(self._on_loop.close)

    async def close(self) -> None:
        self._own().close()
        # A socket is closed in the loop's next turn.
        await asyncio.sleep(0)

    def doubt(self, key: str) -> None:
        """Notes that a change under this key may have applied, or may yet.

        No answer ends that, since the key may also be that of a change to another object.
        """
        self._doubts[key] = None
        self._doubts.move_to_end(key)
        if len(self._doubts) > DOUBTS_MAX:
            self._doubts.popitem(last=False)

    def judge(self, error: LanternfallError) -> LanternfallError:
        """What to tell the caller of one attempt's error.

        A refusal promises that nothing was done, which an earlier attempt or a balancer's copy may make untrue.
        """
        if error.code == "expired":
            # The key may have been made by the clocks of a world that a restore has replaced.
            self.clocks.forget_all()
        if isinstance(error, FinalError) or error.key is None:
            return error
        if not isinstance(error, UnsentError):
            self.doubt(error.key)
        if error.key not in self._doubts:
            return error
        return LanternfallError("timeout", f"{IN_DOUBT} (the last try got {error})", error.key)

    async def put_in_doubt(self, key: str, error: LanternfallError) -> LanternfallError:
        """For a call of several requests, of which an earlier one has applied."""
        self.doubt(key)
        return self.judge(error)

    def key_for(self, given: str | None, id: str | None) -> str:
        """With no key of its own, a change gets a brief one for the shard of `id`, if its clock has been read."""
        if given is None:
            return lasting_key() if id is None else self.clocks.key_for(region_of(id))
        if not isinstance(given, str):
            raise TypeError(f"a key must be a string, not {given!r}")
        # A caller gets a brief key from an error, maybe in another process.
        if given.startswith("lf1-"):
            self.doubt(given)
        return given

    async def change(self, request: Request, id: str | None, timeout_s: float) -> Any:
        """`request.key` is the caller's own key, if it has one."""
        deadline = time.monotonic() + timeout_s
        refusal = await self.test_token(timeout_s, is_needed=True)
        if id is not None and refusal is None:
            await self.read_clock(id, timeout_s, is_needed=request.key is None)
        request.key = self.key_for(request.key, id)
        if refusal:
            raise self.judge(UnsentError(refusal.code, refusal.message, request.key))
        return await self.request(request, deadline - time.monotonic())

    async def read(self, request: Request, timeout_s: float) -> Any:
        deadline = time.monotonic() + timeout_s
        if request.object is not None:
            # It stays behind the changes that wait for these.
            await self.test_token(timeout_s, is_needed=False)
            await self.read_clock(request.object, timeout_s, is_needed=False)
        return await self.request(request, deadline - time.monotonic())

    async def test_token(self, timeout_s: float, *, is_needed: bool) -> LanternfallError | None:
        """A change that meets a refused token is in doubt. So a read goes first, which can get a plain `denied`."""
        tests = self._own().token_tests
        if "" not in tests and (not is_needed or time.monotonic() < self._token_trusted_until):
            return None

        async def test() -> LanternfallError | None:
            try:
                await self.request(Request("GET", "/v1/whoami"), min(FIRST_ATTEMPT_S, timeout_s / 4))
            except (LanternfallError, ssl.SSLError) as error:
                return error if isinstance(error, LanternfallError) and error.code == "denied" else None
            return None

        return await tests.join("", test)

    async def read_clock(self, id: str, timeout_s: float, *, is_needed: bool, is_fleeting: bool = False) -> None:
        readings, region = self._own().readings, region_of(id)
        if region not in readings and (not is_needed or self.clocks.time_at(region)):
            return

        async def read() -> None:
            request = Request("GET", path_of("/v1/objects/{}/key", id), is_fleeting=is_fleeting, object=id)
            # The request itself will meet the same trouble, or outlast it.
            with suppress(LanternfallError, *BREAKS):
                self.clocks.read(region, (await self.request(request, min(FIRST_ATTEMPT_S, timeout_s / 4)))["key"])

        await readings.join(region, read)

    async def request(self, request: Request, timeout_s: float) -> Any:
        deadline, key, request.url = time.monotonic() + timeout_s, request.key, self.nodes.preferred
        next_url: str | None = None
        attempt_s, pause_s = FIRST_ATTEMPT_S, PAUSE_S_MIN
        stale_reads = strangers = 0
        untrusted: set[str] = set()
        while True:
            sent_at = time.monotonic()
            wait_s = max(0.001, min(attempt_s, deadline - sent_at, ATTEMPT_S_MAX))
            try:
                answer = await self._attempt(next_url, request, wait_s)
            except ssl.SSLCertVerificationError as error:
                untrusted.add(request.url)
                if untrusted.issuperset(self.nodes.urls) and key not in self._doubts:
                    raise
                failure: LanternfallError = UnsentError("refused", f"cannot trust {request.url}: {error}", key)
            except NotSentError as error:
                failure = UnsentError("refused", f"nothing listens at {request.url}: {error}", key)
            except BREAKS as error:
                why = str(error) or "timed out"
                failure = LanternfallError("timeout", f"no answer from {request.url}: {why}", key)
            else:
                if answer.status < 300 and answer.body is not None:
                    self.note_served()
                    return answer.body
                failure = error_in(answer, key)
            told = self.judge(failure)
            if isinstance(failure, FinalError):
                raise told
            if failure.code == "timeout":
                attempt_s *= 1.5
            elif failure.code == "denied":
                self._token_trusted_until = 0.0
            stale_reads += failure.code == "stale" and key is None and time.monotonic() - sent_at < wait_s / 2
            strangers += isinstance(failure, UnknownTokenError)
            next_url = request.url = self.nodes.move_on_from(request.url)
            count = len(self.nodes.urls)
            if isinstance(failure, UnknownTokenError):
                is_hopeless = strangers >= min(STRANGERS_MAX, count)
            else:
                is_hopeless = failure.code not in TRANSIENT or stale_reads == max(STALE_READS_MAX, count)
            if time.monotonic() + pause_s >= deadline or is_hopeless or request.is_fleeting:
                raise told
            await self._pause(pause_s * self._pause_share)
            pause_s = min(pause_s * 2, PAUSE_S_MAX)

    def note_served(self) -> None:
        self._token_trusted_until = time.monotonic() + TOKEN_TRUST_S
        if self.nodes.is_time_to_learn():
            self._own().learning = asyncio.create_task(self._learn_nodes())

    async def _learn_nodes(self) -> None:
        with suppress(LanternfallError, *BREAKS):
            self.nodes.learn(await self.request(Request("GET", "/v1/nodes", is_fleeting=True), FIRST_ATTEMPT_S))

    async def _attempt(self, url: str | None, request: Request, wait_s: float) -> Answer:
        """A first attempt has no `url`, and goes to the node that is preferred when it leaves."""
        links = self._own().links
        if url not in links:
            links[url] = Link(lambda: url or self.nodes.preferred, self.pool)
        return await links[url].attempt(request, wait_s)

    async def _pause(self, seconds: float) -> None:
        await asyncio.sleep(seconds)
