"""Server-sent events without end, from whichever node has them."""

import asyncio
import json
import ssl
import time
from contextlib import suppress
from typing import Any

from .connections import Response
from .errors import TRANSIENT, SilenceError, UnknownTokenError, error_in
from .links import BREAKS, answer_of
from .transport import FIRST_ATTEMPT_S, Transport
from .values import LanternfallError

# Nodes send a comment each second on a quiet stream.
SILENCE_S = 3.0
PAUSE_S = 0.1

Event = tuple[str, Any]


def _parse(block: bytes) -> Event | None:
    fields = {name: value for name, _, value in (line.partition(b":") for line in block.split(b"\n"))}
    return (fields.get(b"event", b"").decode().strip(), json.loads(fields[b"data"])) if b"data" in fields else None


class Stream:
    """It gives up after `timeout_s` with no node. Each connection after the first begins with `reconnected`."""

    def __init__(self, transport: Transport, path: str, body: bytes | None, timeout_s: float) -> None:
        self._transport, self._path, self._body, self._timeout_s = transport, path, body, timeout_s
        self._url = transport.nodes.preferred
        self._connection: tuple[asyncio.AbstractEventLoop, Response] | None = None
        self._rest = b""
        # What the node ended the connection with. It is raised once the events before it have been taken.
        self._ending: LanternfallError | None = None
        # When to give up, while no connection has served.
        self._deadline: float | None = None
        self._has_served = False
        # A region's stream resumes from this. To any other it only says that there was a break.
        self._last_id = "1"
        self._untrusted: set[str] = set()
        self._strangers = 0

    def close_soon(self) -> None:
        """Any thread may call it."""
        if self._connection:
            (loop, response), self._connection = self._connection, None
            # The loop may have been closed.
            with suppress(RuntimeError):
                loop.call_soon_threadsafe(response.close)

    async def read(self) -> list[Event]:
        """Waits for at least one event."""
        if self._connection and self._connection[0] is not asyncio.get_running_loop():
            # A forked child must leave this connection to its parent.
            self._connection = None
        while True:
            try:
                if self._connection is None:
                    self._connection = (asyncio.get_running_loop(), await self._open())
                    self._rest, self._ending = b"", None
                    if self._has_served:
                        return [("reconnected", None)]
                return await self._read_from(self._connection[1])
            except (LanternfallError, *BREAKS) as error:
                self.close_soon()
                self._check_hope(error)
                if isinstance(error, (SilenceError, UnknownTokenError, *BREAKS)):
                    self._url = self._transport.leave(self._url, error)
                else:
                    self._url = self._transport.nodes.after(self._url)
            await asyncio.sleep(PAUSE_S)

    async def _open(self) -> Response:
        self._deadline = self._deadline or time.monotonic() + self._timeout_s
        # A silent node must leave time for the next.
        share_s = (self._deadline - time.monotonic()) / min(2, len(self._transport.nodes.urls))
        method = "GET" if self._body is None else "POST"
        headers = {"Last-Event-ID": self._last_id} if self._has_served else {}
        async with asyncio.timeout(min(FIRST_ATTEMPT_S, share_s)):
            pool, resumes = self._transport.pool(self._url), self._path.startswith("/v1/regions/")
            path = f"{self._path}?items=changed&state=changed{'&after=start' if resumes else ''}"
            if (response := await pool.ask(method, path, headers, self._body)).status != 200:
                with response:
                    raise error_in(await answer_of(response), None)
            return response

    async def _read_from(self, response: Response) -> list[Event]:
        while self._ending is None:
            async with asyncio.timeout(SILENCE_S):
                part = await response.read_some()
            if not part:
                raise EOFError("the stream ended")
            self._transport.note_served(self._url)
            *blocks, self._rest = (self._rest + part).split(b"\n\n")
            events = [event for event in map(_parse, blocks) if event]
            for at, (kind, data) in enumerate(events):
                if kind == "error":
                    events, self._ending = (
                        events[:at],
                        LanternfallError(data["error"]["code"], data["error"]["message"]),
                    )
                    break
            if events:
                self._has_served, self._deadline, self._untrusted, self._strangers = True, None, set(), 0
                for kind, data in events:
                    if kind == "cursor":
                        self._last_id = data["cursor"]
                return events
        raise self._ending

    def _check_hope(self, error: Exception) -> None:
        """Raises unless another node may do better."""
        urls = self._transport.nodes.urls
        if isinstance(error, ssl.SSLCertVerificationError):
            self._untrusted.add(self._url)
            is_hopeless = self._untrusted.issuperset(urls)
        elif isinstance(error, UnknownTokenError):
            self._strangers += 1
            is_hopeless = self._transport.are_all_strangers(error, self._strangers)
        else:
            # A dead node's streams count towards the limit for a while, the one that is being resumed among them.
            passing = TRANSIENT | {"limit"} if self._has_served else TRANSIENT
            is_hopeless = isinstance(error, LanternfallError) and error.code not in passing
        if is_hopeless:
            raise error
        if self._deadline and time.monotonic() + PAUSE_S >= self._deadline:
            raise LanternfallError("timeout", f"no node serves the stream: {str(error) or 'timed out'}") from None
