"""Brings a cluster of the second load to rest, and reads what it holds."""

import asyncio
import contextlib
import json

from .cluster import now

GAUGES = ["suspended_handlers", "locks", "open_trades", "queued_messages", "waiting_deliveries", "failed_deliveries"]


async def metrics(cluster, node):
    with contextlib.suppress(OSError, EOFError, asyncio.TimeoutError):

        async def read():
            reader, writer, _, headers = await node.open("GET", "/metrics", cluster.token)
            with contextlib.closing(writer):
                return (await reader.readexactly(int(headers["content-length"]))).decode()

        lines = (
            line.split() for line in (await asyncio.wait_for(read(), 1)).splitlines() if line.startswith("lanternfall_")
        )
        return {it[0].removeprefix("lanternfall_").removesuffix("_total"): float(it[-1]) for it in lines}
    return {}


async def operators_objects(cluster):
    """Only a backup names them all."""
    if not await cluster.run("backup", path := cluster.folder + "/at-rest.jsonl"):
        raise RuntimeError("a cluster at rest could not be backed up")
    with open(path) as file:
        objects = [json.loads(line)["object"] for line in file if line.startswith('{"object":')]
    return [it["id"] for it in objects if it["contents"]["creator"] == "operator" and ":" in it["id"]]


async def come_to_rest(cluster, world):
    """Waits for all work to end, runs again what has failed for good, and reads everything."""

    async def left(names, patience=80):  # A retry may be a minute away.
        deadline = now() + patience
        while True:
            await asyncio.sleep(0.5)
            figures = await asyncio.gather(*(metrics(cluster, node) for node in cluster.nodes))
            gauges = {name: sum(it.get(name, 1e6) for it in figures) for name in names}
            if not any(gauges.values()) or now() > deadline:
                return gauges

    async def take_half_done(id):
        """The events and calls on its list, which are cleared, since they cannot be retried."""
        path, taken = f"/v1/objects/{id}/failed", []
        while page := [it for it in (await cluster.must("GET", path))["failed"] if it["kind"] in ("event", "call")]:
            taken += page
            for it in page:
                await cluster.must("DELETE", f"{path}/{it['number']}")
        return taken

    offices, rest = [id for id, it in world.items() if it.get("script") == "office"], {"listed": {}, "background": []}
    await asyncio.sleep(1)
    await left(GAUGES[:-1])
    rest["half_done"] = dict(zip(world, await asyncio.gather(*map(take_half_done, world))))
    for id in offices:
        rest["listed"][id] = (await cluster.must("GET", f"/v1/objects/{id}/failed"))["failed"]
        await cluster.must("PATCH", f"/v1/objects/{id}", {"set": {"mended": True}})
        await cluster.must("POST", f"/v1/objects/{id}/failed/retry")
    await left(GAUGES[:-1])
    if (await left(GAUGES, 1))["failed_deliveries"]:  # The background load's handlers can end half-way too.
        ids = await operators_objects(cluster)
        for at in range(0, len(ids), 100):
            rest["background"] += filter(None, await asyncio.gather(*map(take_half_done, ids[at : at + 100])))
    rest["left"] = await left(GAUGES, 1)
    rest["strays"] = {
        id: failed for id in world if (failed := (await cluster.must("GET", f"/v1/objects/{id}/failed"))["failed"])
    }
    await asyncio.sleep(1)
    return rest | {"objects": await cluster.everything(list(world))}
