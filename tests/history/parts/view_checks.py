"""The second load's checks of what readers, watches and followers are shown."""

import collections
import functools

from . import checks
from .history import Frontier, grouped
from .rival_history import last, said
from .state_rules import watch_rules

CHECKS = []
check = functools.partial(checks.check, checks=CHECKS)


def beacon_views(h):
    """Every view of a beacon. `got` is no later than when its reader got it."""
    beacons = set(h.groups["beacon"])
    for it in h.answered("get", "peek"):
        if it["id"] in beacons:
            yield it | it["body"] | {"got": it["t0"], "by": f"a {it['kind']} of {it['session']}"}
    for it in h.answered("glance"):
        if it["args"]["id"] in beacons and "version" in (view := it["body"]["result"]):
            got = max(it["t0"], h.script_time(view["at"]))
            yield it | view | it["args"] | {"got": got, "by": f"a read of {it['id']}", "watcher": it["id"]}
    for it in h.followed:
        if it.get("view") and it["id"] in beacons:
            yield it | it["view"] | {"by": f"a follow of {it['session']}"}
        elif it.get("name") == "saw":
            yield (
                it
                | it["data"]
                | {
                    "got": h.script_time(it["data"]["at"]),
                    "bound": 250,
                    "by": f"the watch of {it['id']}",
                    "watcher": it["id"],
                }
            )


def view_rules(h, is_judged):
    writes = grouped((it for it in h.ops.values() if it["kind"] == "write"), lambda it: it["id"])
    for id, views in grouped(beacon_views(h), lambda it: it["id"]).items():
        done, end = [it for it in writes[id] if not it["code"]], h.end.objects[id]
        known = Frontier(
            [(it["t1"], it["body"]["version"]) for it in done] + [(it["t1"], it["version"]) for it in views]
        )
        contents = {it["version"]: (it["state"]["n"], it["state"]["last"]) for it in views + [end]}
        for it in filter(is_judged, views):
            cause = h.ops.get(it["state"]["last"])
            fits = (
                not cause
                or cause["t0"] < it["t1"]
                and (cause["fate"] == "unknown" or not cause["code"] and cause["body"]["version"] == it["version"])
            )
            yield (
                fits and contents[it["version"]] == (it["state"]["n"], it["state"]["last"]),
                f"{it['by']} showed {it['state']} as version {it['version']} of {id}",
            )
            if "got" in it:
                due = known.before(it["got"] - (it["age_ms"] / 1000 if it["bound"] else 0))
                yield (
                    it["version"] >= due and it["age_ms"] <= (it["bound"] or it["age_ms"]),
                    (
                        f"{it['by']} with bound {it['bound']} gave version {it['version']} of {id} as {it['age_ms']} ms old; {due} was due"
                    ),
                )
        if is_judged({}):
            versions = sorted(contents.keys() | {it["body"]["version"] for it in done})
            place = {version: at for at, version in enumerate(versions)}
            for it in done:
                yield (
                    it["body"]["version"] > known.before(it["t0"]),
                    f"{said(it)} got version {it['body']['version']}, which was known before",
                )
                if "if_version" in it:
                    yield (
                        place[it["body"]["version"]] == place[it["if_version"]] + 1,
                        f"{said(it)} asked for version {it['if_version']}, and made {it['body']['version']}",
                    )
            unknown = sum(it["fate"] == "unknown" for it in writes[id])
            yield (
                len(done) <= len(versions) - 1 + (1 not in versions)
                and len(versions) - 1 <= end["state"]["n"]
                and len(done) <= end["state"]["n"] <= len(done) + unknown,
                (
                    f"{id} counts {end['state']['n']} writes in {len(versions)} versions; {len(done)} were acknowledged and {unknown} are in doubt"
                ),
            )


@check(lambda r: last(r, "peek", lambda it: it["id"].endswith("beacon"))["body"].update(age_ms=6000))
def client_views(h):
    yield from view_rules(h, lambda it: "watcher" not in it)


