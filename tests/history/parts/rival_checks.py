"""The checks of the second load, in the same form as those of the first."""

import collections
import copy
import functools
import itertools

from . import checks
from .history import Frontier, History, grouped
from .rivals import IN_DOUBT, NOT_DONE

CHECKS = []
check = functools.partial(checks.check, checks=CHECKS)
MARKING = [
    "buy",
    "restock",
    "move",
    "order",
    "deal",
    "enter",
    "nap",
    "post",
    "alarm",
    "purchase",
    "refund",
    "spin",
    "poke",
    "ring",
    "plant",
    "wind",
]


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


# -- rules that the last state must keep by itself, and so a restored one too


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


# -- the checks


def in_real_time(h, *kinds):
    """A record comes after all that were known before it was asked for. One who is turned away saw a value that stood then."""
    for (id, name), calls in grouped(
        (it for it in h.done(*kinds) if "chain" in it["body"]["result"]),
        lambda it: (it["id"], it["body"]["result"]["chain"]),
    ).items():
        known, marks = Frontier((it["t1"], it["body"]["result"]["serial"]) for it in calls), h.end.chains(id)[name]
        values = [h.world[id]["state"].get("left", 0)] + [it["after"] for it in marks]
        for it in calls:
            told = it["body"]["result"]
            fits = (
                told["serial"] >= known.before(it["t0"]) and values[told["serial"] :][:1] == [told["before"]]
                if "idle" in told
                else told["serial"] > known.before(it["t0"])
            )
            yield fits, f"{said(it)} was told {told} when record {known.before(it['t0'])} was known"


def may_fail_with(it):
    message, args = it["body"]["error"]["message"], it.get("args", {})
    return {
        "denied": message.startswith("fumbled") and args.get("fumble") or it.get("is_moody"),
        "insufficient": it.get("is_moody"),
        "conflict": it["kind"] == "nap" and (args["lock"] or not args["holds"]) or "if_version" in it,
        "partial": True,
    }.get(it["code"])


@check(
    lambda r: last(r, "purchase", lambda it: "sales" in str(it["body"])).update(
        code="overloaded", body={"error": {"message": ""}}
    )
)
def answers_tell_the_truth(h):
    """What was acknowledged is there once, as it was told. What was refused left no trace anywhere."""
    yield from h.end.oddities("twice")
    traces = h.end.traces
    for op, it in h.ops.items():
        if it["kind"] not in MARKING or it["fate"] == "unknown":
            continue
        mark, found = h.end.store(it["target"] if it["kind"] == "ring" else it["id"], "marks").get(op), traces.get(op)
        if it["fate"] == "not done":
            yield (
                not found,
                f"{said(it)} got only {[(t['code'], t['body']['error']['message']) for t in it['tries']]}, and left {found}",
            )
        elif it["code"]:
            yield may_fail_with(it), f"{said(it)} ended in {it['body']}"
            yield mark is None or it["code"] == "partial", f"{said(it)} got {it['body']}, and left {mark}"
        elif it["kind"] in ("poke", "ring"):
            yield mark is True, f"{said(it)} was acknowledged, and is not there"
        else:
            told = it["body"]["result"]
            yield mark == (None if "idle" in told else told), f"{said(it)} was told {told}, and left {mark}"
    for op in traces.keys() - h.ops.keys():
        yield " to " in traces[op][0][3], f"nothing that may apply asked for {traces[op]}"
    for id, target in h.groups["usher"]:
        fates = collections.Counter(
            it["code"] if it["code"] in (None, "partial") else it["fate"]
            for it in h.ops.values()
            if it.get("target") == target
        )
        n = h.end.objects[target]["state"]["n"]
        yield (
            fates[None] <= n <= fates[None] + fates["unknown"],
            f"{target} counts {n} writes and calls, after {dict(fates)}",
        )
    for giver, taker in h.groups["gift"]:
        codes, gold = (
            collections.Counter(it["code"] for it in h.by_kind["gift"] if it["id"] == giver),
            h.end.objects[taker]["items"].get("gold", 0),
        )
        yield codes[None] <= gold <= codes[None] + codes["timeout"], f"{taker} has {gold} gold, after {dict(codes)}"


def outcome(it):
    return it["code"] or (it["body"].get("result"), it["body"]["version"])


