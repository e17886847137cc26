"""Sends events from one process, for scripts/measure-http. Prints the right answers, the others, and the p99 in µs."""

import asyncio
import random
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import lanternfall

way, file, token, event = sys.argv[1:5]
doors, callers, seconds, rate = map(int, sys.argv[5:])
waits_s: list[float] = []
began = time.monotonic()
sent = 0


def turns() -> Iterator[tuple[int, float]]:
    """Each call's door, of which a few are far busier than the rest, and when it is due."""
    global sent
    while (due := began + sent / rate if rate else time.monotonic()) < began + seconds:
        sent += 1
        yield 1 + int(doors * random.random() ** 3), due


def note(reply: lanternfall.Reply, due: float) -> None:
    if reply.result == "welcome":
        waits_s.append(time.monotonic() - due)


async def by_tasks() -> None:
    async def call_on(world: lanternfall.AsyncClient) -> None:
        for at, due in turns():
            if (early_s := due - time.monotonic()) > 0:
                await asyncio.sleep(early_s)
            with suppress(lanternfall.LanternfallError):
                note(await world.send(f"hall{at}:door", event, avatar=f"av{random.randint(1, doors)}"), due)

    async with lanternfall.AsyncClient.from_cluster_file(file, token=token) as world:
        await asyncio.gather(*(call_on(world) for _ in range(callers)))


def by_threads() -> None:
    def call_on(world: lanternfall.Client) -> None:
        for at, due in turns():
            if (early_s := due - time.monotonic()) > 0:
                time.sleep(early_s)
            with suppress(lanternfall.LanternfallError):
                note(world.send(f"hall{at}:door", event, avatar=f"av{random.randint(1, doors)}"), due)

    with lanternfall.Client.from_cluster_file(file, token=token) as world, ThreadPoolExecutor(callers) as pool:
        list(pool.map(call_on, [world] * callers))


if way == "asyncio":
    asyncio.run(by_tasks())
else:
    by_threads()
print("RESULT", len(waits_s), sent - len(waits_s), round(sorted(waits_s)[len(waits_s) * 99 // 100] * 1e6))
