"""A world in three zones rides out the loss of one: no request fails, and none waits over a second."""

from .checks import failure, moment
from .history import History

LONGEST_WAIT_S = 1


def is_of_a_zone(fault):
    return fault.get("name", "").endswith("-zone")


def losses(h):
    return ((fault, t0, t1) for fault, t0, t1, _ in h.lone_faults() if is_of_a_zone(fault))


def requests(h):
    """Whatever objects they need. An HTTP caller also needs the node that it calls, so that must be in another zone."""
    for fault, t0, t1 in losses(h):
        for it in h.calls + h.library:
            if t0 <= it["t0"] <= t1 and it.get("needs") and it["node"] not in fault["failed"]:
                yield fault, it


def no_request_fails(h):
    for fault, it in requests(h):
        yield (
            not (it["code"] and failure(it)),
            f"{it['kind']} of {it['needs']} through node {it['node']} got {failure(it)}, {moment(fault, it['t0'])}",
        )


def no_request_waits_long(h):
    for fault, it in requests(h):
        took = it["t1"] - it["t0"]
        yield (
            took - h.stalled(it["t0"], it["t1"]) <= LONGEST_WAIT_S,
            f"{it['kind']} of {it['needs']} through node {it['node']} took {took:.2f} s, {moment(fault, it['t0'])}",
        )


def seconds_of_load(h):
    for fault, t0, t1 in losses(h):
        for bench in h.benches:
            for second, row in enumerate(bench.get("timeline", [])):
                if t0 - 1 < (t := bench["began_unix_ms"] / 1000 - bench["epoch"] + second) < t1:
                    yield fault, t, row


def the_load_goes_on(h):
    for fault, t, row in seconds_of_load(h):
        yield (
            not row["errors"] and row["max_ms"] / 1000 - h.stalled(t, t + 1 + LONGEST_WAIT_S) <= LONGEST_WAIT_S,
            f"the background load had {row} in the second from {moment(fault, t)}",
        )


def delay_a_request(record):
    next(requests(History(record)))[1]["t1"] += 60


CHECKS = [
    ("a-lost-zone-fails-no-request", no_request_fails, lambda r: next(requests(History(r)))[1].update(code="timeout")),
    ("a-lost-zone-costs-a-second", no_request_waits_long, delay_a_request),
    ("the-load-outlasts-a-zone", the_load_goes_on, lambda r: next(seconds_of_load(History(r)))[2].update(errors=1)),
]
