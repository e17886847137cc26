"""Idempotency keys.

A cluster remembers an ordinary key for 24 hours, which no steady stream of changes can afford. A brief key says when it
was made, on the clock of its object's shard. So the shard can forget it after minutes, and still refuse a late copy.
"""

import base64
import hashlib
import os
import re
import time

# A shard's clock stands still while it has no owner, so an estimate of it must not get old.
READING_LIFE_S = 60.0
# A node takes a longer key by its digest, in the same form.
KEY_BYTES = 256
_LOST_IN_A_HEADER = re.compile("[\x00-\x08\x0a-\x1f\x7f\ud800-\udfff]|^[ \t]|[ \t]$")


def lasting_key() -> str:
    return os.urandom(16).hex()


def portable(key: str) -> str:
    """The key itself, or its digest if a header would not keep it whole."""
    raw = key.encode(errors="surrogatepass")
    # Only a node can tell which spelling of a quoted key has been used.
    if (len(raw) <= KEY_BYTES or key.startswith('"')) and not _LOST_IN_A_HEADER.search(key):
        return key
    return "sha256:" + base64.urlsafe_b64encode(hashlib.sha256(raw).digest()).rstrip(b"=").decode()


def region_of(id: str) -> str:
    return id.partition(":")[0]


class Clocks:
    """Estimates of the shards' clocks, by region."""

    def __init__(self) -> None:
        # How far each is ahead of ours, in milliseconds.
        self._leads: dict[str, float] = {}
        self._forget_at = 0.0

    def time_at(self, region: str) -> str | None:
        """In hex, if the region's clock has lately been read."""
        now = time.monotonic()
        lead = self._leads.get(region) if now < self._forget_at else None
        return None if lead is None else f"{round(now * 1000 + lead):x}"

    def key_for(self, region: str) -> str:
        born = self.time_at(region)
        return lasting_key() if born is None else f"lf1-{born}-{lasting_key()}"

    def read(self, region: str, brief_key: str) -> None:
        now = time.monotonic()
        if now >= self._forget_at:
            self._leads, self._forget_at = {}, now + READING_LIFE_S
        self._leads[region] = int(brief_key.split("-")[1], 16) - now * 1000

    def forget(self, region: str) -> None:
        self._leads.pop(region, None)

    def forget_all(self) -> None:
        self._leads = {}
