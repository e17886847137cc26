"""Makes whole views out of those that carry only the items that changed."""

from collections.abc import AsyncIterable, AsyncIterator
from typing import Any


async def with_whole_items(events: AsyncIterable[tuple[str, Any]]) -> AsyncIterator[tuple[str, Any]]:
    known: dict[str, tuple[dict[str, int], dict[str, Any]]] = {}
    async for kind, data in events:
        if kind in ("spawn", "view") and "state" in data:
            items, properties = known[data["id"]] if "changed_items" in data else (data["items"], {})
            properties.update(data.get("properties", {}))
            for item, count in data.get("changed_items", {}).items():
                items[item] = count
                if count == 0:
                    del items[item]
                    properties.pop(item, None)
            known[data["id"]] = items, properties
            # The caller may change its copies.
            data.update(items=dict(items), properties=dict(properties))
        elif kind in ("view", "delete"):
            known.pop(data["id"], None)
        yield kind, data
