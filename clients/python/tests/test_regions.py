"""A region's stream goes on through another node when its own dies."""

import select
import socket
import unittest
from collections.abc import Iterator
from typing import Any
from unittest.mock import patch

from lanternfall import Client, Delete, LanternfallError, Missed, Object, Spawn, Synced, View
from lanternfall.blocking import iterate

from .cluster import running_cluster
from .insides import prefer


def kinds_until_synced(stream: Iterator[tuple[str, object]]) -> list[type]:
    kinds: list[type] = []
    while (kind := type(next(stream)[1])) is not Synced:
        kinds.append(kind)
    return [kind for kind in kinds if kind is not Missed]


class DyingNode(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(running_cluster("--nodes", "5"))
        self.operator = self.enterContext(Client.from_cluster_file(self.cluster.file, timeout_s=30))
        self.operator.create("hall:door", creator="mia")
        owner = self.operator.owner("hall:door")
        self.doomed = next(at for at, node in enumerate(self.cluster.nodes) if node["id"] not in (1, owner))

    def client_of_doomed_node(self, token: str, timeout_s: float) -> Client:
        client = self.enterContext(Client.from_cluster_file(self.cluster.file, token=token, timeout_s=timeout_s))
        prefer(client, self.doomed)
        return client

    def test_an_object_that_is_made_again_meanwhile_is_deleted_and_spawned(self) -> None:
        stream = self.client_of_doomed_node(self.cluster.token, 30).watch_region("hall")
        self.assertEqual(kinds_until_synced(stream), [Spawn])
        self.cluster.kill(self.cluster.nodes[self.doomed]["id"])
        self.operator.delete("hall:door")
        self.operator.create("hall:door", creator="noor")
        kinds = kinds_until_synced(stream)
        self.assertEqual(kinds, [Delete, Spawn])

    def test_a_stream_resumes_with_only_what_changed_and_its_views_share_nothing(self) -> None:
        rows = [{"at": at} for at in range(500)]
        for name in ("hall:lamp", "hall:rug", "hall:vase"):
            self.operator.create(name, state={"rows": rows, "dust": 1})
        stream = self.client_of_doomed_node(self.cluster.token, 30).watch_region("hall")

        def next_state() -> Any:
            update = next(stream)[1]
            assert isinstance(update, Spawn | View) and update.object
            return update.object.state

        next_state()
        next_state()["rows"].clear()
        kinds_until_synced(stream)
        self.operator.write("hall:lamp", set={"lit": True, "dust": None})
        self.assertEqual(next_state(), {"lit": True, "rows": rows})
        self.cluster.kill(self.cluster.nodes[self.doomed]["id"])
        self.operator.delete("hall:rug")
        self.operator.write("hall:door", set={"open": True})
        with patch.object(Object, "from_json", wraps=Object.from_json) as shown:
            self.assertEqual(kinds_until_synced(stream), [View, Delete])
        self.assertNotIn("hall:vase", [call.args[0]["id"] for call in shown.call_args_list])
        self.operator.write("hall:vase", set={"dust": 2})
        self.assertEqual(next_state(), {"dust": 2, "rows": rows})

    def test_a_child_that_is_forked_at_a_reconnection_reads_nothing_of_its_parents_connection(self) -> None:
        client = self.client_of_doomed_node(self.cluster.token, 30)
        events = iterate(client._calls._events("/v1/regions/hall/watch", None))
        next(events)
        self.cluster.kill(self.cluster.nodes[self.doomed]["id"])
        self.assertIn(("reconnected", None), events)
        with patch("os.getpid", return_value=0):
            self.assertEqual(next(events), ("reconnected", None))


class SilentNodes(unittest.TestCase):
    def test_a_watch_with_a_short_timeout_asks_more_than_one(self) -> None:
        nodes = [self.enterContext(socket.create_server(("127.0.0.1", 0))) for _ in range(2)]
        client = Client([f"http://127.0.0.1:{node.getsockname()[1]}" for node in nodes], "token", timeout_s=2)
        with self.assertRaisesRegex(LanternfallError, "no node serves"):
            next(client.watch_region("hall"))
        self.assertEqual(select.select(nodes, [], [], 0)[0], nodes)
