"""The blocking client shares one event loop between threads, and its callers must not notice."""

import inspect
import signal
import subprocess
import sys
import threading
import unittest
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any, ClassVar
from unittest.mock import patch

from lanternfall import AsyncClient, Client
from lanternfall.connections import Pool

from .cluster import REPOSITORY, Cluster, running_cluster

TILL = """return {
    count = function(self) self.state.n += 1 return self.state.n end,
    doze = function() world.sleep(50000) end,
}"""


class Threads(unittest.TestCase):
    cluster: ClassVar[Cluster]
    client: ClassVar[Client]

    @classmethod
    def setUpClass(cls) -> None:
        cls.cluster = cls.enterClassContext(running_cluster())
        cls.client = cls.enterClassContext(Client.from_cluster_file(cls.cluster.file, timeout_s=60))
        cls.client.deploy("till", TILL)

    def test_both_clients_have_the_same_methods(self) -> None:
        def methods_of(kind: type) -> dict[str, list[str]]:
            public = (name for name in vars(kind) if name[0] != "_")
            return {name: list(inspect.signature(getattr(kind, name)).parameters) for name in public}

        self.assertEqual(methods_of(Client), methods_of(AsyncClient))

    def test_threads_share_requests_and_each_gets_its_own_answer(self) -> None:
        self.client.create("a:till", script="till", state={"n": 0})
        with patch.object(Pool, "ask", autospec=True, side_effect=Pool.ask) as ask, ThreadPoolExecutor(64) as pool:
            counts = list(pool.map(lambda _: self.client.send("a:till", "count").result, range(2_000)))
        self.assertEqual(sorted(counts), list(range(1, 2_001)))
        self.assertLess(ask.call_count, 1_000)

    def test_a_loads_iterator_runs_in_its_callers_thread_and_may_use_the_client(self) -> None:
        self.client.create("b:model", state={"size": 3})

        def copies(caller: threading.Thread) -> Iterator[dict[str, Any]]:
            for number in range(3):
                self.assertIs(threading.current_thread(), caller)
                yield {"id": f"b:copy{number}", "state": self.client.get("b:model").state}

        self.assertEqual(self.client.load(copies(threading.current_thread())), 3)

    def test_an_interrupt_ends_a_call_and_leaves_the_client_whole(self) -> None:
        self.client.create("c:till", script="till", state={"n": 0})
        self.addCleanup(signal.signal, signal.SIGALRM, signal.signal(signal.SIGALRM, signal.default_int_handler))
        with self.assertRaises(KeyboardInterrupt):
            signal.setitimer(signal.ITIMER_REAL, 0.2)
            self.client.send("c:till", "doze")
        self.assertEqual(self.client.send("c:till", "count").result, 1)

    def test_a_thread_can_call_by_a_hosts_name_after_the_main_one_has_ended(self) -> None:
        url = self.cluster.nodes[0]["http"].replace("127.0.0.1", "localhost")
        program = f"""
import threading, lanternfall
def work():
    threading.main_thread().join()
    print(lanternfall.Client([{url!r}], {self.cluster.token!r}, timeout_s=60).create("d:late") > 0)
threading.Thread(target=work).start()
"""
        run = subprocess.run([sys.executable, "-c", program], cwd=REPOSITORY / "clients/python", capture_output=True)
        self.assertEqual((run.stdout, run.stderr), (b"True\n", b""))
