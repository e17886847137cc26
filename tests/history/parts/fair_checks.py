"""The checks of the third load, in the same form as those of the first."""

import collections
import functools
import itertools
import json

from . import checks
from .checks import add
from .fair import is_final
from .history import IN_DOUBT, NOT_DONE, History, grouped

CHECKS = [it for it in checks.CHECKS if it[0] in ("backups-succeed", "timeouts-not-hangs", "processes-stay-up")]
check = functools.partial(checks.check, checks=CHECKS)

MARKING = ("sell", "brew", "melt", "swap", "cry", "ask", "tally")
NEVER = 1e12


class World:
    """One moment of the world. It must hold all that was acknowledged before `t0`."""

    def __init__(self, name, contents):
        self.__dict__.update({"t0": NEVER} | contents, name=name)

    def store(self, id, name):
        return self.objects[id]["stores"].get(name, {})

    def log(self, id):
        return [entry for _, entry in sorted(self.store(id, "log").items())]

    def named(self, name):
        return [id for id in self.objects if f":{name}" in id]


class FairHistory(History):
    def __init__(self, record):
        self.__dict__.update(record)
        self.end, self.copy = World("the end", self.final), World("the restored world", self.restored)
        self.at_rest = [self.end, self.copy]
        self.saved = [World(f"backup {at}", it) for at, it in enumerate(self.backups)]

    def resting(self, name):
        return [(w, id) for w in self.at_rest for id in w.named(name)]

    def sent(self, *kinds):
        return [it for it in self.ops.values() if it["kind"] in kinds and not it["is_restored"]]

    def done(self, *kinds):
        return [it for it in self.sent(*kinds) if not it["code"]]


def an_op(record, kind, test=lambda it: not it["code"]):
    return next(it for it in record["ops"].values() if it["kind"] == kind and test(it))


def an_object(world, name):
    return next(it for id, it in world["objects"].items() if name in id)


def moves(op, result):
    """What a request that was done has moved, as (from, to, items). Mints come from None, and burns go there."""
    id, args, avatar = op["id"], op["args"], op.get("avatar")
    if op["kind"] == "sell":
        yield from [(avatar, id, {"coins": args["price"]}), (None, avatar, {result: 1})]
        yield id, args["partner"], {"coins": args["share"]}
    elif op["kind"] == "brew":
        yield from [(avatar, id, {"coins": args["price"]}), (None, avatar, {"alice/potion": args["count"]})]
        for partner, receipt in zip(args["partners"], result):
            yield from [(id, partner, {"coins": args["share"]}), (None, partner, {receipt: 1})]
    elif op["kind"] == "melt":
        yield from [(avatar, None, {args["sword"]: 1}), (id, avatar, {"coins": 5})]
    elif op["kind"] == "swap":
        for leg in args["legs"]:
            yield from [(leg["with"], id, leg["take"]), (id, leg["with"], leg.get("give", {}))]


def ledger(h, w):
    """What each object should hold, by the marks in this world."""
    owed = {id: collections.Counter(it["items"]) for id, it in h.world.items()}
    for id, it in w.objects.items():
        owed[id].update({"coins": it["state"].get("coins", 0), "alice/potion": it["state"].get("potion", 0)})
    for id in w.named("smith") + w.named("window"):
        for op, result in w.store(id, "marks").items():
            for giver, taker, items in moves(h.ops[op], result):
                owed.get(giver, collections.Counter()).subtract(items)
                owed.get(taker, collections.Counter()).update(items)
    return owed


def surplus(held, owed):
    return {name: more for name in {*held, *owed} if (more := held.get(name, 0) - owed.get(name, 0))}


def strand_a_partner(record):
    add(an_object(record["final"], ":till")["items"], "coins", -1)
    add(an_object(record["final"], ":smith")["items"], "coins", 1)


@check(strand_a_partner)
def sales_pay_all_or_none(h):
    for w in h.at_rest + h.saved:
        for id, owed in ledger(h, w).items():
            wrong = surplus(w.objects[id]["items"], owed)
            yield not wrong, f"in {w.name}, {id} holds {wrong} more than its trades gave it"


