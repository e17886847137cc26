"""One deadline for a whole answer. A socket's own timeout is for each read, so an answer that trickles outlasts it."""

import io
import socket
from collections.abc import Callable
from http.client import HTTPResponse
from typing import Any, cast


def limit_next_step(sock: socket.socket, left_s: float) -> None:
    if left_s <= 0:
        raise TimeoutError("timed out")
    sock.settimeout(left_s)


class _TimedReader(io.RawIOBase):
    def __init__(self, reader: io.BufferedReader, sock: socket.socket, time_left: Callable[[], float]) -> None:
        self._reader, self._sock, self._time_left = reader, sock, time_left

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        limit_next_step(self._sock, self._time_left())
        return self._reader.readinto1(buffer)

    def close(self) -> None:
        self._reader.close()
        super().close()


def responses_within(time_left: Callable[[], float]) -> type[HTTPResponse]:
    """A connection's `response_class`. `time_left` gives the seconds that the next read may take."""

    def respond(sock: socket.socket, **options: Any) -> HTTPResponse:
        response = HTTPResponse(sock, **options)
        response.fp = io.BufferedReader(_TimedReader(response.fp, sock, time_left))
        return response

    return cast(type[HTTPResponse], respond)
