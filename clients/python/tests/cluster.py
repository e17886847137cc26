"""A cluster of real node processes, and a proxy that loses answers."""

import contextlib
import json
import os
import signal
import socket
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

REPOSITORY = Path(__file__).resolve().parents[3]
PROGRAM = os.environ.get("LANTERNFALL", str(REPOSITORY / "target/debug/lanternfall"))


@dataclass
class Cluster:
    file: Path
    token: str
    nodes: list[dict[str, Any]]

    def kill(self, node_id: int, how: signal.Signals = signal.SIGKILL) -> None:
        os.kill(next(node["pid"] for node in self.nodes if node["id"] == node_id), how)


@contextlib.contextmanager
def running_cluster(*options: str) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory() as folder:
        file = Path(folder, "cluster.json")
        up = subprocess.Popen([PROGRAM, "up", "--dir", folder, "--port", "0", *options], stdout=subprocess.DEVNULL)
        try:
            deadline = time.monotonic() + 60
            while not file.exists():
                assert up.poll() is None and time.monotonic() < deadline, "the cluster did not start"
                time.sleep(0.05)
            listed = json.loads(file.read_bytes())
            yield Cluster(file, listed["token"], listed["nodes"])
        finally:
            up.terminate()
            up.wait()


@contextlib.contextmanager
def answer_losing_proxy(node_url: str) -> Iterator[tuple[str, list[bytes]]]:
    """Passes each request on, waits for the node's answer and hangs up. Yields its URL and the answers it lost."""
    node = urlsplit(node_url)
    lost: list[bytes] = []

    def pass_on(caller: socket.socket, upstream: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := caller.recv(65536):
                upstream.sendall(data)

    def serve(listener: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while True:
                with listener.accept()[0] as caller, socket.create_connection((node.hostname, node.port)) as upstream:
                    threading.Thread(target=pass_on, args=(caller, upstream), daemon=True).start()
                    lost.append(upstream.recv(65536))
                    caller.shutdown(socket.SHUT_RDWR)

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=serve, args=(listener,), daemon=True).start()
        yield f"http://127.0.0.1:{listener.getsockname()[1]}", lost