@check(lambda r: r["calls"].append(dict(last(r, "buy", lambda it: it["key"]), body={"version": 1}, t1=1e12)))
def keys_give_one_outcome(h):
    for it in (it for it in h.ops.values() if len(it["tries"]) > 1 and it["fate"] == "told"):
        for other in it["tries"]:
            if other["code"] not in IN_DOUBT + NOT_DONE:
                yield (
                    outcome(other) == outcome(it),
                    f"{said(it)} got {it['body']}, and by {other.get('session', 'HTTP')} {other['body']}",
                )


@check(lambda r: a_mark(r, "shop", lambda it: it["serial"] > 1).update(serial=1))
def shops_never_oversell(h):
    yield from shop_rules(h.end)
    yield from in_real_time(h, "buy", "restock", "purchase")


@check(lambda r: a_mark(r, "bank", lambda it: it["before"] > 0).update(before=0))
def banks_never_overdraw(h):
    yield from bank_rules(h.end)
    yield from in_real_time(h, "move")


@check(lambda r: a_mark(r, "hub", lambda it: it["tries"] > 1).update(seen="timeout"))
def calls_back_run_inside(h):
    yield from call_back_rules(h.end)
    yield from in_real_time(h, "order")


@check(lambda r: checks.add(r["final"]["objects"][r["groups"]["stall"][0][1][0]]["items"], "apple", 1))
def goods_add_up(h):
    yield from goods_rules(h.end)


@check(lambda r: a_mark(r, "broker", lambda it: it["first"] == "ok").update(again="ok"))
def two_trades_and_offers(h):
    yield from broker_rules(h.end)
    yield from in_real_time(h, "deal")
    for id, supplier, _ in h.groups["broker"]:  # An error undoes a turn's first trade. One that ended a turn stands.
        fumbles = [
            it
            for it in h.ops.values()
            if it["kind"] == "deal" and it["id"] == id and it["args"]["fumble"] and it["fate"] != "not done"
        ]
        legs = [
            it["body"]["error"]["message"].split()[1:] if it["code"] == "denied" else ["?", "?", "ok"] for it in fumbles
        ]
        low, high = (
            sum(it[0] == it[2] == "ok" for it in legs),
            sum(it[2] == "ok" and it[:2] != ["denied"] * 2 for it in legs),
        )
        pearls = h.end.objects[supplier]["items"].get("pearl", 0)
        yield (
            low <= pearls <= high,
            f"{supplier} has {pearls} pearls from handlers that then failed, not {low} to {high}",
        )
    for op, it in h.ops.items():
        if it["kind"] == "deal":
            legs, args = (
                [leg for leg in ("first", "again", "second") if f"{op}:{leg}" in h.end.store(it["id"], "moves")],
                it["args"],
            )
            yield (
                not ((args["draw"] or args["price"] > 1) and {"first", "again"} & set(legs)),
                f"{said(it)} with {args} traded beyond its offer",
            )
            yield (
                args["fumble"] or not legs or op in h.end.store(it["id"], "marks"),
                f"{said(it)} made the trades {legs}, and did not finish",
            )


@check(lambda r: checks.add(r["final"]["objects"][first_of(r, "vault")]["state"], "naps", -1))
def locks_and_sleeps(h):
    yield from lock_rules(h.end)
    yield from in_real_time(h, "enter", "nap")


@check(lambda r: checks.add(r["final"]["objects"][r["groups"]["garden"][0][2][0]]["items"], "petal", 1))
def spawns_and_pickups(h):
    yield from garden_rules(h.end)
    for it in h.by_kind["pick"]:
        picker = h.end.store(it["garden"], "marks").get(it["id"].split(":")[1] + ":gone", {}).get("by")
        yield (
            it["code"] in IN_DOUBT or (picker == it["args"]["by"]) == (not it["code"]),
            f"{it['args']['by']} got {it['body']} at {it['id']}, which {picker} picked",
        )


def note(kind):
    def doctor(record):
        for id in record["final"]["objects"]:
            store(record, id, "oddities")[kind + " o1"] = "doctored"

    return doctor


@check(note("prize"))
def calls_back_record_for_their_cause(h):
    """A check and a call, where the call back makes the record."""
    yield from h.end.oddities("prize")


@check(note("armed"))
def offers_respect_claims(h):
    """A count and a call, where the call buys with `opts.offer`."""
    yield from h.end.oddities("armed")


@check(note("repeat"))
def watches_do_not_repeat(h):
    yield from h.end.oddities("repeat")


