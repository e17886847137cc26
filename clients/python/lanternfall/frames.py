"""A frame's events and their outcomes, as JSON."""

from collections.abc import Mapping
from typing import Any

from .transport import TRANSIENT
from .values import FrameEvent, LanternfallError, Reply


def _given(record: object) -> dict[str, Any]:
    return {name: value for name, value in vars(record).items() if value is not None}


def event_json(event: FrameEvent) -> dict[str, Any]:
    return _given(event) | ({"offer": _given(event.offer)} if event.offer else {})


def outcome(result: Mapping[str, Any]) -> Reply | LanternfallError | None:
    """It is None if the event may not have had its one outcome yet."""
    if (error := result.get("error")) is None:
        return Reply.from_json(result)
    had_effect = error.get("had_effect", False)
    if error["code"] in TRANSIENT and error.get("cause") != "kept" and not had_effect:
        return None
    return LanternfallError(error["code"], error["message"], had_effect=had_effect)
