"""Rules that the second load's last state must keep by itself, and so a restored one too."""

import collections
import itertools

from .history import NOT_DONE, grouped


def chain_rules(w, scripts, ends):
    """Each record must begin where the one before it ended, as if the handlers had run one at a time."""
    for id in w.running(*scripts):
        for name, marks in w.chains(id).items():
            value = w.start[id]["state"].get("left", 0)
            for serial, it in enumerate(marks, 1):
                yield (
                    (it["serial"], it["before"]) == (serial, value) and it["after"] >= 0,
                    f"record {serial} of {id} follows {value}, and is {it}",
                )
                value = it["after"]
            yield ends(id, name) == value, f"{id} ended with {ends(id, name)} {name}, and its records with {value}"


def paid_rules(w, scripts):
    for id in w.running(*scripts):
        recorded = {
            op
            for op, it in w.store(id, "marks").items()
            if "restock" not in it and it.get("after", 0) - it.get("before", 0) != 2 or "bank" in id
        }
        yield (
            not (wrong := recorded ^ w.store(id, "moves").keys()),
            f"{id} has a trade or a record, and not both, for {sorted(wrong)[:5]}",
        )


def shop_rules(w):
    yield from chain_rules(
        w, ["shop", "stall"], lambda id, name: w.objects[id]["state"]["left" if name == "stock" else "sold"]
    )
    yield from paid_rules(w, ["shop", "stall"])


def bank_rules(w):
    yield from chain_rules(w, ["bank"], lambda id, name: w.store(id, "accounts")[name]["balance"])
    yield from paid_rules(w, ["bank"])


def call_back_rules(w):
    yield from chain_rules(w, ["hub"], lambda id, name: w.objects[id]["state"]["serial"])
    for id in w.running("hub"):
        marks = w.store(id, "marks")
        for it in w.chains(id)["orders"]:
            if isinstance(it["seen"], str):  # The call back has 20 s, so only a wait for its own cause can time it out.
                yield it["seen"].removeprefix("call ") in NOT_DONE, f"{id} did not get its call back: {it}"
            else:
                yield (
                    it["seen"] == it["before"] == marks.get(it["op"] + ":back") and it["confirmed"],
                    f"a call back did not run inside its cause at {id}: {it}",
                )
        backs = sum(op.endswith(":back") for op in marks)
        yield (
            backs == w.objects[id]["state"]["confirms"],
            f"{id} counts {w.objects[id]['state']['confirms']} of {backs} calls back",
        )


def goods_rules(w):
    books = {id: collections.Counter(it["items"]) for id, it in w.start.items()}
    for id in w.objects:
        for it in w.store(id, "moves").values():
            for item in ("coins", "apple"):
                books[id][item] += it[item]
                books[it["with"]][item] -= it[item]
    for id, due in books.items():
        has = [
            w.objects[id]["items"].get("coins", 0) + w.objects[id]["state"].get("burnt", 0),
            w.objects[id]["items"].get("apple", 0),
        ]
        yield (
            has == [due["coins"], due["apple"]],
            f"{id} has {has} coins and apples, and the scripts' records give it {dict(due)}",
        )
    for item in ("gold", "pearl"):
        now, before = (sum(it["items"].get(item, 0) for it in objects.values()) for objects in (w.objects, w.start))
        yield now == before, f"the world has {now} of {item}, and began with {before}"


def broker_rules(w):
    yield from chain_rules(w, ["broker"], lambda id, name: w.objects[id]["state"]["deals"])
    for id in w.running("broker"):
        for it in w.chains(id)["deals"]:
            legs = {leg: it[leg] == "ok" for leg in ("first", "again", "second") if leg in it}
            fits = all((f"{it['op']}:{leg}" in w.store(id, "moves")) == is_ok for leg, is_ok in legs.items())
            yield fits and not (legs["first"] and legs.get("again")), f"{id} recorded {it}"


def lock_rules(w):
    yield from chain_rules(w, ["vault"], lambda id, name: w.objects[id]["state"][name])
    yield from w.oddities("lock")
    for id in w.running("vault"):
        marks = w.store(id, "marks")
        for op in (it.removesuffix(":begun") for it in marks if it.endswith(":begun")):
            yield (
                marks.get(op, {}).get("version") == marks[op + ":begun"],
                f"{op} began at {id} on code {marks[op + ':begun']}, and ended as {marks.get(op)}",
            )


def upgrade_rules(w):
    yield from w.oddities("shape")
    for id in w.running("shop", "bank", "hub"):
        state = w.objects[id]["state"]
        notes = sum(op.startswith(id + " to") for op in w.store(state["clerk"], "marks"))
        yield (
            state["upgrades_begun"] == state["upgrades_ended"] == notes,
            f"{id} ended as {state}, and its upgrades made {notes} calls",
        )


