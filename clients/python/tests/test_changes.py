"""Whole views that are made from changes."""

import unittest
from collections.abc import AsyncIterator
from typing import Any

from lanternfall.changes import with_whole_views


class WholeViews(unittest.IsolatedAsyncioTestCase):
    async def test_a_reader_that_edits_an_items_properties_changes_no_later_view(self) -> None:
        async def events() -> AsyncIterator[tuple[str, Any]]:
            yield "view", {"id": "a", "state": {}, "items": {"sword": 1}, "properties": {"sword": {"edge": 3}}}
            yield "view", {"id": "a", "changed_fields": {}, "changed_items": {}}

        async for _, view in with_whole_views(events()):
            self.assertEqual(view["properties"]["sword"].pop("edge", None), 3)