@check(lambda r: next(it for it in r["followed"] if it.get("name") == "saw")["data"].update(at=1e15))
def watches_keep_order(h):
    yield from watch_rules(h.end)
    yield from view_rules(h, lambda it: "watcher" in it)


@check(lambda r: last(r, "peek")["body"].update(version=1))
def client_never_goes_back(h):
    """Within one session. A follow's `t0` is when it was asked for its next update."""
    shown, told = collections.defaultdict(list), collections.defaultdict(list)
    for it in h.calls:
        if "session" in it and not it["code"]:
            if it["kind"] in ("get", "peek", "purse"):
                shown[it["session"], it["id"]].append(it | {"version": it["body"]["version"]})
            for id, field in [(it["id"], "version"), (it["id"], "from_version"), (it.get("to"), "to_version")]:
                told[it["session"], id] += [(it["t1"], it["body"][field])] if field in it["body"] else []
    for it in h.followed:
        if "version" in it:
            shown[it["session"], it["id"]].append(it | {"kind": "follow"})
    for (session, id), views in shown.items():
        seen, heard = Frontier((it["t1"], it["version"]) for it in views), Frontier(told[session, id])
        for it in views:
            due = max(seen.before(it["t0"]), 0 if it["kind"] == "follow" else heard.before(it["t0"]))
            yield (
                it["version"] >= due,
                f"a {it['kind']} of {session} showed {id} at {it['version']}, after that client had had {due}",
            )
    for id, changes in grouped(h.answered("phoenix"), lambda it: it["id"]).items():
        known = Frontier((it["t1"], it["body"]["version"]) for it in changes)
        for it in changes:
            yield (
                it["body"]["version"] > known.before(it["t0"]),
                f"a {it['does']} of {id} got version {it['body']['version']}, after {known.before(it['t0'])}",
            )


@check(lambda r: last(r, "glance", lambda it: "version" in it["body"]["result"])["body"]["result"].update(version=0))
def scripts_never_go_back(h):
    """Also across failovers, and for an id that is deleted and made again."""
    views = [
        it | it["body"]["result"] | {"id": it["args"]["id"], "reader": it["id"]}
        for it in h.answered("glance")
        if "version" in it["body"]["result"]
    ]
    yield from checks.never_back(views, lambda view: view["reader"])


def drop_an_emit(record):
    record["followed"] = [it for it in record["followed"] if it.get("data", {}).get("count") != 5]


@check(drop_an_emit)
def client_follows(h):
    yield not (errors := [it for it in h.followed if "code" in it]), f"a follow failed: {errors[:2]}"
    for (session, id), updates in grouped(
        (it for it in h.followed if "id" in it and it["session"] != "game2"), lambda it: (it["session"], it["id"])
    ).items():
        count, may_skip = 0, True
        for it in updates:
            if "data" in it:
                fits = it["data"]["count"] == count + 1 or may_skip and it["data"]["count"] > count
                yield (
                    fits,
                    f"{session} got emit {it['data']['count']} of {id} after emit {count}, and was {'' if may_skip else 'not '}told that it missed some",
                )
                count, may_skip = it["data"]["count"], False
            may_skip |= "missed" in it
        if id in h.end.objects:
            newest = max((it["version"] for it in updates if "version" in it), default=0)
            yield (
                newest == h.end.objects[id]["version"],
                f"{session} followed {id} to version {newest} of {h.end.objects[id]['version']}",
            )


def skip_first_emits(record):
    for it in record["followed"]:
        if it["session"] == "game2" and it.get("view"):
            it["view"]["state"]["count"] -= 1


@check(skip_first_emits)
def new_followers_miss_nothing(h):
    """One that is shown the object from before a turn gets that turn's emit, or is told that it missed some."""
    for updates in grouped((it for it in h.followed if it["session"] == "game2"), lambda it: it["stream"]).values():
        view, emit = (next((it for it in updates if it.get(field)), None) for field in ("view", "data"))
        if view and emit and not any("missed" in it for it in updates[: updates.index(emit)]):
            count = view["view"]["state"]["count"]
            yield (
                emit["data"]["count"] <= count + 1,
                f"a new follower of {view['id']} was shown {count} runs, and its first emit was {emit['data']['count']}",
            )


