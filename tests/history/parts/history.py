"""Reads a record of the first load."""

import bisect
import collections
import itertools

CARRY_ON_S = 3  # from this far into a lone fault, every request must be served
RETURN_S = 2  # how long after its end bystanders are still watched
STOCK = 1_000_000
IN_DOUBT, NOT_DONE = ("timeout", "lost", "silent"), ("overloaded", "refused", "stale")
BYSTANDER_SLACK = 0.2  # seconds over its slowest calm request; waiting for a failover costs at least 0.3
HANG_SLACK = 1.5  # seconds over a request's own deadline


def is_outcome(call):
    """Whether the answer settles a change. A transfer that was refused for want of its other side stays refused."""
    if call["code"] == "refused":
        return "nothing moved" in call["body"]["error"]["message"]
    return call["code"] not in ("lost", "silent", "timeout", "overloaded")


class Frontier:
    """The highest value that was known before a given time."""

    def __init__(self, points):
        points = sorted(points)
        self.times, self.highest = [t for t, _ in points], list(itertools.accumulate((v for _, v in points), max))

    def before(self, t):
        at = bisect.bisect_left(self.times, t)
        return self.highest[at - 1] if at else 0


def grouped(rows, key):
    groups = collections.defaultdict(list)
    for row in rows:
        groups[key(row)].append(row)
    return groups


class History:
    """A record, sorted into changes (the tries under one key), cells' writes, and every view of a cell."""

    def __init__(self, record):
        self.__dict__.update(record)
        self.tries = grouped((call for call in self.calls if call["key"]), lambda call: call["key"])
        self.changes = []
        for tries in self.tries.values():
            first = min(filter(is_outcome, tries), key=lambda call: call["t1"], default=None)
            self.changes += [dict(first, t0=min(call["t0"] for call in tries))] if first else []
        self.writes = {id: [] for id in self.cells}
        for it in self.done("inc", "patch", "push"):
            told = it["body"]["result"]["change"] if it["kind"] == "push" else it["body"].get("result", it["body"])
            # A script's call is told no version. It comes just after the version that its handler found.
            place = told.get("version") or (told["before"] + 0.5 if it["kind"] == "push" else it["body"]["version"])
            self.writes[it["id"]].append(dict(it, told=told, place=place))
        for writes in self.writes.values():
            writes.sort(key=lambda write: write["place"])
        self.views = list(self.all_views())

    def done(self, *kinds):
        return [it for it in self.changes if it["kind"] in kinds and not it["code"]]

    def answered(self, *kinds):
        return [it for it in self.calls if it["kind"] in kinds and not it["code"]]

    def all_views(self):
        """`got` is a time no later than when the reader got the view. Scripts report theirs, in whole milliseconds."""

        def of_script(it, view, bound, **facts):
            got = max(it.get("t0", 0), view["at"] / 1000 - it["epoch"] - 0.002)
            return {"t0": got, **it, **view, "bound": bound, "got": got, **facts}

        for it in self.answered("get", "poll"):
            yield {**it, **it["body"], **it["body"]["state"], "got": it["t0"]}
        for it in self.answered("look"):
            if "error" not in it["body"]["result"]:
                yield of_script(it, it["body"]["result"], it["bound"])
        for it in self.done("push"):
            if "error" not in it["body"]["result"]["read"]:
                yield of_script(it, it["body"]["result"]["read"], 5000)
        for it in self.done("book"):  # Only a read after the trade is known to belong to the last run alone.
            for name, bound in [("early", None), ("warm", 100), ("late", None)]:
                if "version" in (view := it["body"]["result"].get(name, {})):
                    t0 = max(it["t0"], view["asked"] / 1000 - it["epoch"] - 0.002) if name == "late" else it["t0"]
                    yield of_script(it, view, bound, kind=f"book's {name} read", agent=it["pair"], t0=t0)
        for it in self.streamed:
            if it.get("name") == "saw":
                yield of_script(it, it["data"]["view"], 250, kind="watch", agent=it["id"], id=it["data"]["id"])
            elif "state" in it:
                yield {**it, **it["state"], "kind": "stream"}

    def moved(self, id, view):
        """How many of its pair's transfers the view shows, by each thing that a transfer changes."""
        start, items = self.world[id].get("items", {}), view["items"]
        names = ["coins"] if id.endswith(("giver", "taker")) else ["coins", "apple"]
        counts = {abs(items.get(name, 0) - start.get(name, 0)) for name in names}
        return counts | ({view["state"]["sold"]} if id.endswith("stall") else set())

    def trades(self):
        return grouped(
            (it for it in self.done("buy", "give", "book") if it["kind"] == "give" or "sold" in it["body"]["result"]),
            lambda it: it["pair"],
        )

    def as_since(self, call, since):
        """A resend gets the kept outcome, so its count of retries says nothing if the change began before that time."""
        if call["kind"] != "push" or call["code"] or all(it["t0"] >= since for it in self.tries[call["key"]]):
            return call
        return call | {"body": {"result": call["body"]["result"] | {"retries": 0}}}

    def stalled(self, t0, t1):
        return sum(max(0, min(t1, end) - max(t0, start)) for start, end in self.stalls)

    def lone_faults(self):
        """Each with its span, and a test of whether some objects were all on other nodes, in shards that were up."""
        for fault in self.faults:
            if "owners" in fault:
                hit = {id for id, owner in fault["owners"].items() if owner in fault["failed"]}
                spared = (fault["owners"].keys() - hit - set(fault.get("down", []))).issuperset
                yield fault, fault["t0"] - 0.05, fault["t1"] + RETURN_S, spared
