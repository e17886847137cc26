"""The second load's checks of handlers that fail after an effect."""

import collections
import functools

from . import checks
from .history import IN_DOUBT, NOT_DONE
from .rival_history import said
from .state_rules import list_rules

CHECKS = []
check = functools.partial(checks.check, checks=CHECKS)


def errors_of_handlers(h):
    """Each request's errors that its handler is known to have raised, or that say that it had an effect."""
    for op, it in h.ops.items():
        for call in it["tries"]:
            body, is_passed_on = call["body"] or {}, call["kind"] == "delegate"
            error = body.get("result" if is_passed_on else "error")
            if error and (error["code"] not in IN_DOUBT + NOT_DONE or error.get("had_effect") or is_own(error)):
                yield op, call, error


def is_own(error):
    return "botched" in error["message"] or "fumbled" in error["message"]


def is_whole_or_nothing(call, error):
    """The manual lists no handler that lets go of its object for its only effect, and times out."""
    is_one_letter = call["kind"] in ("send_and_call", "send_and_write") and not call["args"]["parcels"]
    return is_one_letter and error["code"] == "timeout"


def deny_an_effect(record):
    next(it for it in record["calls"] if it["kind"] == "botch" and it["code"] == "partial")["body"]["error"].update(
        had_effect=False
    )


@check(deny_an_effect)
def errors_admit_effects(h):
    """An error says `had_effect` if any of its handler stands, and not otherwise."""
    for op, call, error in errors_of_handlers(h):
        says, traces, args = bool(error.get("had_effect")), h.end.traces.get(op), call.get("args", {})
        complaint = f"{said(call)} with {args} got {error}, and left {traces}"
        if traces or error["code"] == "partial":
            yield says and error["code"] not in NOT_DONE, complaint
        elif is_own(error) and call["kind"] != "deal":  # A write leaves no mark, nor does a deal's trade that failed.
            yield says == (args.get("how") == "write"), complaint
    for it in h.calls:
        if it["code"] and it["kind"] in ("get", "peek", "write", "gift", "phoenix", "trespass", "glance", "look"):
            is_caller = it.get("request", {}).get("name") == "meddle"
            says = it["body"] and it["body"]["error"].get("had_effect")
            yield is_caller or not says, f"{said(it)} can have had no effect, and got {it['body']}"


def unlist_a_handler(record):
    """Its client must have heard of the effect. One that saw only a timeout cannot know what should be listed."""
    errors = ((it, (it["body"] or {}).get("error", {})) for it in record["calls"] if it["kind"] == "buy")
    call = next(it for it, error in errors if error.get("had_effect") and is_own(error))
    entries = record["final"]["half_done"][call["id"]]
    entries.remove(next(it for it in entries if it["args"]["op"] == call["op"]))


@check(unlist_a_handler)
def half_done_handlers_are_listed(h):
    """Once each, at their own objects. No handler is listed that succeeded, or whose error named no effect."""
    yield from list_rules(h.end)
    listed = collections.Counter()
    for id, entries in h.end.half_done.items():
        for it in entries:
            yield it["had_effect"], f"{id} lists {it}"
            if isinstance(it["args"], dict) and "op" in it["args"]:
                listed[id, it["handler"], it["args"]["op"]] += 1
    for op, call, error in errors_of_handlers(h):
        if "args" in call:
            id, name = (call["args"]["to"], "botch") if call["kind"] == "delegate" else (call["id"], call["kind"])
            times = listed[id, name, op]
            fits = times == bool(error.get("had_effect")) or times == 0 and is_whole_or_nothing(call, error)
            yield fits, f"{said(call)} got {error}, and is listed {times} times"
    for (id, name, op), times in listed.items():
        it = h.ops.get(op)
        if it and (it["id"], it["kind"]) == (id, name):
            yield times == 1 and it["code"] and it["fate"] != "not done", f"{said(it)} got {it['body']}, and is listed"