def forget_purchases(record):
    for it in record["calls"]:
        if it["kind"] == "peek" and it["id"].startswith("cat") and not it["code"]:
            it["body"]["items"]["apple"] = 0


@check(forget_purchases)
def peeks_hold_own_purchases(h):
    purchases, peeks = (
        grouped(h.done("purchase"), lambda it: it["avatar"]),
        grouped(h.answered("peek"), lambda it: it["id"]),
    )
    for buyer in (it for _, buyers in h.groups["stall"] for it in buyers):
        known = Frontier((it["t1"], it["body"]["result"]["own"]) for it in purchases[buyer])
        for it in peeks[buyer]:
            apples = it["body"]["items"].get("apple", 0)
            yield (
                apples >= known.before(it["t0"]),
                f"a peek showed {buyer} with {apples} apples, after its client had heard of sale {known.before(it['t0'])}",
            )


@check(lambda r: last(r, "look")["body"].update(result=1))
def own_writes_after_early_answers(h):
    """Once a client has heard of a script's write or call, that script's reads and new watches hold it, as do fresh reads."""
    changes, looks, gets = (
        grouped(rows, lambda it: it["id"])
        for rows in (h.done("poke", "bare", "ring"), h.answered("look"), h.answered("get"))
    )
    for id, target in h.groups["usher"]:
        known = Frontier((it["t1"], it["body"]["result"]) for it in changes[id])
        for it in changes[id]:
            yield (
                it["body"]["result"] > known.before(it["t0"]),
                f"{said(it)} got version {it['body']['result']}, after {known.before(it['t0'])}",
            )
        for it in looks[id] + gets[target]:
            version = it["body"].get("result", it["body"]["version"])
            yield (
                version >= known.before(it["t0"]),
                f"a {it['kind']} showed {target} at {version}, after {id} had made {known.before(it['t0'])}",
            )
        chained = {it["after"] for it in h.by_kind["follow"] if "after" in it}
        for key, saw in h.end.store(id, "marks").items():
            if key.endswith(":saw"):
                op = key.removesuffix(":saw")
                due = max(known.before(h.script_time(saw["at"])), h.ops[op]["body"]["result"] if op in chained else 0)
                yield (
                    saw["version"] >= due,
                    f"a new watch of {id} showed {target} at {saw['version']}, after its client had heard of {due} ({op})",
                )


@check(
    lambda r: last(r, "purse")["body"]["items"].update(
        apple=0, coins=r["world"][last(r, "purse")["id"]]["items"]["coins"]
    )
)
def purchases_are_seen(h):
    purchases, purses = (
        grouped(h.done("purchase"), lambda it: it["avatar"]),
        grouped(h.answered("purse"), lambda it: it["id"]),
    )
    for buyer in (it for _, buyers in h.groups["stall"] for it in buyers):
        known = Frontier((it["t1"], it["body"]["result"]["own"]) for it in purchases[buyer])
        for it in purses[buyer]:
            items = it["body"]["items"]
            fits = (
                items.get("apple", 0) >= known.before(it["t0"])
                and sum(items.values()) == h.world[buyer]["items"]["coins"]
            )
            yield fits, f"{buyer} held {items} after sale {known.before(it['t0'])}"
    for it in h.answered("audit"):
        yield (
            it["body"]["result"]["apples"] >= it["body"]["result"]["sold"],
            f"{it['id']} did not see its own trades: {it['body']}",
        )


@check(
    lambda r: last(r, "peek", lambda it: it["session"] == "bob" and it["id"].endswith("beacon"))["body"]["state"][
        "deep"
    ].update(_secret="hush")
)
def private_fields_stay_private(h):
    for it in beacon_views(h):
        is_own = not it["watcher"].endswith("spy") if "watcher" in it else it["session"] == "alice"
        yield is_own or "hush" not in str(it["state"]), f"{it['by']} showed {it['state']}"
