"""Cuts a bulk load into requests that are each answered quickly, and so can be sent again whole."""

import re
from collections.abc import Iterable, Iterator
from typing import NamedTuple, Self

from .keys import lasting_key

BATCH_LINES = 5_000
# Well under the 1 MiB that nginx takes by default.
BATCH_BYTES = 1 << 19


class Key(NamedTuple):
    """A load's refusals hold until its round rises, so that a late copy makes nothing. Every key begins in round 1."""

    base: str
    round: int

    @classmethod
    def of(cls, given: str | None) -> Self:
        if given is None:
            return cls(lasting_key(), 1)
        found = re.fullmatch(r"lf2-([1-9][0-9]{0,8})-(.+)", given, re.DOTALL)
        return cls(found[2], int(found[1])) if found else cls(given, 1)

    def after(self, *, is_refused: bool) -> str:
        """The key under which to go on after an error."""
        round = self.round + is_refused
        return self.base if self.of(self.base) == (self.base, round) else f"lf2-{round}-{self.base}"


def batches(lines: Iterable[bytes]) -> Iterator[list[bytes]]:
    batch: list[bytes] = []
    size = 0
    for line in lines:
        if batch and size + len(line) > BATCH_BYTES:
            yield batch
            batch, size = [], 0
        batch.append(line)
        size += len(line)
        if len(batch) == BATCH_LINES:
            yield batch
            batch, size = [], 0
    if batch:
        yield batch


def explain(message: str, before: int, count: int) -> str:
    """Turns what a node says of one batch, which `before` objects went ahead of, into a message about the load."""
    if found := re.fullmatch(r"line (\d+): (.*) \(\d+ created, .*\)", message, re.DOTALL):
        message = f"object {before + int(found[1])}: {found[2]}"
    return f"{message} (none after object {before + count} was tried)"
