"""What a caller does to a call that is under way."""

import asyncio
import json
import unittest
from typing import Any
from unittest.mock import patch

from lanternfall import AsyncClient, FrameEvent, LanternfallError, Offer
from lanternfall.connections import NotSentError
from lanternfall.links import Answer, Request

from .insides import ok

BRIEF_KEY = ok({"key": f"lf1-4d-{5:032x}"})


class Callers(unittest.IsolatedAsyncioTestCase):
    async def test_a_change_that_is_under_way_or_was_cancelled_leaves_its_key_in_doubt(self) -> None:
        """Bug 11401."""
        client, has_left = AsyncClient(["http://127.0.0.1:1"], "token", timeout_s=0.001), asyncio.Event()

        async def attempt(_: object, request: Request, _wait_s: float) -> Answer:
            if request.method == "GET":
                return BRIEF_KEY
            if has_left.is_set():
                raise NotSentError
            has_left.set()
            return await asyncio.Future()

        async def code_of_resend(key: str) -> str:
            with self.assertRaises(LanternfallError) as caught:
                await client.send("r:a", "pay", key=key)
            return caught.exception.code

        calls: dict[str, Any] = {
            "alone": lambda key: client.send("r:a", "pay", key=key),
            "framed": lambda key: client.frame("r", 1, {}, [FrameEvent("r:a", "pay", key=key)]),
        }
        with patch.object(client._transport, "_attempt", attempt):
            for key, call in calls.items():
                for is_cancelled in False, True:
                    has_left.clear()
                    first = asyncio.create_task(call(f"{key}-{is_cancelled}"))
                    await has_left.wait()
                    if is_cancelled:
                        first.cancel()
                        await asyncio.wait([first])
                    self.assertEqual(await code_of_resend(f"{key}-{is_cancelled}"), "timeout")
                    first.cancel()
            self.assertEqual(await code_of_resend("never sent"), "refused")

    async def test_a_frames_event_is_resent_as_it_was_first_given(self) -> None:
        """Bug 11402."""
        client, args, give = AsyncClient(["http://127.0.0.1:1"], "token", timeout_s=60), {"n": 1}, {"coins": 1}

        async def attempt(_: object, request: Request, _wait_s: float) -> Answer:
            if request.path.endswith("/frames"):
                args["n"] = give["coins"] = 2
                raise ConnectionResetError
            return ok({"result": json.loads(request.body), "version": 1}) if request.body else BRIEF_KEY

        with patch.object(client._transport, "_attempt", attempt):
            sent = await client.frame("r", 1, {}, [FrameEvent("r:a", "pay", args, offer=Offer(give))])
        resent = {"args": {"n": 1}, "offer": {"give": {"coins": 1}, "want": {}}}
        self.assertEqual(vars(sent.results[0])["result"], resent)
