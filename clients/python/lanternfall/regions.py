"""Makes one stream of a region out of those of several connections, each of which first shows or names its objects."""

from collections.abc import AsyncIterable, AsyncIterator
from typing import Any

from .keys import region_of
from .values import Delete, Emit, LanternfallError, Missed, Object, Spawn, Synced, View

RegionUpdate = Spawn | View | Delete | Emit | Synced | Missed


async def updates(region: str, events: AsyncIterable[tuple[str, Any]]) -> AsyncIterator[tuple[str, RegionUpdate]]:
    versions: dict[str, int] = {}
    lives: dict[str, int] = {}
    # The objects that only an earlier connection has shown.
    unconfirmed: dict[str, int] = {}
    async for kind, data in events:
        if kind == "reconnected":
            yield region, Missed()
            for id, version in versions.items():
                if region_of(id) == region:
                    unconfirmed[id] = version
                else:
                    yield id, Delete()
            versions, lives = {}, {id: lives[id] for id in unconfirmed}
        elif kind in ("spawn", "view"):
            shown = Object.from_json(data)
            earlier, versions[shown.id] = unconfirmed.pop(shown.id, None), shown.version
            if earlier is not None and shown.version < earlier:
                raise LanternfallError("denied", f"{shown.id} has gone back in time, as after a restore; watch it anew")
            if kind == "spawn":
                old, new = lives.get(shown.id), data["life"]
                lives[shown.id] = new
                if earlier is not None and old != new:
                    earlier = None
                    yield shown.id, Delete()
            if kind == "spawn" and earlier is None:
                yield shown.id, Spawn(shown)
            elif earlier is None or shown.version > earlier:
                yield shown.id, View(shown.version, shown)
        elif kind == "unchanged":
            for id in data["ids"]:
                versions[id] = unconfirmed.pop(id)
        elif kind == "delete":
            del versions[data["id"]], lives[data["id"]]
            yield data["id"], Delete()
        elif kind == "emit":
            yield data["id"], Emit.from_json(data)
        elif kind == "synced":
            if data["region"] == region:
                for id in unconfirmed:
                    yield id, Delete()
                unconfirmed = {}
            yield data["region"], Synced()
        elif kind == "missed":
            yield data["region"], Missed()
