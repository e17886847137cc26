"""Sends one request until some node answers it.

Every node answers for every object, and a change that carries an `Idempotency-Key` applies once however often it is
sent. So any attempt without a verdict can simply be made again, on the next node.
"""

import base64
import hashlib
import itertools
import json
import os
import random
import re
import ssl
import threading
import time
from collections import OrderedDict
from collections.abc import Iterator, Mapping, Sequence
from http.client import HTTPConnection, HTTPException, HTTPResponse, HTTPSConnection
from typing import Any
from urllib.parse import urlencode, urlsplit

from .deadlines import limit_next_step, responses_within
from .values import LanternfallError

# A node that is silent for this long has probably stopped. Later attempts wait longer, for slow handlers.
FIRST_ATTEMPT_S = 2.0
PAUSE_S_MIN = 0.02
PAUSE_S_MAX = 0.5
# How much longer than the node's own deadline the socket waits, so that the node's error arrives.
SOCKET_GRACE_S = 0.25
# Nodes send a comment each second on a quiet stream.
STREAM_SILENCE_S = 3.0
# A read's `stale` may never pass, so resends end once it has come back quickly this often, and once for each node.
STALE_READS_MAX = 3
# A node takes a longer key by its digest, in the same form.
KEY_BYTES = 256
IN_DOUBT = "no answer came in time; the request may have applied, or may yet, once"
TRANSIENT = frozenset({"overloaded", "refused", "stale", "timeout"})
# How many keys of attempts with no answer are remembered. The oldest is forgotten first.
DOUBTS_MAX = 100_000
# A token that no node has taken for this long is tested before the next change.
TOKEN_TRUST_S = 10.0


class FinalError(LanternfallError):
    """The node has called it the outcome of every try of its request. Any other error speaks only for its own."""


class UnsentError(LanternfallError):
    """The request has not left, so this try has left no copy anywhere."""


def error_of(answer: Mapping[str, Any], key: str | None) -> LanternfallError:
    error, kind = answer["error"], FinalError if answer.get("final") else LanternfallError
    return kind(error["code"], error["message"], key, "had_effect" in error)


def _read_error(response: HTTPResponse, key: str | None = None) -> LanternfallError:
    body = response.read()
    try:
        return error_of(json.loads(body), key)
    except (ValueError, KeyError, TypeError, AttributeError):
        # A proxy's answer says nothing about what the node did.
        return LanternfallError("timeout", f"HTTP {response.status} from something that is not a node", key)


def _key_header(key: str) -> str:
    """The key's UTF-8, as `http.client` wants it. One that a header would not keep whole goes by its digest."""
    raw = key.encode(errors="surrogatepass")
    if len(raw) > KEY_BYTES or re.search(rb"[\x00-\x08\x0a-\x1f\x7f]|^[ \t]|[ \t]$", raw):
        raw = b"sha256:" + base64.urlsafe_b64encode(hashlib.sha256(raw).digest()).rstrip(b"=")
    return raw.decode("latin-1")


class _Connections:
    """One process's idle connections. A forked child that used its parent's would read answers meant for others."""

    def __init__(self) -> None:
        self.process = os.getpid()
        self.lock = threading.Lock()
        self.idle: dict[int, list[HTTPConnection]] = {}

    def close(self) -> None:
        for connection in itertools.chain.from_iterable(self.idle.values()):
            connection.close()
        self.idle = {}


class _StreamPatience:
    """How long one of a stream's connections may be silent. The client gives up at `deadline` unless it serves."""

    def __init__(self, deadline: float, has_others: bool) -> None:
        left_s = deadline - time.monotonic()
        # A silent node must leave time for the next.
        self._opens_by = time.monotonic() + min(FIRST_ATTEMPT_S, left_s / 2 if has_others else left_s)
        self.is_open = self.has_served = False

    def time_left(self) -> float:
        return STREAM_SILENCE_S if self.is_open else self._opens_by - time.monotonic()


