"""The checks of the first load.

Each yields (held, complaint) for every thing that it judged, and comes with a way to doctor a record against it.
"""

import bisect
import collections
import itertools
import json

from .history import *

CHECKS = []


def check(doctor, checks=CHECKS):
    return lambda function: checks.append((function.__name__.replace("_", "-"), function, doctor)) or function


def latest(record, kind, test=lambda call: True):
    return next(it for it in reversed(record["calls"]) if it["kind"] == kind and not it["code"] and test(it))


def add(table, field, amount):
    table[field] = table.get(field, 0) + amount


@check(lambda r: add(r["final"][r["cells"][0]]["state"], "n", 1))
def exactly_once(h):
    for id, writes in h.writes.items():
        yield (
            h.final[id]["state"]["n"] == len(writes),
            f"{id} counts {h.final[id]['state']['n']} of {len(writes)} acknowledged writes",
        )
    for op, tries in grouped((it for it in h.calls if it["kind"] == "tally"), lambda it: it["op"]).items():
        codes, applied = {it["code"] for it in tries}, h.final[tries[0]["id"]]["state"].get(op, 0)
        allowed = {1} if None in codes else {0, 1} if codes & {"timeout", "lost", "silent"} else {0}
        yield applied in allowed, f"{op} was answered {codes} and applied {applied} times"


@check(lambda r: r["calls"].append(dict(latest(r, "patch"), body={"version": 1}, t1=1e12)))
def one_outcome(h):
    for key, tries in h.tries.items():
        outcomes = {json.dumps(it["body"], sort_keys=True) for it in tries if is_outcome(it)}
        yield len(outcomes) == 1, f"{tries[0]['kind']} under key {key} had the outcomes {outcomes}"
    for it in h.changes:
        allowed = {
            "book": ["denied"],
            "put": ["denied"] * ("fumble" in it),
            "give": ["refused"],
            "swap": ["refused", "insufficient"],
        }
        yield not it["code"] or it["code"] in allowed.get(it["kind"], []), f"{it['kind']} ended in {it['body']}"


@check(lambda r: add(latest(r, "get")["body"]["state"], "n", 1))
def single_order(h):
    for id, writes in h.writes.items():
        acknowledged = Frontier((it["t1"], it["place"]) for it in writes)
        for at, it in enumerate(writes):
            before = writes[at - 1] if at else {"op": "", "place": 0}
            fits = it["told"].get("n", at + 1) == at + 1 and it["told"].get("prev", before["op"]) == before["op"]
            yield (
                fits and before["place"] < it["place"],
                f"{it['op']} is change {at + 1} of {id}, and was told {it['told']}",
            )
            yield (
                acknowledged.before(it["t0"]) < it["place"],
                f"{it['op']} comes before a write to {id} that had finished",
            )
    places = {id: [it["place"] for it in writes] for id, writes in h.writes.items()}
    for view in h.views:
        n = bisect.bisect_right(places[view["id"]], view["version"])
        last = h.writes[view["id"]][n - 1] if n else {"op": "", "t0": 0}
        fits = (view["n"], view["last"]) == (n, last["op"]) and last["t0"] < view["t1"]
        yield fits, f"{view['id']} at {view['version']} showed {view['n']}, {view['last']}, not {n}, {last['op']}"


def batched(calls):
    """For each batch and cell, the calls that it answered, in the order of their lines."""
    return grouped(
        (it for it in calls if "batch" in it and not it["code"]), lambda it: (it["batch"], it["id"])
    ).values()


def swap_batched_answers(record):
    one, two, *_ = next(calls for calls in batched(record["calls"]) if len(calls) > 1)
    one["body"], two["body"] = two["body"], one["body"]


@check(swap_batched_answers)
def batches_keep_order(h):
    """The checks of all changes judge that each call applies once, with one outcome, and that bystanders do not wait."""
    for calls in batched(h.calls):
        for one, two in itertools.pairwise(calls):
            places = [it["body"]["result"]["n"] for it in (one, two)]
            yield (
                places[0] < places[1],
                f"{one['op']} and {two['op']} of one batch, through node {one['node']}, were changes {places} of {one['id']}",
            )


