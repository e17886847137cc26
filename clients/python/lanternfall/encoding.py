"""A request's JSON, which has all of its value or is refused."""

import json
from collections.abc import Mapping
from typing import Any


def _plain(value: object) -> dict[Any, Any]:
    if isinstance(value, Mapping):
        return dict(value)
    raise TypeError(f"a {type(value).__name__} has no JSON form")


def _refuse_twins(fields: list[tuple[str, Any]]) -> None:
    if len(dict(fields)) < len(fields):
        raise ValueError('two keys of a mapping are the same in JSON, as 1 and "1" are')


_WRITER = json.JSONEncoder(allow_nan=False, default=_plain)
_CHECKER = json.JSONDecoder(object_pairs_hook=_refuse_twins)


def encode(body: Mapping[str, Any]) -> bytes:
    text = _WRITER.encode(body)
    _CHECKER.raw_decode(text)
    return text.encode()