class Transport:
    def __init__(self, nodes: Sequence[str], token: str, tls: ssl.SSLContext | None) -> None:
        self._nodes = [urlsplit(node.rstrip("/")) for node in nodes]
        if not nodes or not all(re.fullmatch(r"(?i)https?://[^/?#@\s]+(/[^?#\s]*)?", node) for node in nodes):
            raise ValueError("nodes must be one or more base URLs, such as http://127.0.0.1:7400")
        self._headers = {"Authorization": f"Bearer {token}"}
        self._tls = tls
        self._preferred = random.randrange(len(self._nodes))
        self._connections = _Connections()
        self._doubts: OrderedDict[str, None] = OrderedDict()
        self._token_trusted_until = 0.0

    @property
    def _own(self) -> _Connections:
        if self._connections.process != os.getpid():
            inherited, self._connections = self._connections, _Connections()
            inherited.close()
        return self._connections

    def close(self) -> None:
        own = self._own
        with own.lock:
            own.close()

    def doubt(self, key: str) -> None:
        """Notes that a change under this key may have applied, or may yet.

        No answer ends that, since the key may also be that of a change to another object.
        """
        with self._own.lock:
            self._doubts[key] = None
            self._doubts.move_to_end(key)
            if len(self._doubts) > DOUBTS_MAX:
                self._doubts.popitem(last=False)

    def judge(self, error: LanternfallError) -> LanternfallError:
        """What to tell the caller of one attempt's error.

        A refusal promises that nothing was done, which an earlier attempt or a balancer's copy may make untrue.
        """
        if isinstance(error, FinalError) or error.key is None:
            return error
        if not isinstance(error, UnsentError):
            self.doubt(error.key)
        if error.key not in self._doubts:
            return error
        told = LanternfallError("timeout", f"{IN_DOUBT} (the last try got {error})", error.key)
        told.__cause__ = error
        return told

    def check_token(self, key: str | None, timeout_s: float) -> None:
        """A change that meets a refused token is in doubt. So a read goes first, which can get a plain `denied`."""
        if time.monotonic() < self._token_trusted_until:
            return
        try:
            self.request("GET", "/v1/whoami", {}, None, None, min(FIRST_ATTEMPT_S, timeout_s / 4), is_fleeting=True)
        except LanternfallError as error:
            if error.code == "denied":
                raise self.judge(UnsentError(error.code, error.message, key)) from None

    def request(
        self,
        method: str,
        path: str,
        query: Mapping[str, Any],
        body: bytes | None,
        key: str | None,
        timeout_s: float,
        *,
        is_fleeting: bool = False,
        headers: Mapping[str, str] | None = None,
    ) -> Any:
        """One that `is_fleeting` would be out of date by a second attempt, and gets none."""
        deadline = time.monotonic() + timeout_s
        attempt_s, pause_s = FIRST_ATTEMPT_S, PAUSE_S_MIN
        stale_reads = 0
        if key is not None:
            self.check_token(key, timeout_s)
        while True:
            node = self._preferred
            wait_s = max(0.001, min(attempt_s, deadline - time.monotonic(), 60))
            target = f"{path}?{urlencode({**query, 'timeout_ms': round(wait_s * 1000)})}"
            sent_at = time.monotonic()
            try:
                answer = self._attempt(node, method, target, body, key, wait_s + SOCKET_GRACE_S, headers or {})
                self._token_trusted_until = time.monotonic() + TOKEN_TRUST_S
                return answer
            except FinalError:
                raise
            except LanternfallError as error:
                failure = error
                if error.code == "denied":
                    self._token_trusted_until = 0.0
            except ssl.SSLCertVerificationError as error:
                if key in self._doubts:
                    raise LanternfallError("timeout", IN_DOUBT, key) from error
                raise
            except ConnectionRefusedError:
                failure = UnsentError("refused", f"nothing listens at {self._nodes[node].geturl()}", key)
            except (OSError, HTTPException, json.JSONDecodeError) as error:
                failure = LanternfallError("timeout", f"no answer from {self._nodes[node].geturl()}: {error}", key)
            if failure.code == "timeout":
                attempt_s *= 1.5
            told = self.judge(failure)
            stale_reads += failure.code == "stale" and key is None and time.monotonic() - sent_at < wait_s / 2
            self._preferred = (node + 1) % len(self._nodes)
            is_hopeless = failure.code not in TRANSIENT or stale_reads == max(STALE_READS_MAX, len(self._nodes))
            if time.monotonic() + pause_s >= deadline or is_hopeless or is_fleeting:
                raise told
            time.sleep(pause_s * random.uniform(0.5, 1))
            pause_s = min(pause_s * 2, PAUSE_S_MAX)

    def events(self, path: str, body: bytes | None, timeout_s: float) -> Iterator[tuple[str, Any]]:
        """Server-sent events without end, from whichever node has them. Gives up after `timeout_s` with no node.

        Each connection after the first begins with an event named `reconnected`.
        """
        deadline, headers = time.monotonic() + timeout_s, self._headers
        for node in itertools.count(self._preferred):
            patience = _StreamPatience(deadline, len(self._nodes) > 1)
            connection = self._connect(node % len(self._nodes), max(0.001, patience.time_left()))
            connection.response_class = responses_within(patience.time_left)
            problem, process = "the stream ended", os.getpid()
            try:
                connection.request(
                    "GET" if body is None else "POST", self._nodes[node % len(self._nodes)].path + path, body, headers
                )
                response = connection.getresponse()
                if response.status != 200:
                    raise _read_error(response)
                patience.is_open = True
                if headers is not self._headers:
                    yield "reconnected", None
                # A child that was forked meanwhile must leave this connection to its parent.
                for event in _parse_events(response) if os.getpid() == process else ():
                    # With this, the next node says what may have been missed.
                    patience.has_served, headers = True, {**self._headers, "Last-Event-ID": "1"}
                    yield event
                    if os.getpid() != process:
                        break
            except ssl.SSLCertVerificationError:
                raise
            except (LanternfallError, OSError, HTTPException) as error:
                # A dead node's streams count towards the limit for a while, the one that is being resumed among them.
                passing = TRANSIENT if headers is self._headers else TRANSIENT | {"limit"}
                if isinstance(error, LanternfallError) and error.code not in passing:
                    raise
                problem = str(error)
            finally:
                connection.close()
            if patience.has_served:
                deadline = time.monotonic() + timeout_s
            elif time.monotonic() + PAUSE_S_MIN * 5 >= deadline:
                raise LanternfallError("timeout", f"no node serves the stream: {problem}")
            time.sleep(PAUSE_S_MIN * 5)

    def _connect(self, node: int, timeout_s: float) -> HTTPConnection:
        url = self._nodes[node]
        if url.scheme == "https":
            return HTTPSConnection(url.netloc, timeout=timeout_s, context=self._tls)
        return HTTPConnection(url.netloc, timeout=timeout_s)

    def _attempt(
        self,
        node: int,
        method: str,
        target: str,
        body: bytes | None,
        key: str | None,
        timeout_s: float,
        headers: Mapping[str, str],
    ) -> Any:
        headers = {**self._headers, **headers} | ({} if key is None else {"Idempotency-Key": _key_header(key)})
        own, deadline = self._own, time.monotonic() + timeout_s
        with own.lock:
            idle = own.idle.get(node)
            connection = idle.pop() if idle else self._connect(node, timeout_s)
        try:
            connection.timeout = timeout_s
            connection.response_class = responses_within(lambda: deadline - time.monotonic())
            if not connection.sock:
                connection.connect()
            limit_next_step(connection.sock, deadline - time.monotonic())
            connection.request(method, self._nodes[node].path + target, body, headers)
            response = connection.getresponse()
            error = None if response.status < 300 else _read_error(response, key)
            answer = response.read()
        except BaseException:
            connection.close()
            # Its others are as likely to be dead, and each would cost an attempt.
            with own.lock:
                others = own.idle.pop(node, [])
            for other in others:
                other.close()
            raise
        if error and response.status == 401:
            # The node hangs up on a body that it has not read, which would put the next change in doubt.
            connection.close()
            raise error
        with own.lock:
            own.idle.setdefault(node, []).append(connection)
        if error:
            raise error
        return json.loads(answer)


def _parse_events(response: HTTPResponse) -> Iterator[tuple[str, Any]]:
    kind, data = "", b""
    for line in response:
        name, _, value = line.rstrip(b"\r\n").partition(b":")
        if name == b"event":
            kind = value.decode().strip()
        elif name == b"data":
            data += value
        elif data and not line.strip():
            yield kind, json.loads(data)
            kind, data = "", b""