def forget_own_write(record):
    key = latest(record, "push", lambda it: "version" in it["body"]["result"]["read"])["key"]
    for it in record["calls"]:
        if it["key"] == key and not it["code"]:
            it["body"]["result"]["read"]["version"] = 1


@check(forget_own_write)
def read_your_writes(h):
    for it in (it for writes in h.writes.values() for it in writes if it["kind"] == "push"):
        if version := it["body"]["result"]["read"].get("version"):
            yield (
                version >= it["place"],
                f"{it['agent']} made version {it['place']} of {it['id']}, and then read {version}",
            )
    for result in (it["body"]["result"] for it in h.done("buy", "book") if "apples" in it["body"]["result"]):
        yield (
            result["apples"] >= result["sold"],
            f"a stall sold apple {result['sold']}, and its buyer then had {result['apples']}",
        )


def never_back(views, reader):
    for who, seen in grouped(views, lambda view: (reader(view), view["id"])).items():
        earlier = Frontier((it["t1"], it["version"]) for it in seen)
        for it in seen:
            newest = earlier.before(it["t0"])
            yield (
                it["version"] >= newest,
                f"{who[0]} saw {it['id']} at version {newest}, and then at {it['version']} through node {it.get('node')}",
            )


@check(lambda r: latest(r, "look", lambda it: "version" in it["body"]["result"])["body"]["result"].update(version=1))
def versions_for_scripts(h):
    yield from never_back([it for it in h.views if "agent" in it], lambda view: view["agent"])


@check(lambda r: next(it for it in reversed(r["streamed"]) if "state" in it).update(version=1))
def versions_for_streams(h):
    for (_, kind, _, id), seen in grouped(
        (it for it in h.views if "stream" in it), lambda it: (it["stream"], it["kind"], it.get("agent"), it["id"])
    ).items():
        for one, two in itertools.pairwise(seen):
            yield one["version"] <= two["version"], f"a {kind} of {id} went from {one['version']} to {two['version']}"


@check(lambda r: latest(r, "poll", lambda it: it["reader"] == "careful")["body"].update(version=1))
def versions_with_min_version(h):
    yield from never_back([it for it in h.views if it.get("reader") == "careful"], lambda view: "an HTTP reader")


@check(
    lambda r: [
        it["body"].update(version=-at)
        for at, it in enumerate(r["calls"])
        if it.get("reader") == "plain" and not it["code"]
    ]
)
def versions_for_any_http_reader(h):
    yield from never_back([it for it in h.views if it.get("reader") == "plain"], lambda view: "an HTTP reader")


@check(lambda r: latest(r, "get", lambda it: it["bound"])["body"].update(version=1))
def bounded_age(h):
    for id, views in grouped(h.views, lambda view: view["id"]).items():
        known = Frontier([(it["t1"], it["place"]) for it in h.writes[id]] + [(it["t1"], it["version"]) for it in views])
        for it in (it for it in views if "got" in it):
            due = max(known.before(it["got"] - it["age_ms"] / 1000), 0 if it["bound"] else known.before(it["t0"]))
            complaint = f"a {it['kind']} of {id} with bound {it['bound']} gave version {it['version']} as {it['age_ms']} ms old; {due} was due"
            yield it["version"] >= due and it["age_ms"] <= (it["bound"] or it["age_ms"]), complaint


