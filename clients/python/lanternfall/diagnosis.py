"""The answers of `top` and `traces`. The node's /openapi.yaml explains each field."""

from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any, Self

from .values import _Answer


@dataclass(frozen=True)
class TopRow(_Answer):
    """What a creator or an object has cost. `object` is None in a ranking of creators."""

    creator: str
    object: str | None
    cpu_ms: float
    script_ms: float
    turns: int
    messages: int
    logged_bytes: int
    queued_ms: int


@dataclass(frozen=True)
class Top(_Answer):
    """The costliest first. The `unreachable` nodes' work is not in it."""

    rows: list[TopRow]
    seconds: int
    total_cpu_ms: float
    unreachable: list[int]

    @classmethod
    def from_json(cls, answer: Mapping[str, Any]) -> Self:
        return super().from_json({**answer, "rows": list(map(TopRow.from_json, answer["rows"]))})


@dataclass(frozen=True)
class TimedWait(_Answer):
    """One wait of a handler. `start_ms` counts from its event's arrival."""

    kind: str
    target: str | None
    handler: str | None
    other_targets: int
    start_ms: float
    took_ms: float


@dataclass(frozen=True)
class Trace(_Answer):
    """An event that failed, or with no `error` one that was slow."""

    node: int
    unix_ms: int
    creator: str
    script: str
    object: str
    handler: str
    avatar: str | None
    sender: str | None
    args: Any
    args_omitted: str | None
    error: dict[str, Any] | None
    took_ms: float
    script_ms: float
    stack: list[str]
    waits: list[TimedWait]
    waits_omitted: int
    inherited: bool
    skipped: int

    @classmethod
    def from_json(cls, answer: Mapping[str, Any]) -> Self:
        return super().from_json({**answer, "waits": list(map(TimedWait.from_json, answer["waits"]))})


@dataclass(frozen=True)
class Traces(_Answer):
    """The newest first. The `unreachable` nodes' are not among them."""

    traces: list[Trace]
    unreachable: list[int]

    @classmethod
    def from_json(cls, answer: Mapping[str, Any]) -> Self:
        return super().from_json({**answer, "traces": list(map(Trace.from_json, answer["traces"]))})