def delivery_rules(w):
    yield from w.oddities("timer")
    posted = {
        op: it for id in w.running("office") for op, it in w.store(id, "marks").items() if not op.endswith(":got")
    }
    for box in w.running("office"):
        due, marks = {op: it for op, it in posted.items() if it["box"] == box}, w.store(box, "marks")
        got = {op.removesuffix(":got"): place for op, place in marks.items() if op.endswith(":got")}
        yield (
            not (wrong := got.keys() ^ due.keys()),
            f"{box} lacks, or should not have, the sends and timers {sorted(wrong)[:5]}",
        )
        listed, bad = (
            sorted(it["args"]["op"] for it in w.listed[box]),
            sorted(op for op, it in due.items() if it["bad"]),
        )
        yield (
            listed == bad,
            f"{box} lists failures wrongly: {[it for it in w.listed[box] if it['args']['op'] not in bad][:2]}; missing {set(bad) - set(listed)}",
        )
        sends = sorted(
            (it["number"], got[op]) for op, it in due.items() if "number" in it and not it["bad"] and op in got
        )
        for one, two in itertools.pairwise(sends):
            yield one[1] < two[1], f"{box} took send {two[0]} before send {one[0]}"


def watch_rules(w):
    yield from w.oddities("watch")
    for id in w.running("watcher", "spy"):
        state = w.objects[id]["state"]
        beacon = w.objects[state["beacon"]]
        yield (
            (state["version"], state["n"], state["inside"]) == (beacon["version"], beacon["state"]["n"], False),
            (f"{id} ended as {state}, and its beacon at version {beacon['version']}"),
        )


def garden_rules(w):
    petals = collections.Counter()
    for id in w.running("garden"):
        marks = w.store(id, "marks")
        for op in (op for op in marks if not op.endswith(":gone")):
            yield (
                (gone := marks.get(op + ":gone")) and gone["inits"] == 1 and gone["petals"] <= 1,
                f"flower {op} of {id} ended as {gone}",
            )
        for op, gone in marks.items():
            if op.endswith(":gone"):
                yield op.removesuffix(":gone") in marks, f"{id} never planted {op}"
                petals.update({gone["to"]: gone["petals"]})
                petals.subtract({id: gone["petals"]})
    for id, it in w.objects.items():
        has, due = it["items"].get("petal", 0), w.start[id]["items"].get("petal", 0) + petals[id]
        yield has == due, f"{id} has {has} petals, and its flowers' records give it {due}"


def send_lane_rules(w):
    yield from w.oddities("lane")
    for id in w.running("courier"):
        for op, it in w.store(id, "marks").items():
            if op.endswith(":tally"):
                yield it["got"] >= it["due"], f"call {op} found {it['got']} of the {it['due']} sends before it at {id}"
    sent, got = (sorted(w.objects[id]["state"][name] for id in w.running("courier")) for name in ("sent", "got"))
    yield sent == got, f"the couriers sent {sent} parcels, and the depots got {got}"


def timer_lane_rules(w):
    """A timer falls due before one that is set later with no shorter delay. Its turn's others go by their delays."""
    for id in w.running("courier"):
        strikes = [it | {"turn": op.split(":")[0]} for op, it in w.store(id, "marks").items() if "place" in it]
        wound, latest = w.objects[id]["state"]["wound"], collections.defaultdict(int)
        yield len(strikes) == wound, f"{id} set {wound} timers, and {len(strikes)} fired"
        for it in sorted(strikes, key=lambda it: it["number"]):
            ahead = max((place for ms, place in latest.items() if ms <= it["ms"]), default=0)
            yield it["place"] > ahead, f"{id} fired {it} before an earlier timer, which came {ahead}th"
            latest[it["ms"]] = max(latest[it["ms"]], it["place"])
        for timers in grouped(strikes, lambda it: it["turn"]).values():
            places = [it["place"] for it in sorted(timers, key=lambda it: (it["ms"], it["number"]))]
            yield places == sorted(places), f"{id} fired one turn's timers out of order: {timers}"


def list_rules(w):
    """A teller always fails. It is listed once if any of it stands, and nothing stands of its last turn."""
    tellers = set(w.running("teller"))
    listed = collections.Counter(it["args"]["op"] for id in tellers for it in w.half_done[id])
    for op, traces in w.traces.items():
        if any(id in tellers for _, id, _, _ in traces):
            yield listed[op] == 1, f"{op} left {traces}, and is listed {listed[op]} times"
            yield not any(key.endswith(":undone") for *_, key in traces), f"the failed turn of {op} left {traces}"


def rest_rules(w):
    yield (
        not any(w.left.values()),
        f"at rest the nodes still hold { ({name: n for name, n in w.left.items() if n}) }; failures: {w.strays}",
    )


STATE_RULES = [
    lambda w: w.oddities("twice"),
    shop_rules,
    bank_rules,
    call_back_rules,
    goods_rules,
    broker_rules,
    lock_rules,
    upgrade_rules,
    delivery_rules,
    watch_rules,
    garden_rules,
    send_lane_rules,
    timer_lane_rules,
    list_rules,
    rest_rules,
]
