"""A cluster with a stall and a buyer, and the programs that scripts/test-engines has built."""

import contextlib
import json
import os
import signal
import threading
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from lanternfall import Client
from tests.cluster import PROGRAM, REPOSITORY, Cluster, running_cluster

BUILT = Path(os.environ["ENGINES"])
LIBRARY_FOLDER = Path(PROGRAM).parent
WITH_LIBRARY = {**os.environ, "LD_LIBRARY_PATH": str(LIBRARY_FOLDER)}
RUNTIMES = {".NET": ["dotnet", str(BUILT / "net/Tests.dll")], "Mono": ["mono", str(BUILT / "Tests.exe")]}
HAS_CSHARP = "HAS_CSHARP" in os.environ
COINS = 10_000


@dataclass
class World:
    cluster: Cluster
    operator: Client
    stay: int

    def file_for(self, role: str, regions: list[str] | None = None) -> Path:
        """A cluster file with a new token."""
        token = self.operator.make_token(role, f"a-{role}", regions=regions)
        file = self.cluster.file.with_name(f"{role}-{len(list(self.cluster.file.parent.iterdir()))}.json")
        file.write_text(json.dumps({**json.loads(self.cluster.file.read_bytes()), "token": token}))
        return file

    def strike_owner(self, id: str, fault: signal.Signals, pause_s: float) -> None:
        """A node that is stopped goes on after the pause."""
        owner = self.operator.owner(id)
        self.cluster.kill(owner, fault)
        if fault == signal.SIGSTOP:
            threading.Timer(pause_s, self.cluster.kill, (owner, signal.SIGCONT)).start()


@contextlib.contextmanager
def running_world(*options: str) -> Iterator[World]:
    with running_cluster(*options) as cluster, Client.from_cluster_file(cluster.file) as operator:
        operator.deploy("stall", (REPOSITORY / "examples/stall.luau").read_text())
        operator.create("north-1:stall", script="stall", state={"price": 1, "sold": 0}, items={"apple": COINS})
        operator.create("cy", items={"coins": COINS})
        stay = operator.place("cy", "north-1")
        assert stay
        yield World(cluster, operator, stay.number)
