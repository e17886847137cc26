"""The order of overlapping calls to one object."""

import asyncio
import unittest
from typing import Any
from unittest.mock import patch

from lanternfall import AsyncClient
from lanternfall.connections import Pool, Response

from .cluster import running_cluster
from .known_bug import known_bug

TILL = "return { count = function(self) self.state.n += 1 return self.state.n end }"


class Order(unittest.TestCase):
    def test_the_resend_of_another_objects_call_changes_no_order(self) -> None:
        with running_cluster() as cluster:
            urls = [node["http"] for node in cluster.nodes]
            counts = asyncio.run(self.count_around_a_resend(AsyncClient(urls, cluster.token, timeout_s=60)))
        with known_bug(7401, "a later call has passed"):
            self.assertEqual(counts, [2, 3, 4], "a later call has passed")

    async def count_around_a_resend(self, client: AsyncClient) -> list[int]:
        """A batch of two counts is slow on its way. A read of something else is resent, and then comes a third."""
        ask, has_left, may_arrive = Pool.ask, asyncio.Event(), asyncio.Event()
        breaks = [ConnectionResetError()]

        async def meddle(pool: Pool, method: str, target: str, *rest: Any) -> Response:
            if target.startswith("/v1/batch"):
                has_left.set()
                await may_arrive.wait()
            elif target.startswith("/v1/scripts") and breaks:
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