@check(lambda r: add(an_object(r["backups"][-1], "buyer")["items"], "alice/potion", 1))
def totals_are_mints_less_burns(h):
    for w in h.at_rest + h.saved:
        held, made = collections.Counter(), collections.Counter()
        for id, owed in ledger(h, w).items():
            held.update(w.objects[id]["items"])
            made.update(owed)
        wrong = surplus(held, made)
        yield not wrong, f"{w.name} holds {wrong} more than was minted and not burned"
    for id, writes in grouped(h.sent("write"), lambda it: it["id"]).items():
        for field in ("coins", "potion", "n"):
            told = sum(it["add"].get(field, 0) for it in writes if not it["code"])
            found = h.end.objects[id]["state"].get(field, 0)
            yield told == found, f"acknowledged writes added {told} to {field} of {id}, which has {found}"


def copy_a_sword(record):
    sword, properties = next(iter(an_object(record["restored"], "buyer")["properties"].items()))
    an_object(record["restored"], ":gate").update(items={sword: 1}, properties={sword: properties})


@check(copy_a_sword)
def serials_are_unique(h):
    makers = {}
    for w in h.at_rest + h.saved:
        living = collections.Counter()
        for op, result in (it for id in w.named("smith") for it in w.store(id, "marks").items()):
            for giver, _, items in moves(h.ops[op], result):
                for name in (it for it in items if "#" in it):
                    living[name] += -1 if giver else 1
                    if not giver and makers.setdefault(name, op) != op:
                        yield False, f"{name} was minted by {op} and by {makers[name]}"
        held = grouped(((name, id) for id, it in w.objects.items() for name in it["items"]), lambda it: it[0])
        for name in {*living, *(it for it in held if "#" in it)}:
            found = [(w.objects[id]["items"][name], w.objects[id]["properties"].get(name)) for _, id in held[name]]
            is_right = living[name] >= 0 and found == [(1, {"op": makers.get(name)})] * living[name]
            yield is_right, f"in {w.name}, {living[name]} of {name} should exist; found {held[name]} as {found}"


@check(lambda r: an_op(r, "brew").update(code="insufficient"))
def answers_match_marks(h):
    for it in (it for it in h.ops.values() if it["kind"] in MARKING):
        mark = h.at_rest[it["is_restored"]].store(it["id"], "marks").get(it["op"])
        yield mark == (None if it["code"] else it["body"]["result"]), f"{it} left the mark {mark}"


@check(lambda r: an_object(r["backups"][-1], ":smith")["stores"]["marks"].clear())
def backups_hold_the_fair(h):
    done = h.done(*MARKING)
    for w in [*h.saved, h.copy]:
        lost = [it for it in done if it["t1"] < w.t0 and it["op"] not in w.store(it["id"], "marks")]
        yield not lost, f"{w.name} lacks {len(lost)} that were acknowledged before it, such as {lost[:1]}"


@check(lambda r: r["calls"].append(dict(checks.latest(r, "sell"), body={"result": "another"})))
def resends_get_one_outcome(h):
    outcomes = collections.defaultdict(set)
    for it in (it for it in h.calls if "op" in it and it["body"]):
        for at, answer in enumerate(it["body"].get("results", [it["body"]])):
            if is_final(answer):
                outcome = answer["error"]["code"] if "error" in answer else json.dumps(answer, sort_keys=True)
                outcomes[it["kind"], it["op"], at].add(outcome)
    for request, told in outcomes.items():
        yield len(told) == 1, f"{request} had the outcomes {told}"


def trade_after_a_withdrawal(record):
    withdrawal = an_op(record, "withdraw", lambda it: it["body"].get("withdrawn"))["op"]
    record["ops"][next(it for it in record["windows"] if withdrawal in it)[-1]]["code"] = None


@check(trade_after_a_withdrawal)
def withdrawn_offers_never_trade(h):
    """Each offer ends in one trade or one withdrawal."""
    for ops in ([h.ops[op] for op in it] for it in h.windows):
        ends = [(it["kind"], it["op"]) for it in ops if not it["code"] and it["body"].get("withdrawn", True)]
        yield len(ends) == 1, f"an offer ended in {ends}, of {[(it['kind'], it['op'], it['code']) for it in ops]}"


@check(lambda r: an_op(r, "swap", lambda it: it["args"].get("is_theft")).update(code=None))
def windows_cannot_steal(h):
    """They try to give too little, and to use offers that have ended."""
    for it in h.ops.values():
        if it["kind"] == "swap" and it["args"].get("is_theft"):
            yield it["code"], f"no offer covered {it}"


