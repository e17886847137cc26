"""Sends one request until some node answers it.

Every node answers for every object, and a change that carries a key applies once however often it is sent. So any
attempt without a verdict can simply be made again, on the next node. All of this runs on an event loop.
"""

import asyncio
import random
import re
import ssl
import time
from collections import Counter, OrderedDict
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, nullcontext, suppress
from typing import Any

from .connections import NotSentError, Pool, Trust
from .errors import TRANSIENT, FinalError, OtherWorldError, SilenceError, UnknownTokenError, UnsentError, error_in
from .keys import Clocks, lasting_key, region_of
from .links import BREAKS, Answer, HeldBackError, Link, Request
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

    def __init__(self, link: Link) -> None:
        self.loop = asyncio.get_running_loop()
        self.pools: dict[str, Pool] = {}
        self.link = link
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
        # How many calls are under way with each of the keys that callers have given.
        self._open_keys = Counter[str]()
        self._served_at = self._token_trusted_until = 0.0
        # Clients that fail together come back apart. One client's calls come back together, and so in their order.
        self._pause_share = random.uniform(0.5, 1)

    def follow_cluster(self) -> None:
        """For a client that is made from a cluster file, whose addresses and authority are the cluster's own."""
        self.nodes.start_learning()
        self.trust = Trust(self.trust.context, is_clusters_own=self.trust.context is not None)

    def _own(self) -> _OnLoop:
        if self._on_loop is None or self._on_loop.loop is not asyncio.get_running_loop():
            self._on_loop = _OnLoop(Link(lambda: self.nodes.preferred, self.pool))
        return self._on_loop

    def pool(self, url: str) -> Pool:
        pools = self._own().pools
        if url not in pools:
            pools[url] = Pool(url, self.trust, self._headers, self.nodes.world)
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

    @contextmanager
    def sending(self, keys: Sequence[str]) -> Iterator[None]:
        """A call under these keys is in doubt for every other while it lasts, and for good if it is cancelled."""
        self._open_keys.update(keys)
        try:
            yield
        except asyncio.CancelledError:
            for key in keys:
                self.doubt(key)
            raise
        finally:
            for key in keys:
                self._open_keys[key] -= 1
                if not self._open_keys[key]:
                    del self._open_keys[key]

    def judge(self, error: LanternfallError) -> LanternfallError:
        """What to tell the caller of one attempt's error.

        A refusal promises that nothing was done, which an earlier attempt or a balancer's copy may make untrue.
        """
        if error.code == "expired":
            # The key may have been made by the clocks of a world that a restore has replaced.
            self.clocks.forget_all()
        if isinstance(error, FinalError) or error.key is None:
            return error
        if not isinstance(error, UnsentError) or self._open_keys[error.key] > 1:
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
        request.has_made_key, request.key = request.key is None, self.key_for(request.key, id)
        with nullcontext() if request.has_made_key else self.sending([request.key]):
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
            # It shares a batch, but waits for no call.
            path = path_of("/v1/objects/{}/key", id)
            request = Request("GET", path, is_fleeting=is_fleeting, object=path)
            # The request itself will meet the same trouble, or outlast it.
            with suppress(LanternfallError, *BREAKS):
                self.clocks.read(region, (await self.request(request, min(FIRST_ATTEMPT_S, timeout_s / 4)))["key"])

        await readings.join(region, read)

    async def request(self, request: Request, timeout_s: float) -> Any:
        link, request.deadline = self._own().link, time.monotonic() + timeout_s
        try:
            return await self._insist(request)
        finally:
            link.release(request)

    async def _insist(self, request: Request) -> Any:
        request.url, world, deadline = self.nodes.preferred, self.nodes.world.id, request.deadline
        next_url: str | None = None
        attempt_s, pause_s = FIRST_ATTEMPT_S, PAUSE_S_MIN
        stale_reads = strangers = 0
        untrusted: set[str] = set()
        is_untried = request.has_made_key
        while True:
            if is_untried and world not in (None, self.nodes.world.id):
                # Its key bears the time of a world that has been replaced.
                request.key, world = lasting_key(), None
            key, sent_at = request.key, time.monotonic()
            wait_s = max(0.001, min(attempt_s, deadline - sent_at, ATTEMPT_S_MAX))
            is_node_lost = True
            try:
                answer = await self._attempt(next_url, request, wait_s)
            except ssl.SSLCertVerificationError as error:
                untrusted.add(request.url)
                if untrusted.issuperset(self.nodes.urls) and key not in self._doubts:
                    raise
                failure: LanternfallError = UnsentError("refused", f"cannot trust {request.url}: {error}", key)
            except HeldBackError as error:
                failure, is_node_lost = UnsentError("refused", f"nothing was sent: {error}", key), False
            except NotSentError as error:
                failure = UnsentError("refused", f"nothing listens at {request.url}: {error}", key)
            except BREAKS as error:
                why = str(error) or "timed out"
                failure = LanternfallError("timeout", f"no answer from {request.url}: {why}", key)
            else:
                if answer.status < 300 and answer.body is not None:
                    self.note_served(request.url)
                    if next_url:
                        # The preferred node may have a trouble of its own, and this one is known to be well.
                        self.nodes.preferred = request.url if request.url in self.nodes.urls else self.nodes.preferred
                    return answer.body
                failure = error_in(answer, key)
                is_node_lost = isinstance(failure, SilenceError | UnknownTokenError)
            told = self.judge(failure)
            if isinstance(failure, FinalError):
                raise told
            if failure.code == "timeout":
                attempt_s *= 1.5
            elif failure.code == "denied":
                self._token_trusted_until = 0.0
            is_untried &= isinstance(failure, UnsentError | OtherWorldError)
            stale_reads += failure.code == "stale" and key is None and time.monotonic() - sent_at < wait_s / 2
            strangers += isinstance(failure, UnknownTokenError)
            # A fleeting request tries no other node, so it could keep a client at one that serves nothing.
            if is_node_lost or (request.is_fleeting and time.monotonic() > self._served_at + FIRST_ATTEMPT_S):
                next_url, request.url = None, self.leave(request.url, failure)
            elif failure.code != "timeout" or not request.has_started:
                next_url = request.url = self.nodes.after(request.url)
            count = len(self.nodes.urls)
            if isinstance(failure, UnknownTokenError):
                is_hopeless = self.are_all_strangers(failure, strangers)
            else:
                is_hopeless = failure.code not in TRANSIENT or stale_reads == max(STALE_READS_MAX, count)
            if time.monotonic() + pause_s >= deadline or is_hopeless or request.is_fleeting:
                raise told
            await self._pause(pause_s * self._pause_share)
            # Another world's node has answered at once, and the next may be the client's own.
            pause_s = pause_s if isinstance(failure, OtherWorldError) else min(pause_s * 2, PAUSE_S_MAX)

    def leave(self, url: str, failure: Exception) -> str:
        """Gives the node to ask in place of one that is silent, or of no use to any call."""
        if isinstance(failure, OtherWorldError) and self.nodes.note_other_world(url):
            self.clocks.forget_all()
            return url
        return self.nodes.move_on_from(url)

    def are_all_strangers(self, last: UnknownTokenError, strangers: int) -> bool:
        """Whether a call that so many nodes have turned away should end."""
        count = len(self.nodes.urls)
        return strangers > count if isinstance(last, OtherWorldError) else strangers >= min(STRANGERS_MAX, count)

    def note_served(self, url: str) -> None:
        self.nodes.note_served(url)
        self._served_at = time.monotonic()
        self._token_trusted_until = self._served_at + TOKEN_TRUST_S
        if self.nodes.is_time_to_learn():
            self._own().learning = asyncio.create_task(self._learn_nodes())

    async def _learn_nodes(self) -> None:
        with suppress(LanternfallError, *BREAKS):
            self.nodes.learn(await self.request(Request("GET", "/v1/nodes", is_fleeting=True), FIRST_ATTEMPT_S))

    async def _attempt(self, url: str | None, request: Request, wait_s: float) -> Answer:
        """With no `url`, it goes to the node that is preferred when it leaves."""
        return await self._own().link.attempt(url, request, wait_s)

    async def _pause(self, seconds: float) -> None:
        await asyncio.sleep(seconds)