@check(lambda r: add(r["final"][r["pairs"][0][1]]["items"], "apple", 1))
def transfers_all_or_nothing(h):
    trades = h.trades()
    for pair in h.pairs:
        for id in pair:
            shown = h.moved(id, h.final[id])
            yield (
                shown == {len(trades[pair[0]])},
                f"{id} ended with {shown} transfers, and {len(trades[pair[0]])} were acknowledged",
            )
    books = {id: collections.Counter(it["items"]) for id, it in h.world.items() if id.endswith("bank")}
    for terms in (it["terms"] for it in h.done("swap")):
        for items, source, sink in [(terms["give"], "from", "to"), (terms.get("take", {}), "to", "from")]:
            books[terms[source]].subtract(items)
            books[terms[sink]].update(items)
    for id, items in books.items():
        yield (
            items == collections.Counter(h.final[id]["items"]),
            f"{id} ended with {h.final[id]['items']}, not {dict(items)}",
        )


@check(lambda r: latest(r, "side", lambda it: it["id"].endswith("taker"))["body"].update(items={}))
def transfers_never_seen_in_half(h):
    trades = h.trades()
    for pair, reads in grouped(h.answered("side"), lambda it: it["needs"][0]).items():
        acknowledged, begun = (sorted(it[end] for it in trades[pair]) for end in ("t1", "t0"))
        seen = Frontier((it["t1"], max(h.moved(it["id"], it["body"]))) for it in reads)
        for it in reads:
            shown = h.moved(it["id"], it["body"])
            low, high = (
                max(seen.before(it["t0"]), bisect.bisect(acknowledged, it["t0"])),
                bisect.bisect(begun, it["t1"]),
            )
            yield (
                len(shown) == 1 and low <= min(shown) <= high,
                f"{it['id']} showed {shown} transfers, not {low} to {high}",
            )


@check(lambda r: add(r["final"][r["agents"][0]]["state"], "ended", 1))
def sends_and_handlers_once(h):
    posts = collections.Counter((it["agent"], it["to"]) for it in h.done("post"))
    slow = collections.Counter(it["agent"] for it in h.done("slow"))
    for id in h.agents:
        state = h.final[id]["state"]
        yield (
            state["begun"] == state["ended"] == slow[id],
            f"{id} began {state['begun']} and ended {state['ended']} of {slow[id]} handlers",
        )
        yield state["misordered"] == 0, f"{id} got {state['misordered']} sends twice or out of order"
        for sender in h.agents:
            yield (
                state["got"].get(sender, 0) == posts[sender, id],
                f"{id} got {state['got'].get(sender)} of {sender}'s {posts[sender, id]} sends",
            )


def counted(record):
    """A count of both sides that is added to the record, to be doctored."""
    it = latest(
        record,
        "compare",
        lambda it: "counts" in it["body"]["result"] and it["ids"][0].endswith("taker") and not it["bound"],
    )
    record["calls"].append(it := json.loads(json.dumps(it)))
    return it["body"]["result"]


def transfers_counted(h, call):
    return [
        abs(count - h.world[id].get("items", {}).get("coins", 0))
        for id, count in zip(call["ids"], call["body"]["result"]["counts"])
    ]


@check(lambda r: counted(r).update(counts=[0, STOCK]))
def bounded_age_of_counts(h):
    """A count holds each transfer that was acknowledged, or seen on either side, longer ago than its age."""
    counts, trades = [it for it in h.answered("compare") if "counts" in it["body"]["result"]], h.trades()
    giver = lambda ids: next(id for id in ids if id.endswith("giver"))
    sides = grouped(h.answered("side"), lambda it: it["needs"][0])
    for pair, calls in grouped(counts, lambda it: giver(it["ids"])).items():
        known = Frontier(
            [
                *zip(sorted(it["t1"] for it in trades[pair]), itertools.count(1)),
                *((it["t1"], max(h.moved(it["id"], it["body"]))) for it in sides[pair]),
                *((it["t1"], max(transfers_counted(h, it))) for it in calls),
            ]
        )
        for it in calls:
            for id, shown, as_of, age in zip(
                it["ids"], transfers_counted(h, it), it["body"]["result"]["as_of"], it["body"]["result"]["ages"]
            ):
                due = max(
                    known.before(as_of / 1000 - it["epoch"] - 0.002), 0 if it["bound"] else known.before(it["t0"])
                )
                yield (
                    shown >= due and age <= (it["bound"] or age),
                    f"a count of {id} showed {shown} transfers as {age} ms old; {due} were due",
                )