@check(lambda r: next(it for it in r["calls"] if it["kind"] == "trespass").update(code=None))
def tokens_keep_to_their_regions(h):
    for it in (it for it in h.calls if it["kind"] == "trespass"):
        yield it["code"] in ("denied", *IN_DOUBT, *NOT_DONE), f"{it['role']} reached too far, and got {it['body']}"


def in_stays(h):
    ops = (it for it in h.sent("write", "tally", "sell", "place") if "stay" in it and ":window" not in it["id"])
    return grouped(ops, lambda it: (it.get("avatar") or it["id"].split(":")[0], it["stay"]))


def take_a_late_write(record):
    ended = record["handovers"][0]
    is_late = lambda it: (it["id"], it.get("stay")) == (ended["id"], ended["stay"]) and it["t0"] > ended["t1"]
    an_op(record, "write", is_late)["code"] = None


@check(take_a_late_write)
def ended_stays_are_refused(h):
    stays = in_stays(h)
    for ended in h.handovers:
        for it in stays[ended["id"], ended["stay"]]:
            if it["t0"] > ended["t1"]:
                yield it["code"], f"this was sent after its stay had ended, and taken: {it}"


@check(lambda r: add(r["handovers"][-1]["seen"], "sell", -1))
def handovers_are_fences(h):
    """All that a stay has done shows in a read just after its end, however late its requests arrive."""
    stays, totals = in_stays(h), collections.defaultdict(collections.Counter)
    for ended in h.handovers:
        told = totals[ended["id"]]
        told.update(it["kind"] for it in stays[ended["id"], ended["stay"]] if not it["code"])
        yield all(told[kind] == n for kind, n in ended["seen"].items()), f"its stays did {dict(told)}, but {ended}"


def repeat_a_frames_event(record):
    frame = an_op(record, "frame", lambda it: it["events"])
    add(record["final"]["objects"][frame["id"]]["stores"]["marks"], frame["op"] + ".0", 1)


@check(repeat_a_frames_event)
def frames_events_apply_once(h):
    for it in h.sent("frame"):
        times = [h.end.store(it["id"], "marks").get(f"{it['op']}.{at}", 0) for at in range(it["events"])]
        told = None if it["code"] else [result.get("result", 0) for result in it["body"]["results"]]
        yield times == told, f"the events of {it} applied {times} times"


@check(lambda r: an_object(r["final"], ":gate")["stores"]["log"].pop("00000002"))
def sensors_alternate(h):
    for w, id in h.resting("gate"):
        inside = set()
        for at, report in enumerate(w.log(id)):
            entered, left = set(report["entered"]), set(report["left"])
            is_right = left <= inside and not entered & inside
            is_right &= len(entered | left) == len(report["entered"]) + len(report["left"]) > 0
            yield is_right, f"in {w.name}, report {at} of {id} is {report}, with {inside} inside"
            inside = inside - left | entered
        yield not inside, f"in {w.name}, {id} was never told that {inside} left"


@check(lambda r: an_object(r["final"], ":gate")["stores"]["log"].pop("00000001"))
def sensors_miss_no_visit(h):
    """The visits come before any fault. If a failover came all the same, the check proves nothing."""
    for id in [] if h.visits_met_a_failover else h.end.named("gate"):
        entered = [list(it["entered"]) for it in h.end.log(id)[:20]]
        yield entered == [["guest"], []] * 10, f"of ten visits, {id} was told {entered}"


@check(lambda r: checks.latest(r, "look")["body"]["result"].update(numbers=[]))
def near_shows_one_frame(h):
    for it in (it["body"]["result"] for it in h.calls if it["kind"] == "look" and not it["code"]):
        yield len(it["numbers"]) == 3 and len(set(it["numbers"])) == 1 and it["age_ms"] <= 250, f"near gave {it}"


def hide_a_gap(record):
    log = an_object(record["final"], ":listener")["stores"]["log"]
    for key in [key for key, it in log.items() if it.get("heard", 2) == 2]:
        del log[key]


@check(hide_a_gap)
def listeners_are_told_of_gaps(h):
    for w, id in h.resting("listener"):
        last, excused, cried = 0, 0, w.objects[h.world[id]["state"]["crier"]]["state"]["n"]
        for it in [*w.log(id), {"heard": cried + 1}]:
            if "heard" in it:
                yield (
                    last < it["heard"] <= max(last, excused) + 1,
                    f"in {w.name}, {id} went from {last} to {it['heard']} of {cried}, told of a gap up to {excused}",
                )
            last, excused = it.get("heard", last), it.get("missed_to", 0)


