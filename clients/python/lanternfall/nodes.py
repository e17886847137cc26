"""Which nodes a client knows, and which of them it asks first."""

import json
import os
import random
import ssl
import time
from collections.abc import Mapping, Sequence
from math import inf
from pathlib import Path
from typing import Any, NamedTuple, Self

from .connections import World, check_base_url

# A client that is in use asks for the list this often, or less often if the list is long.
LEARN_S_MIN = 2.0
LEARN_S_PER_NODE = 0.05
# A node that was silent is passed over for this long.
SHUNNED_S = 30.0


class ClusterFile(NamedTuple):
    urls: list[str]
    token: str
    tls: ssl.SSLContext | None
    world: int | None

    @classmethod
    def read(cls, path: str | os.PathLike[str]) -> Self:
        file = json.loads(Path(path).read_bytes())
        tls = ssl.create_default_context(cadata=file["ca"]) if file.get("ca") else None
        return cls([node["http"] for node in file["nodes"]], file.get("token", ""), tls, file.get("world"))


class Nodes:
    def __init__(self, urls: Sequence[str], world: int | None) -> None:
        self.urls = [check_base_url(url) for url in urls or [""]]
        self.preferred = random.choice(self.urls)
        self.world = World(None if world is None else f"{world:d}", is_given=world is not None)
        self._learn_at = inf
        self._listed: set[str] = set()
        self._shunned_until: dict[str, float] = {}
        self._of_other_worlds: set[str] = set()

    def after(self, url: str) -> str:
        """The next node that has not lately been silent. If all have, each gets its turn."""
        if url not in self.urls:
            return self.preferred
        at, now = self.urls.index(url) + 1, time.monotonic()
        in_turn = self.urls[at:] + self.urls[:at]
        return next((it for it in in_turn if self._shunned_until.get(it, 0) <= now), in_turn[0])

    def move_on_from(self, url: str) -> str:
        """For a node that is silent, or of no use to any call. Many calls can say so, and must not skip the next."""
        self._shunned_until[url] = time.monotonic() + SHUNNED_S
        if self.preferred == url:
            self.preferred = self.after(url)
        return self.preferred

    def note_served(self, url: str) -> None:
        self._shunned_until.pop(url, None)
        self._of_other_worlds.discard(url)

    def note_other_world(self, url: str) -> bool:
        """Says whether another world has taken every address. A client that was told no world then goes on there."""
        self._of_other_worlds.add(url)
        if self.world.is_given or not self._of_other_worlds.issuperset(self.urls):
            return False
        self.world.id, self._of_other_worlds, self._shunned_until = None, set(), {}
        return True

    def start_learning(self) -> None:
        self._learn_at = 0.0

    def is_time_to_learn(self) -> bool:
        """Says so once in each period."""
        if time.monotonic() < self._learn_at:
            return False
        self._learn_at = time.monotonic() + max(LEARN_S_MIN, len(self.urls) * LEARN_S_PER_NODE)
        return True

    def learn(self, answer: Mapping[str, Any]) -> None:
        """Takes `/v1/nodes`. A client that knows none of those addresses is behind a proxy, and stays there."""
        listed = [check_base_url(node["http"]) for node in answer["nodes"]]
        if set(listed).isdisjoint(self.urls):
            self._learn_at = inf
            return
        gone, self._listed = self._listed.difference(listed), set(listed)
        self.urls = [url for url in dict.fromkeys(self.urls + listed) if url not in gone]
        if self.preferred in gone:
            self.preferred = random.choice(listed)
