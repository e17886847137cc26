"""Reads a record of the second load, and finds the places in it that doctors change."""

import functools

from . import checks
from .history import IN_DOUBT, NOT_DONE, History, grouped


class World:
    """What a cluster held once it had come to rest."""

    def __init__(self, start, rest):
        self.start, self.objects, self.listed, self.half_done, self.left, self.strays = (
            start,
            *(rest[it] for it in ("objects", "listed", "half_done", "left", "strays")),
        )

    @functools.cached_property
    def traces(self):
        """For each request, the marks and moves that it left anywhere."""
        rows = (
            (key.split(":")[0], id, name, key)
            for id in self.objects
            for name in ("marks", "moves")
            for key in self.store(id, name)
        )
        return dict(grouped(rows, lambda it: it[0]))

    def store(self, id, name):
        return self.objects[id]["stores"].get(name, {})

    def running(self, *scripts):
        return [id for id, it in self.start.items() if it.get("script") in scripts]

    def oddities(self, kind):
        for id in self.objects:
            found = {key: what for key, what in self.store(id, "oddities").items() if key.startswith(kind)}
            yield not found, f"{id} noted {len(found)} times, such as {list(found.items())[:2]}"

    def chains(self, id):
        marks = [
            it | {"op": op} for op, it in self.store(id, "marks").items() if isinstance(it, dict) and "chain" in it
        ]
        return grouped(sorted(marks, key=lambda it: it["serial"]), lambda it: it["chain"])


class RivalHistory(History):
    """`ops` has one row for each request that makes a mark, with all of its tries."""

    def __init__(self, record):
        self.__dict__.update(record)
        self.end, self.by_kind, self.ops = World(self.world, self.final), grouped(self.calls, lambda it: it["kind"]), {}
        for op, tries in grouped((it for it in self.calls if "op" in it), lambda it: it["op"]).items():
            settled = min(
                (it for it in tries if it["code"] not in IN_DOUBT + NOT_DONE), key=lambda it: it["t1"], default=None
            )
            fate = "told" if settled else "unknown" if any(it["code"] in IN_DOUBT for it in tries) else "not done"
            self.ops[op] = dict(settled or tries[-1], t0=min(it["t0"] for it in tries), fate=fate, tries=tries)

    def answered(self, *kinds):
        return [it for kind in kinds for it in self.by_kind[kind] if not it["code"]]

    def done(self, *kinds):
        return [it for it in self.ops.values() if it["kind"] in kinds and not it["code"]]

    def script_time(self, unix_ms):
        """No later than the moment that a script's `world.now()` stands for."""
        return unix_ms / 1000 - self.epoch - 0.002


def last(record, kind, test=lambda call: True):
    return checks.latest(record, kind, test)


def store(record, id, name, rest=None):
    return (rest or record["final"])["objects"][id]["stores"].setdefault(name, {})


def first_of(record, group):
    return record["groups"][group][0][0]


def a_mark(record, group, test):
    return next(
        it
        for id, *_ in record["groups"][group]
        for it in store(record, id, "marks").values()
        if isinstance(it, dict) and test(it)
    )


def said(it):
    return f"{it['kind']} {it.get('op', '')} at {it['id']} by {it.get('session', 'HTTP')}{' under a key' * bool(it['key'])}"