def last_streams(record):
    return list({(it["region"], it["role"]): it for it in record["streamed"]}.values())


def is_cry(event):
    return event["event"] == "emit" and event["name"] == "news" and "to" not in event


def drop_from_a_stream(record, test):
    events = last_streams(record)[0]["events"]
    events.remove(next(filter(test, reversed(events))))


@check(lambda r: drop_from_a_stream(r, is_cry))
def streams_are_told_of_gaps(h):
    """A cry may be lost only while the stream is not synced, and never one that was asked for after it synced."""
    began, open_ones = {(it["id"], it["body"]["result"]): it["t0"] for it in h.done("cry")}, last_streams(vars(h))
    for stream in h.streamed:
        crier, last, synced, has_gap = f"{stream['region']}:crier", 0, NEVER, True
        end = {"event": "emit", "name": "news", "data": h.end.objects[crier]["state"]["n"] + 1}
        for it in stream["events"] + [end] * any(stream is other for other in open_ones):
            if it["event"] == "missed" and it["region"] == stream["region"]:
                synced, has_gap = NEVER, True
            elif it["event"] == "synced" and it["region"] == stream["region"]:
                synced = min(synced, it["t1"])
            elif is_cry(it):
                n = it["data"]
                is_excused = n > last and has_gap and began.get((crier, n - 1), NEVER) < synced
                yield n == last + 1 or is_excused, f"{stream['role']} heard {crier} go from {last} to {it}"
                last, has_gap = n, synced == NEVER


@check(lambda r: drop_from_a_stream(r, lambda it: it["event"] == "view" and ":smith" in it["id"]))
def streams_end_on_the_region(h):
    """Each object is spawned before it changes or goes. At rest, a stream has shown what the region holds."""
    places, open_ones = {it["id"]: it["to"] for it in h.handovers}, last_streams(vars(h))
    for stream in h.streamed:
        region, shown, who = stream["region"], {}, f"{stream['role']}'s stream of {stream['region']}"
        for it in (it for it in stream["events"] if it["event"] in ("spawn", "view", "delete")):
            version, items = shown.pop(it["id"], (0, {}))
            is_right = (it["event"] == "spawn") == (not version) and it.get("version", NEVER) >= version
            yield is_right, f"{who} had {it['id']} at {version}, and got a {it['event']} at {it.get('version')}"
            if it["event"] != "delete":
                items = dict(it["items"]) if "items" in it else items
                items.update(it.get("changed_items", {}))
                shown[it["id"]] = it["version"], items
        if any(stream is other for other in open_ones):
            parts = [region] + [id for id in places if places[id] == region == stream["role"]]
            held = {id: it for id, it in h.end.objects.items() if id.split(":")[0] in parts}
            yield shown.keys() == held.keys(), f"{who} ends wrong about {shown.keys() ^ held.keys()}"
            for id in shown.keys() & held.keys():
                wrong = held[id]["version"] - shown[id][0], surplus(shown[id][1], held[id]["items"])
                yield not any(wrong), f"{who} ends with the version and items of {id} off by {wrong}"


@check(lambda r: [it.update(role="bob") for it in r["streamed"]])
def whispers_reach_no_creator(h):
    for stream in h.streamed:
        for it in (it for it in stream["events"] if "to" in it):
            yield stream["role"] != "bob", f"a creator overheard {it}"


def repeat_a_reply(record):
    log = an_object(record["final"], ":asker")["stores"]["log"]
    log["again"] = log["00000001"]


@check(repeat_a_reply)
def replies_run_once(h):
    """No fault here lasts for the minute after which a reply is a timeout."""
    for w, id in h.resting("asker"):
        asked, replies = w.store(id, "marks"), grouped(w.log(id), lambda it: it["op"])
        for op, args in ((op, it["args"]) for op, it in h.ops.items() if it["kind"] == "ask" and it["id"] == id):
            exists, got = args["target"] in w.objects, [it["got"] for it in replies[op]]
            due = ["not_found" if not exists else "denied" if args["refuses"] else op] * (op in asked)
            runs = w.store(args["target"], "answers").get(op, 0) if exists else 0
            yield got == due and runs == (op in due), f"in {w.name}, {op} ran {runs} times; {id} got {got}, not {due}"