@check(lambda r: last(r, "visit", lambda it: it["body"]["result"] == "not_found")["body"].update(result="still there"))
def scripts_see_what_they_destroy(h):
    for it in h.answered("visit"):
        yield (
            it["body"]["result"] != "still there",
            f"{it['id']} read an object that its own finished call had destroyed",
        )


@check(lambda r: store(r, first_of(r, "shop"), "oddities").update({"shape o1": "code 1 met state 2"}))
def no_old_code_on_new_state(h):
    yield from upgrade_rules(h.end)
    for it in h.answered("burst"):
        if "place" in (told := it["body"].get("result") or {}):
            yield told["fits"], f"{said(it)} ran before `_init` or `_upgrade`, or after two"


@check(lambda r: next(it for it in r["final"]["listed"].values() if it).pop())
def failed_deliveries(h):
    yield from delivery_rules(h.end)


@check(
    lambda r: next(it for it in store(r, r["groups"]["courier"][0][1], "marks").values() if "due" in it).update(got=-1)
)
def calls_follow_sends(h):
    yield from send_lane_rules(h.end)


@check(lambda r: a_mark(r, "courier", lambda it: it.get("number", 0) > 3 and it["ms"] == 30).update(place=1))
def timers_keep_order(h):
    yield from timer_lane_rules(h.end)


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


@check(lambda r: next(it for id, it in r["final"]["half_done"].items() if it and id.endswith("shop")).pop())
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
            yield times == bool(error.get("had_effect")), f"{said(call)} got {error}, and is listed {times} times"
    for (id, name, op), times in listed.items():
        it = h.ops.get(op)
        if it and (it["id"], it["kind"]) == (id, name):
            yield times == 1 and it["code"] and it["fate"] != "not done", f"{said(it)} got {it['body']}, and is listed"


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


@check(lambda r: last(r, "burst", lambda it: it["does"] == "step")["body"]["result"].update(w=1e12))
def client_order(h):
    """A write, or an event that never waits, comes before all that its client sent later. So do one avatar's events among themselves."""
    for id, calls in grouped(h.by_kind["burst"], lambda it: it["id"]).items():
        w = version = place = 0
        places, is_made = collections.defaultdict(int), False
        for it in sorted(calls, key=lambda it: it["sent"]):
            does, body = it["does"], it["body"]
            is_made |= does == "create" and not it["code"]
            if it["code"]:
                yield (
                    it["code"] in IN_DOUBT + NOT_DONE
                    or it["code"] == "not_found"
                    and not is_made
                    and id not in h.world,
                    f"a {does} at {id} got {body}",
                )
            elif does == "write":
                yield (
                    body["version"] > version,
                    f"write {it['k']} to {id} got version {body['version']}, before an earlier request's {version}",
                )
                w, version = it["k"], body["version"]
            elif does != "create":
                told = body.get("result") or body["state"]
                yield told["w"] >= w, f"{does} {it['k']} at {id} passed write {w}, and saw {told['w']}"
                if does in ("step", "see"):
                    yield told["w"] < it["k"], f"{does} {it['k']} at {id} was passed by write {told['w']}"
                if does not in ("get", "see"):
                    yield (
                        told["place"] > max(place, places[it["avatar"]]),
                        f"{does} {it['k']} at {id} came {told['place']}th, before an earlier event",
                    )
                    places[it["avatar"]] = told["place"]
                    place = told["place"] if does == "step" else place


@check(lambda r: next(it for it in r["calls"] if it["kind"] == "trespass").update(code=None))
def roles_are_kept(h):
    for it in h.by_kind["trespass"]:
        yield (
            it["code"] in ("denied", *IN_DOUBT, *NOT_DONE),
            f"{it['role']} asked {it['request']} by {it.get('session', 'HTTP')}, and got {it['body']}",
        )
    for id, it in h.end.objects.items():
        yield not {"meddled", "_meddled"} & it["state"].keys(), f"a forbidden write reached {id}"


@check(
    lambda r: last(r, "peek", lambda it: it["session"] == "bob" and it["id"].endswith("beacon"))["body"]["state"][
        "deep"
    ].update(_secret="hush")
)
def private_fields_stay_private(h):
    for it in beacon_views(h):
        is_own = not it["watcher"].endswith("spy") if "watcher" in it else it["session"] == "alice"
        yield is_own or "hush" not in str(it["state"]), f"{it['by']} showed {it['state']}"


