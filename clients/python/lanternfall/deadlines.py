"""One deadline for a whole answer. A socket's own timeout is for each read, so an answer that trickles outlasts it."""

import io
import socket
import time
from collections.abc import Callable
from http.client import HTTPResponse
from typing import Any, cast


class _TimedReader(io.RawIOBase):
    def __init__(self, reader: io.BufferedReader, set_timeout: Callable[[float], None], deadline: float) -> None:
        self._reader, self._set_timeout, self._deadline = reader, set_timeout, deadline

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        left_s = self._deadline - time.monotonic()
        if left_s <= 0:
            raise TimeoutError("timed out")
        self._set_timeout(left_s)
        return self._reader.readinto1(buffer)

    def close(self) -> None:
        self._reader.close()
        super().close()


def responses_until(deadline: float) -> type[HTTPResponse]:
    """A connection's `response_class`. The deadline is a time of `time.monotonic`."""

    def respond(sock: socket.socket, **options: Any) -> HTTPResponse:
        response = HTTPResponse(sock, **options)
        response.fp = io.BufferedReader(_TimedReader(response.fp, sock.settimeout, deadline))
        return response

    return cast(type[HTTPResponse], respond)
