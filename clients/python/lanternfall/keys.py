"""Default idempotency keys.

A cluster remembers an ordinary key for 24 hours, which no steady stream of changes can afford. A brief key says when it
was made, on the clock of its object's shard. So the shard can forget it after minutes, and still refuse a late copy.
"""

import secrets
import time
from collections.abc import Callable

from .values import LanternfallError

# A shard's clock stands still while it has no owner, so an estimate of it must not get old.
READING_LIFE_S = 60.0


def lasting_key() -> str:
    return secrets.token_hex(16)


class BriefKeys:
    def __init__(self, fetch_key: Callable[[str, bool], str]) -> None:
        self._fetch_key = fetch_key
        # By region, how far its clock is ahead of ours, in milliseconds.
        self._leads: dict[str, float] = {}
        self._forget_at = 0.0

    def make(self, id: str, count: int = 1) -> list[str]:
        born = self.time_at(id, is_fleeting=False)
        return [lasting_key() if born is None else f"lf1-{born}-{lasting_key()}" for _ in range(count)]

    def time_at(self, id: str, *, is_fleeting: bool) -> str | None:
        """The time on the clock of the object's shard, in hex, unless that cannot be read."""
        if time.monotonic() >= self._forget_at:
            self._leads, self._forget_at = {}, time.monotonic() + READING_LIFE_S
        region = id.partition(":")[0]
        lead = self._leads.get(region)
        if lead is None:
            try:
                born_ms = int(self._fetch_key(id, is_fleeting).split("-")[1], 16)
            except LanternfallError:
                # The request itself will meet the same trouble, or outlast it.
                return None
            lead = self._leads[region] = born_ms - time.monotonic() * 1000
        return f"{round(time.monotonic() * 1000 + lead):x}"

    def note(self, error: LanternfallError) -> None:
        """A key that has expired may have been made by the clocks of a world that a restore has replaced."""
        if "expired" in (error.code, getattr(error.__cause__, "code", None)):
            self._leads = {}

    def forget(self, region: str) -> None:
        self._leads.pop(region, None)
