"""Marks a test as expected to fail."""

from collections.abc import Iterator
from contextlib import contextmanager


@contextmanager
def known_bug(number: int, words: str) -> Iterator[None]:
    """Its block passes only if an assertion fails whose message holds `words`, which should be the bug's own."""
    assert words, f"name the assertion that bug {number} fails"
    try:
        yield
    except AssertionError as failure:
        if words not in str(failure):
            raise
    else:
        raise AssertionError(f"bug {number} no longer shows: remove its mark, and its line among the known issues")
