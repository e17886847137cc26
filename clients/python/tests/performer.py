"""Makes the calls that it reads, one to a line, and prints each outcome. The clients' shared cases drive it."""

import asyncio
import inspect
import json
import sys
from collections.abc import AsyncIterator, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from lanternfall import AsyncClient, Client, FrameEvent, LanternfallError, Offer
from lanternfall.blocking import finish


def plain(record: object) -> dict[str, Any]:
    return {"kind": type(record).__name__.lower(), **vars(record)}


class Performer:
    """With a blocking client, nothing that it awaits suspends."""

    def __init__(self, client: Client | AsyncClient) -> None:
        self.client = client
        self.stream: Iterator[Any] | AsyncIterator[Any] = iter(())
        self.is_of_region = False

    async def answer(self, call: str, args: list[Any], options: dict[str, Any]) -> Any:
        if call == "together" and isinstance(self.client, AsyncClient):
            return await asyncio.gather(*(self.outcome(*one) for one in args))
        if call == "after":
            await asyncio.sleep(args[0] / 1000)
            return await self.answer(args[1], args[2], dict(*args[3:]))
        if call == "together":
            with ThreadPoolExecutor(len(args)) as pool:
                return list(pool.map(lambda one: finish(self.outcome(*one)), args))
        if call == "next":
            item = next(self.stream, None) if isinstance(self.stream, Iterator) else await anext(self.stream, None)
            return {"id": item[0], **plain(item[1])} if item and self.is_of_region else item
        if "offer" in options:
            options["offer"] = Offer(**options["offer"])
        if "events" in options:
            options["events"] = [FrameEvent(**event) for event in options["events"]]
        answer = getattr(self.client, call)(*args, **options)
        if isinstance(answer, Iterator | AsyncIterator):
            self.stream, self.is_of_region = answer, call == "watch_region"
            return None
        return await answer if inspect.isawaitable(answer) else answer

    async def outcome(self, call: str, args: list[Any] | None = None, options: dict[str, Any] | None = None) -> object:
        try:
            return {"answer": await self.answer(call, args or [], options or {})}
        except LanternfallError as error:
            return {"error": error}


def tell(outcome: object) -> None:
    print(json.dumps(outcome, default=plain), flush=True)


async def perform_with_asyncio(performer: Performer) -> None:
    while line := await asyncio.to_thread(sys.stdin.readline):
        tell(await performer.outcome(*json.loads(line)))


if __name__ == "__main__":
    way, file, token, timeout_ms = [*sys.argv[1:], "10000"][:4]
    kind = AsyncClient if way == "asyncio" else Client
    performer = Performer(kind.from_cluster_file(file, token=token, timeout_s=int(timeout_ms) / 1000))
    if way == "asyncio":
        asyncio.run(perform_with_asyncio(performer))
    else:
        for line in sys.stdin:
            tell(finish(performer.outcome(*json.loads(line))))
