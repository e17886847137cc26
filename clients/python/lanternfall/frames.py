"""A frame's events, and how those without an outcome are sent again."""

from collections.abc import Callable, Sequence
from multiprocessing.pool import ThreadPool
from typing import Any

from .transport import TRANSIENT, FinalError
from .values import FrameEvent, LanternfallError, Reply

Outcome = Reply | LanternfallError
# Each line that is being resent takes a thread and a connection.
LINES_AT_ONCE = 256
PASSED = "its answer was lost, and it is not sent again, since it would land behind a later event that was taken"


def _given(record: object) -> dict[str, Any]:
    return {name: value for name, value in vars(record).items() if value is not None}


def event_json(event: FrameEvent) -> dict[str, Any]:
    return _given(event) | ({"offer": _given(event.offer)} if event.offer else {})


def _is_open(outcome: Outcome) -> bool:
    return isinstance(outcome, LanternfallError) and not isinstance(outcome, FinalError) and outcome.code in TRANSIENT


def _was_turned_away(outcome: Outcome) -> bool:
    return isinstance(outcome, LanternfallError) and _is_open(outcome) and outcome.code != "timeout"


def _passed(places: Sequence[int], taken: Sequence[bool]) -> list[int]:
    """Of one avatar's events at one object, those that were turned away before one that was taken."""
    known = dict(zip(places, taken, strict=True))
    last = max((at for at in places if known[at]), default=0)
    return [at for at in places if at < last and not known[at]]


def settle(
    events: Sequence[FrameEvent],
    firsts: Sequence[Outcome],
    resend: Callable[[FrameEvent], Outcome | None],
    are_taken: Callable[[Sequence[FrameEvent]], Sequence[bool]],
) -> list[Outcome]:
    """Resends the open events in lines, side by side: one for each avatar, and one for each object's events with none.

    A line goes in order, until one stays open, or `resend` has no time left and returns None.
    One that was turned away stays so if it could land behind a later event of its avatar at its object.
    Where answers were lost, `are_taken` tells which those are.
    """
    maybe_taken: dict[tuple[str, str | None], list[int]] = {(one.object, one.avatar): [] for one in events}
    for at, event in enumerate(events):
        if not _was_turned_away(firsts[at]):
            maybe_taken[event.object, event.avatar].append(at)
    outcomes = list(firsts)
    lines: dict[tuple[bool, str], list[int]] = {}
    for at, (event, first) in enumerate(zip(events, firsts, strict=True)):
        is_passed = _was_turned_away(first) and maybe_taken[event.object, event.avatar][-1:] > [at]
        if _is_open(first) and not is_passed:
            lines.setdefault((bool(event.avatar), event.avatar or event.object), []).append(at)

    def resend_line(line: list[int]) -> None:
        passed: list[int] = []
        for at in line:
            places = maybe_taken.pop((events[at].object, events[at].avatar), [])
            if places[-1:] > [at]:
                try:
                    passed += _passed(places, are_taken([events[place] for place in places]))
                except LanternfallError:
                    break
            if at in passed:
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
