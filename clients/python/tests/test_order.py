"""The order of overlapping calls to one object."""

import asyncio
import unittest
from collections.abc import Awaitable
from typing import Any, Self
from unittest.mock import patch

from lanternfall import AsyncClient
from lanternfall.connections import Pool, Response

from .cluster import running_cluster

TILL = "return { count = function(self) self.state.n += 1 return self.state.n end }"


class LateAnswer:
    """A head that comes before the request has reached anyone."""

    status = 200

    def __init__(self, response: Awaitable[Response]) -> None:
        self._responses = [response]

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        pass

    async def read_some(self) -> bytes:
        if not self._responses:
            return b""
        with await self._responses.pop() as response:
            return await response.read()


class Order(unittest.TestCase):
    def test_the_resend_of_another_objects_call_changes_no_order(self) -> None:
        self.check_order(has_early_head=False)

    def test_nor_does_it_while_the_first_node_has_yet_to_reach_the_owner(self) -> None:
        self.check_order(has_early_head=True)

    def check_order(self, *, has_early_head: bool) -> None:
        with running_cluster() as cluster:
            client = AsyncClient([node["http"] for node in cluster.nodes], cluster.token, timeout_s=60)
            counts = asyncio.run(self.count_around_a_resend(client, has_early_head))
        self.assertEqual(counts, [2, 3, 4], "a later call has passed")

    async def count_around_a_resend(self, client: AsyncClient, has_early_head: bool) -> list[int]:
        """A batch of two counts is slow on its way. A read of something else is resent, and then comes a third."""
        ask, has_left, may_arrive = Pool.ask, asyncio.Event(), asyncio.Event()
        breaks = [ConnectionResetError()]

        async def arrive(*request: Any) -> Response:
            await may_arrive.wait()
            return await ask(*request)

        async def meddle(pool: Pool, method: str, target: str, *rest: Any) -> Response | LateAnswer:
            if target.startswith("/v1/batch"):
                has_left.set()
                if has_early_head:
                    return LateAnswer(arrive(pool, method, target, *rest))
                return await arrive(pool, method, target, *rest)
            if target.startswith("/v1/scripts") and breaks:
                raise breaks.pop()
            return await ask(pool, method, target, *rest)

        async with client:
            await client.deploy("till", TILL)
            await client.create("a:till", script="till", state={"n": 0})
            await client.send("a:till", "count")
            with patch.object(Pool, "ask", meddle):
                counts = [asyncio.create_task(client.send("a:till", "count")) for _ in range(2)]
                await has_left.wait()
                await client.versions("till")
                counts.append(asyncio.create_task(client.send("a:till", "count")))
                await asyncio.wait(counts[-1:], timeout=0.5)
                may_arrive.set()
                return [reply.result for reply in await asyncio.gather(*counts)]
