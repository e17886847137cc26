"""A frame's events, and how those without an outcome are sent again."""

from collections.abc import Callable, Sequence
from multiprocessing.pool import ThreadPool
from typing import Any

from .encoding import encode
from .transport import TRANSIENT, FinalError
from .values import FrameEvent, LanternfallError, Reply

Outcome = Reply | LanternfallError
# Each line that is being resent takes a thread and a connection.
LINES_AT_ONCE = 256


def _given(record: object) -> dict[str, Any]:
    return {name: value for name, value in vars(record).items() if value is not None}


def event_json(event: FrameEvent) -> dict[str, Any]:
    return _given(event) | ({"offer": _given(event.offer)} if event.offer else {})


def fault_of(event: FrameEvent) -> LanternfallError | None:
    """The outcome of an event that has no JSON form. The rest of its frame goes without it."""
    try:
        encode(event_json(event))
    except (TypeError, ValueError, RecursionError) as error:
        return FinalError("invalid", str(error), event.key)
    return None


def _is_open(outcome: Outcome) -> bool:
    return isinstance(outcome, LanternfallError) and not isinstance(outcome, FinalError) and outcome.code in TRANSIENT


def settle(
    events: Sequence[FrameEvent],
    firsts: Sequence[Outcome],
    resend: Callable[[FrameEvent], Outcome | None],
    close_passed: Callable[[Sequence[FrameEvent]], bool],
) -> list[Outcome]:
    """Resends the open events in lines, side by side: one for each avatar, and one for each object's events with none.

    A line goes in order, until one stays open, or `resend` has no time left and returns None.
    None may land behind a later event of its avatar at its object, so `close_passed` first has the owner refuse such
    events for good. It says False if the time is up.
    """
    outcomes = list(firsts)
    places: dict[tuple[str, str | None], list[FrameEvent]] = {}
    lines: dict[tuple[bool, str], list[int]] = {}
    for at, (event, first) in enumerate(zip(events, firsts, strict=True)):
        places.setdefault((event.object, event.avatar), []).append(event)
        if _is_open(first):
            lines.setdefault((bool(event.avatar), event.avatar or event.object), []).append(at)

    def resend_line(line: list[int]) -> None:
        for at in line:
            fellows = places.pop((events[at].object, events[at].avatar), None)
            if fellows and fellows[-1] is not events[at] and not close_passed(fellows):
                break
            outcomes[at] = resend(events[at]) or firsts[at]
            if _is_open(outcomes[at]):
                break

    if lines:
        # A `ThreadPoolExecutor` takes no work in a program whose main thread has ended.
        with ThreadPool(min(len(lines), LINES_AT_ONCE)) as pool:
            pool.map(resend_line, lines.values(), chunksize=1)
    return outcomes
