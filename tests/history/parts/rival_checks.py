"""The checks of the second load, in the same form as those of the first."""

import collections
import copy
import functools
import itertools

from . import checks, effect_checks, view_checks
from .history import IN_DOUBT, NOT_DONE, Frontier, grouped
from .rival_history import RivalHistory, World, a_mark, first_of, last, said, store
from .state_rules import (
    STATE_RULES,
    bank_rules,
    broker_rules,
    call_back_rules,
    delivery_rules,
    garden_rules,
    goods_rules,
    lock_rules,
    rest_rules,
    send_lane_rules,
    shop_rules,
    timer_lane_rules,
    upgrade_rules,
)

CHECKS = effect_checks.CHECKS + view_checks.CHECKS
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
        "conflict": it["kind"] == "nap"
        and args["effect"]
        and (args["lock"] or not args["holds"])
        or "if_version" in it,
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
            found = [row for row in found or [] if not row[3].endswith(":saw")]  # A `follow` of its own made that.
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


@check(lambda r: r["final"]["background"].append([{"error": {"code": "overloaded"}}]))
def background_handlers_run_to_their_end(h):
    """A fault may time out a handler's own write or call. Nothing else may end one half-way, and its caller must hear."""
    listed = [it for entries in h.final["background"] for it in entries]
    for it in listed:
        yield it["error"]["code"] == "timeout", f"a handler of the background load ended half-way: {it}"
    errors = sum(row["errors"] for bench in h.benches for row in bench.get("timeline", []))
    yield len(listed) <= errors, f"{len(listed)} handlers ended half-way, and only {errors} requests failed"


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


SHARED = "backups-succeed background-load-is-right timeouts-not-hangs bystanders-get-no-error load-bystanders-get-no-error bystanders-are-not-delayed carries-on healed-cluster-serves processes-stay-up"
CHECKS += [(name, function, for_rivals(doctor)) for name, function, doctor in checks.CHECKS if name in SHARED.split()]
