"""A frame's events, and how those without an outcome are sent again."""

from collections.abc import Callable, Sequence
from multiprocessing.pool import ThreadPool
from typing import Any

from .transport import TRANSIENT, FinalError
from .values import FrameEvent, LanternfallError, Reply

Outcome = Reply | LanternfallError
# Each line that is being resent takes a thread and a connection.
LINES_AT_ONCE = 256
PASSED = "it was turned away, and is not sent again, since it would land behind a later event that was taken"


def _given(record: object) -> dict[str, Any]:
    return {name: value for name, value in vars(record).items() if value is not None}


def event_json(event: FrameEvent) -> dict[str, Any]:
    return _given(event) | ({"offer": _given(event.offer)} if event.offer else {})


def _is_open(outcome: Outcome) -> bool:
    return isinstance(outcome, LanternfallError) and not isinstance(outcome, FinalError) and outcome.code in TRANSIENT


def _was_turned_away(outcome: Outcome) -> bool:
    return isinstance(outcome, LanternfallError) and _is_open(outcome) and outcome.code != "timeout"


def _place_of(event: FrameEvent) -> tuple[str, str | None]:
    return event.object, event.avatar


def settle(
    events: Sequence[FrameEvent],
    firsts: Sequence[Outcome],
    resend: Callable[[FrameEvent], Outcome | None],
    close_passed: Callable[[Sequence[FrameEvent]], bool],
) -> list[Outcome]:
    """Resends the open events in lines, side by side: one for each avatar, and one for each object's events with none.

    A line goes in order, until one stays open, or `resend` has no time left and returns None.
    None may land behind a later event of its avatar at its object, so `close_passed` first has the owner refuse such
    events for good. It says whether the owner could.
    """
    last_maybe_taken = {_place_of(one): at for at, one in enumerate(events) if not _was_turned_away(firsts[at])}
    outcomes = list(firsts)
    lines: dict[tuple[bool, str], list[int]] = {}
    for at, (event, first) in enumerate(zip(events, firsts, strict=True)):
        if _is_open(first):
            lines.setdefault((bool(event.avatar), event.avatar or event.object), []).append(at)

    def resend_line(line: list[int]) -> None:
        closed: dict[tuple[str, str | None], bool] = {}
        for at in line:
            place = _place_of(events[at])
            if at < last_maybe_taken.get(place, at):
                try:
                    if place not in closed:
                        closed[place] = close_passed([one for one in events if _place_of(one) == place])
                except LanternfallError:
                    break
                if not closed[place] and _was_turned_away(firsts[at]):
                    outcomes[at] = LanternfallError("timeout", PASSED, events[at].key)
                    continue
            outcomes[at] = resend(events[at]) or firsts[at]
            if _is_open(outcomes[at]):
                break

    if lines:
        # A `ThreadPoolExecutor` takes no work in a program whose main thread has ended.
        with ThreadPool(min(len(lines), LINES_AT_ONCE)) as pool:
            pool.map(resend_line, lines.values(), chunksize=1)
    return outcomes