@check(lambda r: counted(r).update(counts=[1, STOCK]))
def scripts_see_no_half_transfer(h):
    """Once either side shows a transfer, a later fresh read of the other shows it too."""
    for it in h.answered("compare"):
        if "counts" in it["body"]["result"] and not it["bound"]:
            first, second = transfers_counted(h, it)
            yield (
                first <= second,
                f"{it['cell']} counted {first} transfers at {it['ids'][0]}, and then {second} at {it['ids'][1]}, both fresh",
            )


def store_of(objects, id, name):
    return objects[id]["stores"].get(name, {})


def difference(got, due):
    return {
        key: (got.get(key), due.get(key)) for key in sorted(got.keys() | due.keys()) if got.get(key) != due.get(key)
    }


@check(lambda r: r["final"][r["ledgers"][0]]["stores"].setdefault("stubs", {}).update(undone=1))
def reruns_are_atomic(h):
    """One holder for each seat and serial. A run that was dropped or failed leaves no trade, key, send or emit."""
    trades, stubs = h.trades(), collections.defaultdict(dict)
    for office, _ in h.offices:
        sales = sorted(trades[office], key=lambda it: it["body"]["result"]["sold"])
        acknowledged = Frontier((it["t1"], it["body"]["result"]["sold"]) for it in sales)
        for serial, it in enumerate(sales, 1):
            yield (
                it["body"]["result"]["sold"] == serial > acknowledged.before(it["t0"]),
                f"sale {serial} of {office} got {it['body']['result']['sold']}",
            )
            yield (
                store_of(h.final, office, "seats").get(it["seat"]) == it["op"],
                f"{it['op']} paid for {it['seat']} of {office}, and lacks it",
            )
            stubs[it["desk"]][it["op"]] = 1
        yield len(store_of(h.final, office, "seats")) == len(sales), f"{office} has seats that no one paid for"
    for it in h.done("book"):
        if holder := it["body"]["result"].get("taken"):
            yield (
                store_of(h.final, it["pair"], "seats").get(it["seat"]) == holder,
                f"{it['op']} was told of a holder, {holder}, who is none",
            )
    for id in h.ledgers:
        yield (
            not (wrong := difference(store_of(h.final, id, "stubs"), stubs[id])),
            f"{id} got sends (times, due): {wrong}",
        )
    sold = {op for ops in stubs.values() for op in ops}
    for (_, op), emits in grouped(
        (it for it in h.streamed if it.get("name") == "booked"), lambda it: (it["stream"], it["data"])
    ).items():
        yield (
            len(emits) == 1 and op in sold,
            f"{op} was emitted {len(emits)} times, and {'sold' if op in sold else 'not sold'}",
        )


@check(lambda r: r["final"][r["ledgers"][0]]["stores"]["rows"].popitem())
def stores_keep_every_set(h):
    puts, tops = grouped(h.done("put"), lambda it: it["id"]), grouped(h.answered("top"), lambda it: it["id"])
    for id in h.ledgers:
        rows = {it["op"]: it["body"]["result"]["serial"] for it in puts[id]}
        yield not (wrong := difference(store_of(h.final, id, "rows"), rows)), f"{id} has rows (kept, told): {wrong}"
        yield (
            sorted(rows.values()) == list(range(1, h.final[id]["state"]["rows"] + 1)),
            f"{id} gave a serial twice, or skipped one",
        )
        yield (
            store_of(h.final, id, "bulk") == {f"b{n}": n for n in range(1, 1001)},
            f"{id} lost keys that nothing touched",
        )
        known = Frontier(
            [(it["t1"], rows[it["op"]]) for it in puts[id]] + [(it["t1"], it["body"]["count"]) for it in tops[id]]
        )
        for it in puts[id]:
            yield rows[it["op"]] > known.before(it["t0"]), f"{it['op']} got a serial of {id} that was already known"
        for it in tops[id]:
            count, top = (
                it["body"]["count"],
                [(rows.get(entry["key"]), entry["value"]) for entry in it["body"]["entries"]],
            )
            fits = count >= known.before(it["t0"]) and top == [(n, n) for n in range(count, max(count - 3, 0), -1)]
            yield fits, f"{id} showed {it['body']} when {known.before(it['t0'])} rows were known"