@check(lambda r: r["final"]["feed"].append(dict(r["final"]["feed"][0], number=len(r["final"]["feed"]) + 1)))
def kept_emits_are_fed_once(h):
    yield h.fed == h.end.feed[: len(h.fed)], "what was read of the feed under faults is not how it begins at the end"
    for w in h.at_rest:
        numbers = [0] + [it["number"] for it in w.feed]
        skips = [later - earlier for earlier, later in itertools.pairwise(numbers) if later != earlier + 1]
        is_restores_leap = w is h.copy and len(skips) == 1 and skips[0] > h.end.feed[-1]["number"]
        yield not skips or is_restores_leap, f"in {w.name}, the feed's numbers skip by {skips}"
        entries = grouped(w.feed, lambda it: it["id"])
        for id in w.named("crier"):
            fed, cried = [it["data"] for it in entries[id]], w.objects[id]["state"]["n"]
            yield fed == list(range(1, cried + 1)), f"in {w.name}, {len(fed)} entries are not {id}'s {cried} in order"
        for id in w.named("smith"):
            brewed = {op: 1 for op in w.store(id, "marks") if h.ops[op]["kind"] == "brew"}
            wrong = surplus(collections.Counter(it["data"] for it in entries[id]), brewed)
            yield not wrong, f"in {w.name}, the feed has {wrong} more than {id} sold"


@check(lambda r: r["restored"]["feed"][-1].update(number=1))
def restored_feeds_reuse_no_number(h):
    first = {it["number"]: it for it in h.end.feed}
    for it in h.copy.feed:
        yield first.get(it["number"], it) == it, f"{it} has the number of {first.get(it['number'])}"


@check(lambda r: r.update(posted=[it for it in r["posted"] if it["number"] != 2]))
def the_feed_reaches_its_service(h):
    taken = [entry for entry, _ in itertools.groupby(h.posted)]
    yield taken == h.end.feed, f"the {len(taken)} entries that the service took are not the feed's {len(h.end.feed)}"


def copy_a_chair(record):
    held = record["backups"][-1]["chairs"]["held"]
    held.append(["owner", *held[0][1:]])


@check(copy_a_chair)
def things_have_one_holder(h):
    """Every chair that was made is in one place, and every thing holds its chair."""
    for w in h.at_rest + h.saved:
        made, held = set(w.chairs["made"]), grouped(w.chairs["held"], lambda it: it[1])
        due = {it["chair"] for it in h.races if h.ops[it["made"]]["t1"] < w.t0}
        for chair in made | due | held.keys():
            is_right = chair in made and [count for _, _, count in held[chair]] == [1]
            yield is_right, f"in {w.name}, {chair} is {'made' if chair in made else 'not made'}, and in {held[chair]}"
        holders = collections.Counter(id for id, _, _ in w.chairs["held"])
        for id in w.chairs["things"]:
            yield holders[id] == 1, f"in {w.name}, {id} holds {holders[id]} chairs"


def let_a_rival_win_too(record):
    ops = (record["ops"][op] for race in record["races"] for op in race["rounds"][0])
    next(it for it in ops if it["kind"] == "take" and it["code"])["code"] = None


@check(let_a_rival_win_too)
def things_go_to_one_winner(h):
    """The chair ends where the answers say. With no fault, someone wins each race."""
    held = grouped(h.end.chairs["held"], lambda it: it[1])
    for race in h.races:
        holder = race["owner"]
        for ops in ([h.ops[op] for op in it] for it in race["rounds"]):
            won, is_calm = [it for it in ops if not it["code"]], ops[0]["t0"] > h.healed[0]
            yield is_calm <= len(won) <= 1, f"{len(won)} won {race['chair']}: {[(it['op'], it['body']) for it in ops]}"
            for it in won:
                holder = race["owner"] if it["kind"] == "pack" else it.get("id") or it["body"]["id"]
        found = [id for id, _, _ in held[race["chair"]]]
        yield found == [holder], f"the answers put {race['chair']} in {holder}, but it is in {found}"


@check(lambda r: r["final"]["left"].update(open_trades=1))
def the_fair_comes_to_rest(h):
    """Trades of several legs over scarce items do not time out on a healed cluster, as a deadlock would."""
    for w in h.at_rest:
        yield not any(w.left.values()), f"{w.name} still has {w.left}, with the failures {w.strays}"
    for it in h.ops.values():
        is_served = it["t0"] < h.healed[0] or it["code"] not in IN_DOUBT + NOT_DONE
        yield is_final(it["body"]) and is_served, f"{it['kind']} {it['op']} ended with {it['body']}"
