"""Lists of failures that are longer than one answer."""

import time
import unittest

from lanternfall import Client

from .cluster import running_cluster
from .insides import read

JAMMED = """return {
    post = function(self) for _ = 1, 300 do world.send(self.id, "_sort") end end,
    _sort = function(self) assert(self.state.mended) end,
}"""


class LongList(unittest.TestCase):
    def test_all_failures_are_shown_and_retried(self) -> None:
        cluster = self.enterContext(running_cluster())
        client = self.enterContext(Client.from_cluster_file(cluster.file, timeout_s=30))
        client.deploy("jammed", JAMMED)
        client.create("depot:chute", script="jammed")
        total, deadline = 10_200, time.monotonic() + 120
        for _ in range(total // 300):
            client.send("depot:chute", "post")
        while len((page := read(client, "/v1/objects/depot:chute/failed"))["failed"]) + page["earlier"] < total:
            self.assertLess(time.monotonic(), deadline, "the sends have not all failed")
            time.sleep(0.1)
        shown = len(client.failed("depot:chute"))
        self.assertEqual(shown, total)
        client.write("depot:chute", set={"mended": True})
        retried = client.retry_failed("depot:chute")
        self.assertEqual(retried, total)