@check(lambda r: r["final"][r["ledgers"][0]]["stores"]["fired"].popitem())
def timers_fire_once(h):
    due = {it["op"]: "first" for it in h.done("arm")} | {it["op"]: it["body"]["result"] for it in h.done("rearm")}
    fired = {op: mark for id in h.ledgers for op, mark in store_of(h.final, id, "fired").items()}
    for op in due.keys() | fired.keys():
        yield fired.get(op, "") == due.get(op), f"timer {op} fired as {fired.get(op)!r}, not {due.get(op)!r}"
    for id in h.ledgers:
        yield (
            all(a < b for a, b in zip(h.final[id]["state"]["ticks"], h.ticks[id])),
            f"a repeating timer of {id} has stopped",
        )


@check(lambda r: r["final"][r["ledgers"][0]]["stores"]["upgrades"].update({"2": -1}))
def upgrades_run_once(h):
    newest = 1 + len(h.done("upgrade")) // 2
    for id in h.ledgers:
        state, steps = (
            h.final[id]["state"],
            sorted((int(to), origin) for to, origin in store_of(h.final, id, "upgrades").items()),
        )
        yield (
            [origin for _, origin in steps] == [1, *(to for to, _ in steps)][:-1],
            f"{id} upgraded by the steps (to, from) {steps}",
        )
        yield (
            (state["inits"], state["upgrading"], state["shape"]) == (1, 0, newest),
            f"{id} ended as {state}, with version {newest} deployed",
        )
    for it in h.done("put"):
        met = it["body"]["result"]["met"]  # One that has waited may have been passed by an upgrade.
        fits = (
            met["shape"] > met["edition"]
            if "via" in it
            else (met["shape"], met["upgrading"]) == (met["edition"] + 1, 0)
        )
        yield fits and met["module"] == met["edition"], f"{it['op']} met {met} at {it['id']}"


def repeat_a_call(record):
    it = next(it for it in record["library"] if it["kind"] == "library bare" and not it["code"])
    record["final"][it["needs"][1]]["stores"]["marks"][it["op"]] = -1


@check(repeat_a_call)
def early_answers_once(h):
    """The library's unkeyed events, whose handlers end with a write or a call. A mark of -1 was made twice."""
    marks, places = collections.defaultdict(list), collections.defaultdict(int)
    for it in (it for it in h.library if it["kind"] != "library count"):
        (relay, target), op, is_write = it["needs"], it["op"], it["kind"] == "library write"
        there = h.final[target]["state"].get(op) if is_write else store_of(h.final, target, "marks").get(op)
        here = there if it["kind"] == "library bare" else store_of(h.final, relay, "marks").get(op)
        if not it["code"]:
            fits = here and there == (1 if is_write else it["result"])
        elif it["code"] in ("timeout", "open", "partial"):
            fits = there is None or here and (there == 1 or not is_write)
        else:
            fits = it["code"] in ("overloaded", "refused", "unsent") and here is there is None
        yield (
            fits and -1 not in (here, there),
            f"{it['kind']} {op} got {it['code'] or it['result']}; its marks are {here} and {there}",
        )
        if here and it["kind"] != "library bare":
            yield here > places[relay], f"{op} applied at {relay} before a request that its client had sent earlier"
            places[relay] = here
        if not it["code"] and not is_write:
            marks[target].append((it["t1"], it["result"]))
    counts = [it for it in h.library if it["kind"] == "library count" and not it["code"]]
    for it in counts:
        marks[it["needs"][1]].append((it["t1"], it["result"]))
    known = {target: Frontier(points) for target, points in marks.items()}
    for it in counts:
        due = known[it["needs"][1]].before(it["t0"])
        yield (
            it["result"] >= due,
            f"a fresh read of {it['needs'][1]} showed {it['result']} calls, after an answer had shown {due}",
        )


