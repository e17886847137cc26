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

from .connections import check_base_url

# A client that is in use asks for the list this often, or less often if the list is long.
LEARN_S_MIN = 2.0
LEARN_S_PER_NODE = 0.05


class ClusterFile(NamedTuple):
    urls: list[str]
    token: str
    tls: ssl.SSLContext | None

    @classmethod
    def read(cls, path: str | os.PathLike[str]) -> Self:
        file = json.loads(Path(path).read_bytes())
        tls = ssl.create_default_context(cadata=file["ca"]) if file.get("ca") else None
        return cls([node["http"] for node in file["nodes"]], file.get("token", ""), tls)


class Nodes:
    def __init__(self, urls: Sequence[str]) -> None:
        self.urls = [check_base_url(url) for url in urls or [""]]
        self.preferred = random.choice(self.urls)
        self._learn_at = inf
        self._listed: set[str] = set()

    def move_on_from(self, url: str) -> str:
        """Many calls can fail at one node together, and must not skip the next."""
        if url not in self.urls:
            return self.preferred
        following = self.urls[(self.urls.index(url) + 1) % len(self.urls)]
        if self.preferred == url:
            self.preferred = following
        return following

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
