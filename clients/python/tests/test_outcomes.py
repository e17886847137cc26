"""What a caller is told when answers and connections are lost."""

import json
import threading
import unittest
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any
from unittest.mock import patch
from urllib.request import Request, urlopen

from lanternfall import Client, LanternfallError, Offer

from .cluster import answer_losing_proxy, running_cluster

COUNTER = "return { add = function(self) self.state.n += 1 end }"
STALL = "return { buy = function(_, event) world.trade({ with = event.avatar, take = { coins = 1 } }) end }"


class LostAnswers(unittest.TestCase):
    def test_a_change_that_applied_is_in_doubt_when_its_resend_meets_a_revoked_token(self) -> None:
        changes: dict[str, Callable[[Client], object]] = {
            "deploy": lambda it: it.deploy("counter", COUNTER, key="k1"),
            "redeploy": lambda it: it.deploy("counter", COUNTER + " -- second", key="k2"),
            "rollback": lambda it: it.rollback("counter", key="k3"),
            "create": lambda it: it.create("r:a", state={"n": 0}, key="k4"),
            "load": lambda it: it.load([{"id": "r:b"}], key="k5"),
            "set_script": lambda it: it.set_script("r:a", "counter", key="k6"),
            "send": lambda it: it.send("r:a", "add", key="k7"),
            "write": lambda it: it.write("r:a", add={"n": 1}, key="k8"),
            "purchase": lambda it: it.send("r:stall", "buy", avatar="ann", offer=Offer({"coins": 1}, {}), key="k9"),
            "transfer": lambda it: it.transfer("ann", "r:a", {"coins": 1}, key="k10"),
            "retry_failed": lambda it: it.retry_failed("r:a", key="k11"),
            "clear_failed": lambda it: it.clear_failed("r:a", key="k12"),
            "delete": lambda it: it.delete("r:b", key="k13"),
            "delete_script": lambda it: it.delete_script("counter", key="k14"),
        }
        with running_cluster() as cluster, Client.from_cluster_file(cluster.file, timeout_s=60) as operator:
            node = cluster.nodes[0]["http"]
            operator.deploy("stall", STALL)
            operator.create("r:stall", script="stall")
            operator.create("ann", items={"coins": 10})

            def revoke(token: str) -> None:
                url, headers = f"{node}/v1/tokens/{token.split('.')[-2]}", {"Authorization": f"Bearer {cluster.token}"}
                urlopen(Request(f"{url}?timeout_ms=30000", headers=headers, method="DELETE")).close()

            for name, change in changes.items():
                token = operator.make_token("operator", "ops")
                with answer_losing_proxy(node) as (proxy, _), Client([proxy, node], token, timeout_s=60) as client:
                    client._transport._preferred = 0
                    # The token ends in the pause between the two attempts.
                    with (
                        patch("lanternfall.transport.time.sleep", lambda _, token=token: revoke(token)),
                        self.assertRaisesRegex(LanternfallError, "^timeout: ", msg=name),
                    ):
                        change(client)
                    with self.assertRaisesRegex(LanternfallError, "^denied: ", msg=name):
                        client._transport._preferred = 1
                        change(client)
                # The holder's next token settles it.
                with Client([node], operator.make_token("operator", "ops"), timeout_s=60) as successor:
                    change(successor)
            counted = operator.get("r:a")
            self.assertEqual((counted.state, counted.items), ({"n": 2}, {"coins": 1}))
            self.assertEqual(operator.get("ann").items, {"coins": 8})


class OldConnections(unittest.TestCase):
    def test_one_dead_connection_does_not_leave_the_others_to_be_tried(self) -> None:
        together = threading.Barrier(16)

        class Node(BaseHTTPRequestHandler):
            """Hangs up after each answer without saying so, as a node that restarts does."""

            protocol_version = "HTTP/1.1"

            def do_GET(self) -> None:
                if "crowd" in self.path:
                    together.wait()
                body = json.dumps({"node": 1}).encode()
                self.send_response(200)
                self.send_header("Content-Length", str(len(body)))
                self.end_headers()
                self.wfile.write(body)
                self.close_connection = True

            def log_message(self, *_: Any) -> None:
                pass

        class Server(ThreadingHTTPServer):
            request_queue_size = 64

        with Server(("127.0.0.1", 0), Node) as server:
            threading.Thread(target=server.serve_forever, daemon=True).start()
            with (
                patch("lanternfall.transport.FIRST_ATTEMPT_S", 60),
                Client([f"http://127.0.0.1:{server.server_port}"], "token", timeout_s=60) as client,
            ):
                crowd = [threading.Thread(target=client.owner, args=("crowd",)) for _ in range(together.parties)]
                for thread in crowd:
                    thread.start()
                for thread in crowd:
                    thread.join()
                with patch("lanternfall.transport.time.sleep") as pause:
                    self.assertEqual(client.owner("lone"), 1)
                self.assertEqual(pause.call_count, 1)
            server.shutdown()