@check(lambda r: r["benches"][0].update(wrong=1))
def background_load_is_right(h):
    for it in h.benches:
        yield (
            it.get("wrong") == 0 and it["conserved"] is not False,
            f"wrong {it.get('wrong')}, conserved {it.get('conserved')}: {it.get('problems')}",
        )


@check(lambda r: add(r["restored"][r["offices"][0][0]]["state"], "sold", 1))
def restore_is_whole(h):
    """The last backup, restored into a new cluster and left to come to rest."""
    world, kept = h.restored, h.backups[-1]["objects"]
    for pair in h.pairs:
        yield (
            len(shown := set.union(*(h.moved(id, world[id]) for id in pair))) == 1,
            f"{pair} came to rest with {shown} transfers",
        )
    seats = collections.Counter(op for id, _ in h.offices for op in store_of(world, id, "seats").values())
    stubs = {op: times for id in h.ledgers for op, times in store_of(world, id, "stubs").items()}
    yield not (wrong := difference(stubs, seats)), f"sales' sends (arrived, due): {wrong}"
    for id in h.agents:
        state = world[id]["state"]
        yield state["begun"] == state["ended"] and not state["misordered"], f"{id} came to rest as {state}"
        for to, sent in state["sent"].items():
            yield world[to]["state"]["got"].get(id) == sent, f"{to} did not get all of {id}'s {sent} sends"
    for id in h.ledgers:
        state, rows = world[id]["state"], store_of(world, id, "rows")
        fits = sorted(rows.values()) == list(range(1, state["rows"] + 1)) and state["rows"] >= kept[id]["state"]["rows"]
        yield fits and len(store_of(world, id, "bulk")) == 1000, f"{id} has {len(rows)} rows of {state['rows']}"
        yield set(store_of(world, id, "fired").values()) <= {"first", "second"}, f"a timer of {id} fired twice or early"
        fits = (state["inits"], state["upgrading"]) == (1, 0) and -1 not in store_of(world, id, "upgrades").values()
        yield fits and state["ticks"][0] > kept[id]["state"]["ticks"][0], f"{id} came to rest as {state}"


