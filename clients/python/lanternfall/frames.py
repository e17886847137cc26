"""A frame's events and their outcomes, as JSON."""

from collections.abc import Mapping
from typing import Any

from .values import FrameEvent, LanternfallError, Reply


def _given(record: object) -> dict[str, Any]:
    return {name: value for name, value in vars(record).items() if value is not None}


def event_json(event: FrameEvent) -> dict[str, Any]:
    return _given(event) | ({"offer": _given(event.offer)} if event.offer else {})


def outcome(result: Mapping[str, Any], frames_key: str) -> Reply | LanternfallError:
    if (error := result.get("error")) is None:
        return Reply.from_json(result)
    # A refusal that no key keeps speaks only for the frame's last attempt, and an earlier one may still apply.
    is_open = error["code"] in ("overloaded", "refused") and error.get("cause") != "kept"
    code = "timeout" if is_open else error["code"]
    return LanternfallError(code, error["message"], frames_key, error.get("had_effect", False))
