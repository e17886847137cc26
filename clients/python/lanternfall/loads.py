"""Cuts a bulk load into requests that are each answered quickly, and so can be sent again whole."""

import re
from collections.abc import Iterable, Iterator

BATCH_LINES = 5_000
BATCH_BYTES = 1 << 20


def batches(lines: Iterable[bytes]) -> Iterator[list[bytes]]:
    batch: list[bytes] = []
    size = 0
    for line in lines:
        batch.append(line)
        size += len(line)
        if len(batch) == BATCH_LINES or size >= BATCH_BYTES:
            yield batch
            batch, size = [], 0
    if batch:
        yield batch


def explain(message: str, before: int, count: int) -> str:
    """Turns what a node says of one batch, which `before` objects went ahead of, into a message about the load."""
    if found := re.fullmatch(r"line (\d+): (.*) \(\d+ created, .*\)", message, re.DOTALL):
        message = f"object {before + int(found[1])}: {found[2]}"
    return f"{message} (none after object {before + count} was tried)"