@check(lambda r: add(r["backups"][-1]["objects"][r["pairs"][0][1]]["items"], "coins", -1))
def backups_are_whole(h):
    trades, puts = h.trades(), grouped(h.done("put"), lambda it: it["id"])
    for backup in h.backups:
        objects = backup["objects"]
        for id in h.ledgers:
            n, stores, due = (
                objects[id]["state"]["rows"],
                objects[id]["stores"],
                sum(it["t1"] < backup["t0"] for it in puts[id]),
            )
            fits = (
                n >= due
                and stores.get("rows", [0, 0]) == [n, n * (n + 1) // 2]
                and stores.get("bulk") == [1000, 500500]
            )
            yield (
                fits,
                f"a backup has {n} rows of {id} in its state and {stores} in its stores, and {due} were acknowledged",
            )
        for id, _ in h.offices:
            yield (
                objects[id]["stores"].get("seats", [0])[0] == objects[id]["state"]["sold"],
                f"a backup's seats of {id} differ from its sales",
            )
        for pair in h.pairs:
            shown, due = (
                set.union(*(h.moved(id, objects[id]) for id in pair)),
                sum(it["t1"] < backup["t0"] for it in trades[pair[0]]),
            )
            yield (
                len(shown) == 1 and min(shown) >= due,
                f"a backup has {shown} transfers of {pair}, and {due} were acknowledged",
            )
        for item in ("coins", "gems"):
            total = sum(it["items"].get(item, 0) for id, it in objects.items() if id.endswith("bank"))
            yield total == 20, f"a backup's banks hold {total} {item}, not 20"
        for id, writes in h.writes.items():
            n = objects[id]["state"]["n"]
            yield all(it["t1"] >= backup["t0"] for it in writes[n:]), f"a backup lacks an acknowledged write to {id}"


@check(lambda r: next(it for it in r["backup_runs"] if it["is_done"]).update(is_done=False))
def backups_succeed(h):
    """No fault here keeps a shard down for as long as the command waits."""
    for it in h.backup_runs:
        faults = [fault["kind"] for fault in h.faults if fault["t0"] < it["t1"] and it["t0"] < fault["t1"]]
        yield it["is_done"], f"a backup failed after {it['t1'] - it['t0']:.1f} s of {faults}: {it['said'].strip()}"


@check(lambda r: add(next(it for it in r["calls"] if not it["code"]), "t0", -10))
def timeouts_not_hangs(h):
    paused = [it for it in h.faults if it["kind"] == "pause"]
    for it in h.calls + h.library:
        over = it["t1"] - it["t0"] - it["timeout_ms"] / 1000
        if over > HANG_SLACK:  # A paused node cannot answer its own callers.
            over -= h.stalled(it["t0"], it["t1"])
            over -= sum(
                max(0, min(it["t1"], f["t1"]) - max(it["t0"], f["t0"])) for f in paused if it["node"] in f["nodes"]
            )
        yield (
            over <= HANG_SLACK,
            f"{it['kind']} through node {it['node']} ran {over:.1f} s past its deadline: {it['code']}",
        )


def bystanders(h):
    for fault, t0, t1, spared in h.lone_faults():
        for it in h.calls + h.library:
            if t0 <= it["t0"] <= t1 and it.get("needs") and spared(it["needs"]) and it["node"] not in fault["failed"]:
                yield fault, it


def failure(call):
    """What went wrong for a request, apart from what it asked for and from bounds that may fail on a calm day too."""
    result = (call["body"] or {}).get("result")
    error = (
        call["code"]
        or isinstance(result, dict)
        and (
            result.get("error")
            or result.get("retries")
            or any("error" in result.get(name, {}) for name in ("read", "early", "late"))
            and "a read's"
        )
    )
    if error == "denied":
        error = call["body"]["error"]["message"]
    return None if error == "fumbled" or error == "stale" and call.get("bound") in (20, 100) else error


def moment(fault, t):
    since = f"{t - fault['t0']:.2f} s into" if t < fault["back"] else f"{t - fault['back']:.2f} s after"
    return f"{since} a {fault['name']} (nodes {fault['failed']})"


@check(lambda r: next(bystanders(History(r)))[1].update(code="overloaded"))
def bystanders_get_no_error(h):
    for fault, it in bystanders(h):
        yield (
            not failure(it),
            f"{it['kind']} of {it['needs']} through node {it['node']} got {failure(it)}, {moment(fault, it['t0'])}",
        )


def bench_seconds(h):
    """`bench` misses ids that lie deep in the arguments, so its bystanders' waits prove nothing. A failover causes no error."""
    for fault, t0, t1, _ in h.lone_faults():
        for bench in (it for it in h.benches if it["apart"] == fault["machine"] and fault["has_first_map"]):
            for second, row in enumerate(bench.get("bystanders", [])):
                if t0 - 1 < (t := bench["began_unix_ms"] / 1000 - bench["epoch"] + second) < t1:
                    yield fault, t, row


@check(lambda r: add(next(row for _, _, row in bench_seconds(History(r)) if not row["errors"]), "errors", 1))
def load_bystanders_get_no_error(h):
    for fault, t, row in bench_seconds(h):
        yield not row["errors"], f"the background load's bystanders had {row} in the second from {moment(fault, t)}"


@check(lambda r: add(next(bystanders(History(r)))[1], "t1", 1))
def bystanders_are_not_delayed(h):
    calm = grouped(
        (it for it in h.calls + h.library if h.calm[0] < it["t0"] and it["t1"] < h.calm[1]), lambda it: it["kind"]
    )
    usual = {
        kind: max(it["t1"] - it["t0"] - h.stalled(it["t0"], it["t1"]) for it in calls) for kind, calls in calm.items()
    }
    usual = collections.defaultdict(float, usual)  # A rare kind may have had no calm request, and gets only the slack.
    for fault, it in bystanders(h):
        took = it["t1"] - it["t0"]
        yield (
            took - h.stalled(it["t0"], it["t1"]) <= usual[it["kind"]] + BYSTANDER_SLACK,
            (
                f"{it['kind']} of {it['needs']} through node {it['node']} took {took * 1000:.0f} ms "
                f"(calm: {usual[it['kind']] * 1000:.0f}), {moment(fault, it['t0'])}"
            ),
        )


def well_into_faults(h):
    for fault, *_ in h.lone_faults():
        since, down = fault["t0"] + CARRY_ON_S, set(fault.get("down", []))
        for it in h.calls + h.library:
            if (
                since <= it["t0"] <= fault["back"]
                and it.get("needs")
                and down.isdisjoint(it["needs"])
                and it["node"] not in fault["failed"]
            ):
                yield fault, it


@check(lambda r: next(well_into_faults(History(r)))[1].update(code="timeout"))
def carries_on(h):
    for fault, it in well_into_faults(h):
        yield (
            not failure(h.as_since(it, fault["t0"] + CARRY_ON_S)),
            f"{it['kind']} of {it['needs']} through node {it['node']} got {failure(it)}, {moment(fault, it['t0'])}",
        )


def after_healing(h):
    return (it for it in h.calls + h.library if h.healed[0] <= it["t0"] <= h.healed[1] and it.get("needs"))


@check(lambda r: next(after_healing(History(r))).update(code="timeout"))
def healed_cluster_serves(h):
    for it in after_healing(h):
        yield not failure(it), f"{it['kind']} of {it['needs']} got {failure(it)}, seconds after the last fault"


def delay_mail(record):
    for it in record["streamed"]:
        if it.get("name") == "mail":
            it["data"]["at"] += 1000


@check(delay_mail)
def isolation_of_sends_and_watches(h):
    posts = {(it["agent"], it["to"], it["body"]["result"]): it["t1"] for it in h.done("post")}
    for fault, t0, t1, spared in h.lone_faults():
        for it in h.streamed:
            at = it["data"]["at"] / 1000 - it["epoch"] if it.get("name") in ("mail", "lost") else None
            if it.get("name") == "mail" and spared([it["id"], it["data"]["from"]]):
                sent = posts.get((it["data"]["from"], it["id"], it["data"]["number"]), 0)
                if t0 <= sent <= t1:
                    yield (
                        at - sent - h.stalled(sent, at) <= BYSTANDER_SLACK,
                        f"a send between healthy nodes took {at - sent:.3f} s, {moment(fault, sent)}",
                    )
            elif it.get("name") == "lost" and t0 <= at <= t1 and spared([it["id"], it["data"]["id"]]):
                yield (
                    h.stalled(at - 0.3, at) > 0.1,
                    f"{it['id']} lost its watch on {it['data']['id']}, {moment(fault, at)}",
                )


@check(lambda r: r["panics"].append("node-1.log: panicked"))
def processes_stay_up(h):
    yield not h.panics, f"{h.panics}"
    yield not h.dead, f"these ended by themselves: {h.dead}"
    for it in h.stops:  # A node has 3 s to hand over, and its switch waits 5 s for it.
        took = it["t1"] - it["t0"] - h.stalled(it["t0"], it["t1"])
        yield (
            took < 5 + HANG_SLACK and not any(it["codes"]),
            f"machine {it['machine']} took {took:.1f} s to stop, and exited with {it['codes']}",
        )
