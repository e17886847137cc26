"""Makes whole views out of those that carry only the fields and items that changed."""

import marshal
from collections.abc import AsyncIterable, AsyncIterator
from typing import Any


class _Known:
    """An object's last view. The caller may change the views that it is given, so they share nothing with this."""

    def __init__(self) -> None:
        self._fields: dict[str, bytes] = {}
        self._items: dict[str, int] = {}
        self._properties: dict[str, bytes] = {}

    def complete_state(self, view: dict[str, Any]) -> None:
        is_whole = "state" in view
        fields = {name: marshal.dumps(value) for name, value in view["state" if is_whole else "changed_fields"].items()}
        if is_whole:
            self._fields = fields
            return
        self._fields.update(fields)
        for name in view.get("removed_fields", ()):
            del self._fields[name]
        view["state"] = {name: marshal.loads(value) for name, value in sorted(self._fields.items())}

    def complete_items(self, view: dict[str, Any]) -> None:
        if "items" in view:
            self._items, self._properties = view["items"], {}
        self._properties.update((item, marshal.dumps(it)) for item, it in view.get("properties", {}).items())
        for item, count in view.get("changed_items", {}).items():
            self._items[item] = count
            if count == 0:
                del self._items[item]
                self._properties.pop(item, None)
        properties = {item: marshal.loads(it) for item, it in self._properties.items()}
        view.update(items=dict(self._items), properties=properties)


async def with_whole_views(events: AsyncIterable[tuple[str, Any]]) -> AsyncIterator[tuple[str, Any]]:
    known: dict[str, _Known] = {}
    async for kind, data in events:
        if kind in ("spawn", "view") and "deleted" not in data:
            last = known[data["id"]] = known.get(data["id"]) or _Known()
            last.complete_state(data)
            last.complete_items(data)
        elif kind in ("view", "delete"):
            known.pop(data["id"], None)
        elif kind == "reconnected":
            known.clear()
        yield kind, data
