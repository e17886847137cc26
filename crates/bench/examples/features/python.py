"""The Python client as a way in: each line of input names a call and its arguments, and gets a line with the result."""

import json
import sys
from collections.abc import Callable, Iterator
from typing import Any

from lanternfall import Client, Emit, Missed, View

PAGE = 1_000

world = Client.from_cluster_file(sys.argv[1], timeout_s=30)
listing: Iterator[str] = iter(())
updates: Iterator[tuple[str, View | Emit | Missed]] = iter(())


def list_page(region: str, after: str) -> list[str]:
    global listing
    listing = listing if after else world.list_region(region)
    return [id for _, id in zip(range(PAGE), listing, strict=False)]


def follow(ids: list[str]) -> None:
    global updates
    updates = world.watch_all(ids)


CALLS: dict[str, Callable[..., Any]] = {
    "deploy": world.deploy,
    "load": lambda ids, shape: world.load({"id": id, **shape} for id in ids),
    "event": lambda id, name, args: world.send(id, name, args).result,
    "state": lambda id, bound: world.get(id, max_age_ms=bound, min_version=bound and 0).state,
    "write": lambda id, write: world.write(id, **write),
    "transfer": world.transfer,
    "transfers": lambda id, limit: len(world.transfers(id, limit=limit)),
    "list": list_page,
    "announce": world.announce,
    "follow": follow,
    "updates": lambda count: [type(next(updates)[1]).__name__.lower() for _ in range(count)],
}

for line in sys.stdin:
    name, arguments = json.loads(line)
    print(json.dumps(CALLS[name](*arguments)), flush=True)
