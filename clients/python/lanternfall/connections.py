"""HTTP/1.1 with one node, over connections that are kept. The standard library has no such client for asyncio."""

import asyncio
import re
import ssl
from collections import deque
from collections.abc import Mapping
from dataclasses import dataclass
from functools import cache
from typing import NamedTuple
from urllib.parse import quote, urlsplit

# Every node's certificate has this name, whatever the node's address.
NODE_NAME = "node.lanternfall"
# OpenSSL's codes for a certificate that lacks a host's name, or its address.
NAME_MISMATCHES = (62, 64)
# Shorter than the time after which nodes and the usual proxies close a connection.
IDLE_S = 30.0
READ_BYTES = 1 << 16


class NotSentError(OSError):
    """No connection was made, so no byte of the request has left."""


class Trust(NamedTuple):
    """Whose certificates count. The cluster's own authority vouches for a node at any address."""

    context: ssl.SSLContext | None
    is_clusters_own: bool = False


@dataclass
class World:
    """The world that a client belongs to: the one that it was told, or else the first that has served it."""

    id: str | None
    is_given: bool


class _Connection(NamedTuple):
    # A `StreamWriter` is not used, since a forked child would close its parent's connection when it freed that.
    reader: asyncio.StreamReader
    transport: asyncio.Transport


@cache
def _public_context() -> ssl.SSLContext:
    return ssl.create_default_context()


def check_base_url(url: str) -> str:
    if not re.fullmatch(r"(?i)https?://[^/?#@\s]+(/[^?#\s]*)?", url) or urlsplit(url).port == 0:
        raise ValueError("nodes must be one or more base URLs, such as http://127.0.0.1:7400")
    return url.rstrip("/")


class Response:
    """An answer whose head has come. Use it in a `with`, which drops the connection unless the body was read whole."""

    def __init__(self, pool: "Pool", connection: _Connection, head: bytes) -> None:
        first, *lines = head.decode("latin-1").lower().split("\r\n")
        headers = {name: value.strip() for name, _, value in (line.partition(":") for line in lines)}
        version, status, *_ = first.split(" ", 2)
        self.status, self.world = int(status), headers.get("lanternfall-world")
        self._pool, self._reader = pool, connection.reader
        self._connection: _Connection | None = connection
        self._is_chunked = "chunked" in headers.get("transfer-encoding", "")
        # With no length, the body ends with the connection.
        self._length = int(headers["content-length"]) if "content-length" in headers else None
        # A node hangs up on a body that it has refused unread, which would put the next change in doubt.
        self._is_reusable = (
            version == "http/1.1" and "close" not in headers.get("connection", "") and self.status != 401
        )

    def __enter__(self) -> "Response":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        if self._connection:
            self._connection.transport.abort()
            self._connection = None

    async def read_some(self) -> bytes:
        """The next part of the body, or nothing at its end."""
        if self._connection is None:
            return b""
        if self._is_chunked:
            size = int((await self._reader.readuntil(b"\r\n")).partition(b";")[0], 16)
            part = (await self._reader.readexactly(size + 2))[:-2]
        elif self._length is None:
            return await self._reader.read(READ_BYTES)
        else:
            part, self._length = await self._reader.readexactly(self._length), 0
        if not part and self._is_reusable and not self._connection.transport.get_write_buffer_size():
            self._pool.keep(self._connection)
            self._connection = None
        return part

    async def read(self) -> bytes:
        parts = []
        while part := await self.read_some():
            parts.append(part)
        return b"".join(parts)


class Pool:
    """The connections to one base URL, on one event loop."""

    def __init__(self, url: str, trust: Trust, headers: Mapping[str, str], world: World) -> None:
        self._url, self._trust, self._world = urlsplit(url), trust, world
        self._prefix = quote(self._url.path, safe="/%:@!$&'()*+,;=")
        self._headers = {"Host": self._url.netloc.encode("idna").decode(), **headers}
        self._server_name = self._url.hostname
        self._idle: deque[tuple[_Connection, asyncio.TimerHandle]] = deque()

    async def ask(self, method: str, target: str, headers: Mapping[str, str], body: bytes | None) -> Response:
        length = {} if method == "GET" else {"Content-Length": str(len(body or b""))}
        connection = self._take_idle() or await self._connect()
        world = {"Lanternfall-World": self._world.id} if self._world.id else {}
        all_headers = {**self._headers, **world, **headers, **length}
        lines = "".join(f"{name}: {value}\r\n" for name, value in all_headers.items())
        try:
            connection.transport.write(
                f"{method} {self._prefix}{target} HTTP/1.1\r\n{lines}\r\n".encode() + (body or b"")
            )
            while (response := Response(self, connection, await connection.reader.readuntil(b"\r\n\r\n"))).status < 200:
                pass
            if response.status == 200 and response.world:
                self._world.id = self._world.id or response.world
                if response.world != self._world.id:
                    raise ConnectionError("the node is of another world")
            return response
        except BaseException:
            connection.transport.abort()
            # Its others are as likely to be dead, and each would cost an attempt.
            self.close()
            raise

    def keep(self, connection: _Connection) -> None:
        self._idle.append((connection, asyncio.get_running_loop().call_later(IDLE_S, self._close_oldest)))

    def close(self) -> None:
        while self._idle:
            self._close_oldest()

    def _close_oldest(self) -> None:
        connection, timer = self._idle.popleft()
        timer.cancel()
        connection.transport.abort()

    def _take_idle(self) -> _Connection | None:
        while self._idle:
            connection, timer = self._idle.pop()
            timer.cancel()
            if not connection.reader.at_eof() and not connection.transport.is_closing():
                return connection
            connection.transport.abort()
        return None

    async def _connect(self) -> _Connection:
        is_secure, reader, name = self._url.scheme == "https", asyncio.StreamReader(READ_BYTES), self._server_name
        try:
            transport, _ = await asyncio.get_running_loop().create_connection(
                lambda: asyncio.StreamReaderProtocol(reader),
                str(self._url.hostname),
                self._url.port or (443 if is_secure else 80),
                ssl=(self._trust.context or _public_context()) if is_secure else None,
                server_hostname=name if is_secure else None,
            )
        except ssl.SSLCertVerificationError as error:
            if not self._trust.is_clusters_own or error.verify_code not in NAME_MISMATCHES or name == NODE_NAME:
                raise
            self._server_name = NODE_NAME
            return await self._connect()
        except OSError as error:
            raise NotSentError(str(error)) from error
        return _Connection(reader, transport)