@check(
    lambda r: next(it for it in r["calls"] if it["kind"] == "last probe" and it["code"] == "denied").update(code=None)
)
def revoked_tokens_stay_dead(h):
    """A node that has once refused a token never takes it again."""
    for (id, node), probes in grouped(h.by_kind["probe"], lambda it: (it["role"], it["node"])).items():
        refused = min((it["t1"] for it in probes if it["code"] == "denied"), default=1e12)
        for it in (it for it in probes if it["t0"] > refused):
            faults = [fault["kind"] for fault in h.faults if node in fault["nodes"] and fault["t0"] < it["t1"]]
            yield (
                it["code"],
                f"node {node} served a revoked token {it['t0'] - refused:.1f} s after it had refused it; its last fault was {faults[-1:]}",
            )
    for it in h.by_kind["last probe"]:
        is_live = it["role"] in h.live
        yield (
            it["code"] == (None if is_live else "denied") and (it["role"] in h.listed_tokens) == is_live,
            (
                f"at the end node {it['node']} answered {it['code']} to a token that is {'live' if is_live else 'revoked'}"
            ),
        )


@check(lambda r: r["final"]["left"].update(open_trades=1))
def nothing_is_left(h):
    yield from rest_rules(h.end)


@check(lambda r: last(r, "buy", lambda it: it.get("is_errand")).update(code="timeout"))
def no_object_is_stuck(h):
    for it in h.calls:
        if it.get("is_errand"):
            yield (
                it["code"] not in (*IN_DOUBT, *NOT_DONE, "partial"),
                f"on the idle cluster, {said(it)} got {it['body']}",
            )


def forget_a_restored_mark(record):
    it = next(it for it in record["calls"] if it["kind"] == "post" and not it["code"])
    store(record, it["id"], "marks", record["restored"][-1]).pop(it["op"])


@check(forget_a_restored_mark)
def restore_keeps_the_rules(h):
    for backup in h.restored:
        w = World(h.world, backup)
        for rules in STATE_RULES:
            yield from rules(w)
        for it in h.done(*MARKING):
            if it["t1"] < backup["t0"] and (mark := h.end.store(it["id"], "marks").get(it["op"])):
                yield (
                    w.store(it["id"], "marks").get(it["op"]) == mark,
                    f"{said(it)} was acknowledged before the backup, which lacks it",
                )
        for again in backup["resent"]:
            it = h.ops[again["op"]]
            if it["fate"] == "told" and it["t1"] < backup["t0"]:
                yield (
                    outcome(again) == outcome(it),
                    f"{said(it)} got {it['body']}, and after the restore {again['body']}",
                )


@check(lambda r: r["counters"].clear())
def fast_paths_ran(h):
    """Not a promise. Without these, the run would say nothing of them."""
    for name in ("trades_foreseen", "shortcuts_sent"):
        yield any(it[name] for it in h.counters.values()), f"no node counted {name}"
    offers = grouped((it for it in h.by_kind["purchase"] if it.get("is_moody")), lambda it: it["avatar"])
    rivals = (pair for calls in offers.values() for pair in itertools.pairwise(sorted(calls, key=lambda it: it["t0"])))
    yield (
        any(two["t0"] < one["t1"] and {one["code"], two["code"]} == {None, "insufficient"} for one, two in rivals),
        "no two offers of one buyer were open at once, with coins for only one",
    )


def only_peeks(h):
    h = copy.copy(h)
    h.calls = [it | {"needs": it["peeks_at"]} for it in h.calls if "peeks_at" in it]
    return h


def delay_peeks(record):
    for it in record["calls"]:
        it["t1"] += "peeks_at" in it and it["t0"] > record["calm"][1]


@check(delay_peeks)
def peeks_are_not_disturbed(h):
    for function in (checks.bystanders_get_no_error, checks.bystanders_are_not_delayed, checks.carries_on):
        yield from function(only_peeks(h))


def for_rivals(doctor):
    """The first load's doctors read a record as that load's."""

    def doctored(record):
        checks.History = RivalHistory  # Each check runs in a process of its own.
        doctor(record)

    return doctored


SHARED = "background-load-is-right timeouts-not-hangs bystanders-get-no-error load-bystanders-get-no-error bystanders-are-not-delayed carries-on healed-cluster-serves processes-stay-up"
CHECKS += [(name, function, for_rivals(doctor)) for name, function, doctor in checks.CHECKS if name in SHARED.split()]
