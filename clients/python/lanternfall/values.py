"""What the client takes, returns and raises."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Any, NotRequired, Self, TypedDict

Items = Mapping[str, int]


class LanternfallError(Exception):
    """A request failed.

    After a `timeout` that is no `FinalError`, a change may still apply, once: resend it soon with `key` to learn.

    `had_effect` is true if a handler failed after an effect. That effect stands, so a new request would repeat it.
    """

    def __init__(self, code: str, message: str, key: str | None = None, had_effect: bool = False) -> None:
        super().__init__(code, message, key, had_effect)
        self.code = code
        self.message = message
        self.key = key
        self.had_effect = had_effect

    def __str__(self) -> str:
        return f"{self.code}: {self.message}{' (had_effect)' if self.had_effect else ''}"


@dataclass(frozen=True)
class _Answer:
    @classmethod
    def from_json(cls, answer: Mapping[str, Any]) -> Self:
        """Ignores the fields that a newer server adds."""
        return cls(*map(answer.get, cls.__dataclass_fields__))


@dataclass(frozen=True)
class Offer:
    """Consent to one trade that takes at most `give` and hands over at least `want`.

    With `lasts_ms` it stands at the object for that long, and any handler there may make the trade.
    """

    give: Items = field(default_factory=dict)
    want: Items = field(default_factory=dict)
    lasts_ms: int | None = None


@dataclass(frozen=True)
class Stay:
    """One spell of an avatar in a region. A token with regions gives `number` with its writes, offers and handover."""

    region: str
    number: int


@dataclass(frozen=True)
class FrameEvent:
    """An event for one of a frame's region's objects. The fields are as in `Client.send`."""

    object: str
    name: str
    args: Any = None
    avatar: str | None = None
    offer: Offer | None = None
    stay: int | None = None
    key: str | None = None


@dataclass(frozen=True)
class Frame(_Answer):
    """A region's positions, and the time since they reached its owner."""

    number: int
    age_ms: int
    positions: dict[str, list[float]]


@dataclass(frozen=True)
class Object(_Answer):
    id: str
    script: str | None
    creator: str
    state: dict[str, Any]
    items: dict[str, int]
    version: int
    age_ms: int
    # Those of each unique item.
    properties: dict[str, dict[str, Any]] = field(default_factory=dict)
    # The avatar of a thing.
    owner: str | None = None

    @classmethod
    def from_json(cls, answer: Mapping[str, Any]) -> Self:
        return super().from_json({"properties": {}, "owner": None, **answer})


@dataclass(frozen=True)
class Reply(_Answer):
    """What a handler returned, and its object's version afterwards."""

    result: Any
    version: int


@dataclass(frozen=True)
class Mended:
    """An object's version after a write, and the unique item that the write has minted."""

    version: int
    item: str | None


@dataclass(frozen=True)
class StoreEntry(_Answer):
    key: str
    value: Any


class UniqueMint(TypedDict):
    # Of the item's kind, such as `wren/sword`.
    name: str
    properties: NotRequired[Mapping[str, Any]]


# Values by their store and their key. None removes a key.
Stores = Mapping[str, Mapping[str, Any]]


@dataclass(frozen=True)
class FrameResults:
    """Each event's outcome. `positions_error` says why the positions may not have been taken."""

    results: list[Reply | LanternfallError]
    positions_error: LanternfallError | None


@dataclass(frozen=True)
class Transfer:
    """One finished transfer, from one side. `other` is the object on the other side."""

    other: str
    gave: dict[str, int]
    got: dict[str, int]
    version: int
    unix_ms: int


@dataclass(frozen=True)
class Delivery(_Answer):
    """A failed send, timer or watch, or an event or call that failed after an effect.

    Its `stage` is `failed`, or `retrying` if it will run again.
    """

    number: int
    stage: str
    kind: str
    source: str
    handler: str
    args: Any
    tries: int
    error: dict[str, Any]
    unix_ms: int
    had_effect: bool


@dataclass(frozen=True)
class View:
    """A watched object as of `version`. `object` is None if it does not exist."""

    version: int
    object: Object | None


@dataclass(frozen=True)
class Emit(_Answer):
    """What a watched object's script passed to `world.emit`."""

    name: str
    data: Any
    to: str | None = None


@dataclass(frozen=True)
class Missed:
    """Some of a watched object's emits may have been lost here. Its views catch up by themselves."""


@dataclass(frozen=True)
class Spawn:
    """An object that is new to a region's stream."""

    object: Object


@dataclass(frozen=True)
class Delete:
    """An object is gone from a region, or its avatar has left."""


@dataclass(frozen=True)
class Synced:
    """All of a region's objects have been shown, and each emit will be until the next `Missed`."""


@dataclass(frozen=True)
class FeedEntry(_Answer):
    """An emit that a script has kept. `id` is its object's. After a restore it may come again, with the same `key`."""

    number: int
    id: str
    name: str
    data: Any
    unix_ms: int
    key: str
