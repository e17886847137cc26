"""Sends a frame, and then sends again those of its events that have no outcome."""

import asyncio
import json
import time
from collections.abc import Sequence
from dataclasses import replace
from typing import Any

from .encoding import encode
from .errors import TRANSIENT, FinalError, UnsentError, error_of
from .links import Request
from .paths import path_of
from .transport import Transport
from .values import FrameEvent, FrameResults, LanternfallError, Reply

Outcome = Reply | LanternfallError
# A line that is being resent may take a connection.
LINES_AT_ONCE = 256


def _given(record: object) -> dict[str, Any]:
    return {name: value for name, value in vars(record).items() if value is not None}


def _event_json(event: FrameEvent) -> dict[str, Any]:
    return _given(event) | ({"offer": _given(event.offer)} if event.offer else {})


def copy_of(event: FrameEvent) -> FrameEvent | LanternfallError:
    """A copy that the caller's next tick cannot change. An event that has no JSON form gives its outcome instead."""
    try:
        fields = json.loads(encode(_event_json(event)))
    except (TypeError, ValueError, RecursionError) as error:
        return FinalError("invalid", str(error), event.key)
    return replace(event, args=fields.get("args"), offer=event.offer and replace(event.offer, **fields["offer"]))


def _is_open(outcome: Outcome) -> bool:
    return isinstance(outcome, LanternfallError) and not isinstance(outcome, FinalError) and outcome.code in TRANSIENT


async def send(
    transport: Transport, region: str, head: bytes, events: Sequence[FrameEvent], timeout_s: float
) -> FrameResults:
    """`head` is the frame's JSON without its events."""
    with transport.sending([event.key for event in events if event.key is not None]):
        return await _send(transport, region, head, events, timeout_s)


async def _send(
    transport: Transport, region: str, head: bytes, events: Sequence[FrameEvent], timeout_s: float
) -> FrameResults:
    path, deadline = path_of("/v1/regions/{}/frames", region), time.monotonic() + timeout_s
    if events and (refusal := await transport.test_token(timeout_s, is_needed=True)):
        raise UnsentError(refusal.code, refusal.message)
    needs_keys = any(event.key is None for event in events)
    await transport.read_clock(region, timeout_s, is_needed=True, is_fleeting=not needs_keys)
    events = [replace(event, key=transport.key_for(event.key, region)) for event in events]
    body = b"%b, %b" % (head[:-1], encode({"events": list(map(_event_json, events))})[1:])
    # With no reading of the clock, the earliest time keeps these positions from replacing newer ones.
    headers = {"Frame-Time": transport.clocks.time_at(region) or "0"}
    request = Request("POST", path, body=body, headers=headers, is_fleeting=True)
    firsts: list[Outcome]
    try:
        answer = await transport.request(request, deadline - time.monotonic())
    except LanternfallError as error:
        # A balancer's copy of the frame may have run its events, whatever this try was told.
        if error.code not in TRANSIENT and (isinstance(error, FinalError | UnsentError) or not events):
            raise
        firsts = [type(error)(error.code, error.message, event.key) for event in events]
        positions_error: LanternfallError | None = error
    else:
        results = zip(answer["results"], events, strict=True)
        firsts = [error_of(it, event.key) if "error" in it else Reply.from_json(it) for it, event in results]
        late = answer.get("positions_error")
        positions_error = late and LanternfallError(late["code"], late["message"])
        if late:
            # The frame may only have looked late, if the shard's clock has leapt.
            transport.clocks.forget(region)
    firsts = [it if isinstance(it, Reply) else transport.judge(it) for it in firsts]
    return FrameResults(await _settle(transport, events, firsts, deadline), positions_error)


async def _settle(
    transport: Transport, events: Sequence[FrameEvent], firsts: Sequence[Outcome], deadline: float
) -> list[Outcome]:
    """Resends the open events in lines, side by side: one for each avatar, and one for each object's events with none.

    A line goes in order, until one stays open. None may land behind a later event of its avatar at its object, so the
    owner first refuses such events for good.
    """
    outcomes, room = list(firsts), asyncio.Semaphore(LINES_AT_ONCE)
    places: dict[tuple[str, str | None], list[FrameEvent]] = {}
    lines: dict[tuple[bool, str], list[int]] = {}
    for at, (event, first) in enumerate(zip(events, firsts, strict=True)):
        places.setdefault((event.object, event.avatar), []).append(event)
        if _is_open(first):
            lines.setdefault((bool(event.avatar), event.avatar or event.object), []).append(at)

    async def resend_line(line: list[int]) -> None:
        async with room:
            for at in line:
                fellows = places.pop((events[at].object, events[at].avatar), None)
                if fellows and fellows[-1] is not events[at] and not await _close_passed(transport, fellows, deadline):
                    break
                outcomes[at] = await _resend(transport, events[at], deadline) or firsts[at]
                if _is_open(outcomes[at]):
                    break

    await asyncio.gather(*map(resend_line, lines.values()))
    return outcomes


async def _close_passed(transport: Transport, events: Sequence[FrameEvent], deadline: float) -> bool:
    """Says False if the time is up."""
    try:
        path, body = path_of("/v1/objects/{}/keys", events[0].object), encode({"keys": [one.key for one in events]})
        await transport.request(Request("POST", path, body=body), deadline - time.monotonic())
    except LanternfallError as error:
        # The object may be gone.
        return error.code not in TRANSIENT
    return True


async def _resend(transport: Transport, event: FrameEvent, deadline: float) -> Outcome | None:
    if (left_s := deadline - time.monotonic()) <= 0:
        return None
    body = encode({name: it for name, it in _event_json(event).items() if name not in ("object", "name", "key")})
    try:
        path = path_of("/v1/objects/{}/events/{}", event.object, event.name)
        return Reply.from_json(await transport.request(Request("POST", path, body=body, key=event.key), left_s))
    except LanternfallError as error:
        return error
