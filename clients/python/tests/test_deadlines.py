"""Calls keep to their time, and frames to their order."""

import asyncio
import contextlib
import json
import socket
import threading
import time
import unittest
from collections.abc import Iterator
from unittest.mock import patch

from lanternfall import Client, FrameEvent, LanternfallError
from lanternfall.connections import NotSentError
from lanternfall.errors import UnsentError
from lanternfall.links import Answer, Request

from .insides import ok, refusal, transport_of, trust_token
from .known_bug import known_bug


class Frames(unittest.TestCase):
    def test_the_events_share_one_deadline(self) -> None:
        client = Client(["http://127.0.0.1:1"], "token", timeout_s=0.3)
        events = [FrameEvent("r:pad", f"key{at}", key=f"k{at}") for at in range(5)]
        with patch.object(transport_of(client), "_attempt", side_effect=TimeoutError) as attempt:
            results = client.frame("r", 1, {}, events).results
        self.assertEqual(
            [(it.code, it.key) for it in results if isinstance(it, LanternfallError)],
            [("timeout", it.key) for it in events],
        )
        self.assertFalse([call for call in attempt.call_args_list if "key1" in call.args[1].path])

    def test_an_event_that_was_turned_away_is_not_resent_behind_its_avatars_next(self) -> None:
        client, done = Client(["http://127.0.0.1:1"], "token"), {"result": None, "version": 1}
        events = [FrameEvent("r:pad", "press", avatar=who, key=f"k{at}") for at, who in enumerate(["ann", "bo", "ann"])]
        asked: list[str] = []

        async def answer(_url: str, request: Request, _wait_s: float) -> Answer:
            if request.path.endswith("/keys"):
                asked.extend(json.loads(request.body or b"")["keys"])
            if request.key in asked:
                return refusal("refused", final=True)
            return ok({"results": [refusal("overloaded").body] * 2 + [done], "key": "lf1-1-1", **done})

        with patch.object(transport_of(client), "_attempt", answer):
            results = client.frame("r", 1, {}, events).results
        self.assertEqual([getattr(it, "code", None) for it in results], ["refused", None, None])
        self.assertEqual(asked, ["k0", "k2"])

    def test_lines_are_resent_side_by_side_and_an_open_event_stops_only_its_own(self) -> None:
        client, together = Client(["http://127.0.0.1:1"], "token", timeout_s=60), asyncio.Barrier(4)
        places = [("r:a", "ann"), ("r:a", "bo"), ("r:a", None), ("r:b", None), ("r:b", "ann"), ("r:b", "bo")]
        events = [FrameEvent(id, "go", avatar=who, key=str(at)) for at, (id, who) in enumerate(places)]

        async def answer(request: Request, _timeout_s: float) -> object:
            key = request.key
            if key in ("0", "1", "2", "3"):
                await asyncio.wait_for(together.wait(), 30)
            if key in (None, "0"):
                raise UnsentError("refused", "no")
            return {"result": None, "version": 1}

        with patch.object(transport_of(client), "request", answer):
            results = client.frame("r", 1, {}, events).results
        self.assertEqual([getattr(it, "code", None) for it in results], ["refused", None, None, None, "refused", None])


class Order(unittest.TestCase):
    def test_a_call_may_keep_its_place_at_the_owner_for_as_long_as_its_caller_waits(self) -> None:
        client = Client(["http://127.0.0.1:1"], "token", timeout_s=60)
        with patch.object(transport_of(client), "_attempt", side_effect=[ok({"version": 2})]) as attempt:
            trust_token(client).send("r:sign", "paint", avatar="ada", key="k")
        _, _, wait_s = attempt.call_args.args
        with known_bug(11436, "the owner turns it away early"):
            self.assertGreater(wait_s, 5, "the owner turns it away early")


class Loads(unittest.TestCase):
    def test_a_load_that_has_made_objects_is_not_called_refused(self) -> None:
        client, refused = Client(["http://127.0.0.1:1"], "token", timeout_s=0.001), NotSentError()
        with patch.object(transport_of(client), "_attempt", side_effect=[refused, ok({}), refused, refused]):
            for code in "refused", "timeout", "timeout":
                with self.assertRaisesRegex(LanternfallError, f"^{code}: "):
                    trust_token(client).load(({"id": f"r:o{at}"} for at in range(5001)), key="k")


@contextlib.contextmanager
def node(*answers: list[str]) -> Iterator[str]:
    """Gives each connection the next answer, in pieces a tenth of a second apart."""

    def serve() -> None:
        for pieces in answers:
            with contextlib.suppress(OSError), listener.accept()[0] as connection:
                connection.recv(10_000)
                for piece in pieces:
                    connection.sendall(piece.encode())
                    time.sleep(0.1)

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=serve, daemon=True).start()
        yield f"http://127.0.0.1:{listener.getsockname()[1]}"


class Lines(unittest.TestCase):
    def test_an_answer_that_trickles_ends_at_the_deadline(self) -> None:
        with (
            node(["HTTP/1.0 200 OK\r\n\r\n", *" " * 30, '{"node": 1}']) as url,
            self.assertRaisesRegex(LanternfallError, "^timeout: "),
        ):
            Client([url], "token", timeout_s=1).owner("r:a")

    def test_a_stream_that_resumes_outlasts_a_limit(self) -> None:
        synced = ['HTTP/1.0 200 OK\r\n\r\nevent: synced\ndata: {"region": "r"}\n\n']
        with node(synced, ["HTTP/1.0 422 No\r\n\r\n" + json.dumps(refusal("limit").body)], synced) as url:
            stream = Client([url], "token", timeout_s=60).watch_region("r")
            self.assertEqual([type(next(stream)[1]).__name__ for _ in range(3)], ["Synced", "Missed", "Synced"])
