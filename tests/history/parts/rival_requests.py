"""The requests of the second load."""

import asyncio
import time

from .history import IN_DOUBT, NOT_DONE

SESSIONS = {"game": "game", "game2": "game", "alice": "alice", "bob": "bob", "operator": "operator"}
APPLE = {"give": {"coins": 1}, "want": {"apple": 1}}


def over_http(it):
    """The method, path and body that say the same as a call of the Rust client."""
    pick, path = lambda *names: {name: it[name] for name in names if name in it}, f"/v1/objects/{it['id']}"
    return {
        "event": lambda: ("POST", f"{path}/events/{it['name']}", pick("args", "avatar", "offer")),
        "write": lambda: ("PATCH", path, pick("set", "add", "if_version", "mint")),
        "create": lambda: ("PUT", path, pick("script", "state", "items", "creator")),
        "transfer": lambda: ("POST", "/v1/transfers", {"from": it["id"], **pick("to", "give", "take")}),
        "delete": lambda: ("DELETE", path, None),
        "get": lambda: ("GET", path, None),
    }[it["do"]]()


def event(id, name, args, avatar=None, offer=None):
    return {"do": "event", "id": id, "name": name, "args": args} | {
        k: v for k, v in [("avatar", avatar), ("offer", offer)] if v
    }


class Requests:
    """The part of `Rivals` that acts as its clients. `draw` picks the next action."""

    is_patient = False

    def op(self):
        return f"o{next(self.numbers):x}"

    def lib(self, session, kind, request, then=(), /, **facts):
        """One call of the Rust client, sent at once. Each of `then` is (kind, request, facts), and is sent if this succeeds."""

        async def noted(answer, kind, request, facts):
            call = {
                "kind": kind,
                "session": session,
                "role": SESSIONS[session],
                "id": request["id"],
                "node": None,
                "key": request.get("key"),
                "timeout_ms": request.get("timeout_ms", 2000),
                "sent": request["n"],
                **facts,
                **await answer,
            }
            self.record["calls"].append(call)
            return call

        async def chain():
            call = await noted(first, kind, request, facts)
            for answer, it in zip(later, then if not call["code"] else []):
                await noted(answer, *it)
            return call

        request, facts = self.if_patient(request, facts)
        relay, request = self.sessions[session], dict(request, then=[it[1] for it in then])
        later, first = [relay.number(it[1]) for it in then], relay.ask(request)
        return self.spawn(chain())

    def if_patient(self, request, facts):
        return (request | {"timeout_ms": 10000}, facts | {"is_errand": True}) if self.is_patient else (request, facts)

    def http(self, role, kind, request, key=None, /, **facts):
        request, facts = self.if_patient(request, facts)
        return self.call(
            kind, role, *over_http(request), key, timeout_ms=request.get("timeout_ms", 2000), id=request["id"], **facts
        )

    async def keyed(self, role, kind, request, /, **facts):
        """Tries under one key, over HTTP and the Rust client, side by side if one is slow. Some come again much later."""
        key, tries = f"k{next(self.numbers)}", []
        is_settled = lambda: any(it.done() and it.result()["code"] not in IN_DOUBT + NOT_DONE for it in tries)

        def send():
            impatient = request | {"timeout_ms": self.random.choice([30, 2000, 2000]) if not tries else 2000}
            if self.random.random() < 0.5:
                return self.spawn(self.http(role, kind, impatient, key, request=request, **facts))
            return self.lib(role, kind, impatient | {"key": key}, request=request, **facts)

        while len(tries) < 5 and not is_settled():
            await asyncio.sleep(0.05 * len(tries))
            tries += [send() for _ in range(1 + (self.random.random() < 0.1))]
            await asyncio.wait(tries[-1:], timeout=0.6 * len(tries))
        if self.random.random() < 0.1:
            self.spawn(self.later(self.random.uniform(0, 3), send))

    async def later(self, seconds, work):
        await asyncio.sleep(seconds)
        await work()

    async def act(self, id, name, args, avatar=None, offer=None, /, **facts):
        """An event that marks its `op`. A few are open for each object at most."""
        if self.open[id] < 8:
            self.open[id] += 1
            request, facts = event(id, name, args, avatar, offer), dict(facts, op=args["op"], args=args, avatar=avatar)
            if self.chance(0.35):
                await self.keyed("game", name, request, **facts)
            elif self.chance(
                0.25
            ):  # The node makes a key. After a second the request moves to its session of slow ones.
                call = await self.http(
                    "game", name, request | {"timeout_ms": self.random.choice([20, 1100, 5000])}, **facts
                )
                if call["made_key"] and (call["code"] == "timeout" or self.chance(0.2)):
                    await self.http("game", name, request, call["made_key"], request=request, **facts)
            else:
                await self.lib(
                    self.random.choice(["game", "game2"]),
                    name,
                    request | {"timeout_ms": self.random.choice([60, 2000, 2000, 5000])},
                    **facts,
                )
            self.open[id] -= 1

    def chance(self, share):
        return self.random.random() < share

    def between(self, clerk):
        how = self.random.choice(["call", "read", "write", "all", "both", "after", "none"])
        return {"op": self.op(), "clerk": clerk, "how": how, "fumble": how != "after" and self.chance(0.08)}

    async def shop(self, id, clerk, buyers):
        await asyncio.gather(
            self.act(id, "restock", {"op": self.op()}) if self.chance(0.8) else asyncio.sleep(0),
            *(self.act(id, "buy", self.between(clerk), self.random.choice(buyers), APPLE) for _ in range(3)),
        )

    async def bank(self, id, clerk, buyers):
        def move(amount):
            args = self.between(clerk) | {"amount": amount, "live": self.chance(0.5)}
            return self.act(
                id,
                "move",
                args,
                self.random.choice(buyers),
                {"give": {"coins": amount}, "want": {}} if amount > 0 else None,
            )

        await asyncio.gather(*(move(self.random.choice([1, 3, -1, -2, -3])) for _ in range(3)))

    async def hub(self, id, clerk):
        pick = self.random.choice
        await asyncio.gather(
            *(
                self.act(
                    id,
                    "order",
                    {
                        "op": self.op(),
                        "clerk": clerk,
                        "ms": pick([2, 10, 40, 500]),
                        "nap": pick([0, 0, 30]),
                        "early": self.chance(0.5),
                    },
                )
                for _ in range(2)
            )
        )

    async def broker(self, id, supplier, buyers):
        args = lambda: {
            "op": self.op(),
            "supplier": supplier,
            "price": 1 + self.chance(0.1),
            "draw": self.chance(0.1),
            "again": self.chance(0.3),
            "fumble": self.chance(0.1),
        }
        await asyncio.gather(*(self.act(id, "deal", args(), self.random.choice(buyers), APPLE) for _ in range(2)))

    async def vault(self, id, clerk):
        name = self.random.choice(["enter", "nap"])
        args = lambda: {
            "op": self.op(),
            "clerk": clerk,
            "ms": self.random.choice([1, 10, 50]),
            "call": self.chance(0.3),
            "effect": self.chance(0.3),
            "lock": self.chance(0.3),
            "holds": self.chance(0.2),
        }
        await asyncio.gather(*(self.act(id, name, args()) for _ in range(3)))

    async def office(self, id, box, clerk):
        args = {
            "op": self.op(),
            "box": box,
            "ms": self.random.choice([0, 30, 400]),
            "fails_ms": self.random.choice([-1000] * 6 + [80, 250]),
            "code": self.random.choice(["timeout", "stale", "refused", "overloaded", "conflict"]),
            "bad": self.chance(0.04),
        }
        await self.act(id, self.random.choice(["post", "alarm"]), args | ({"via": clerk} if self.chance(0.25) else {}))

    async def teller(self, id, deputy, clerk):
        """A handler that fails, as an event or as another's call."""
        pick = self.random.choice
        step = pick(["none", "read", "trade", "trade and read", "two trades", "write", "call", "sleep"])
        args = {
            "op": self.op(),
            "clerk": clerk,
            "step": step,
            "changes": step == "write" or self.chance(0.6),  # A write leaves no mark of its own.
            "code": pick(["denied", "denied", "conflict", "overloaded", "stale"]),
        }
        await (self.act(deputy, "delegate", args | {"to": id}) if self.chance(0.3) else self.act(id, "botch", args))

    async def courier(self, id, depot, via):
        """Sends with a write or a call behind them, and timers that fall due close together."""
        pick, few = self.random.choice, lambda low: range(self.random.randint(low, 3))
        name = lambda: pick(["send_and_call", "send_and_hold", "send_and_write"])
        args = lambda: {"op": self.op(), "to": depot, "via": via, "parcels": [self.chance(0.4) for _ in few(0)]}
        timers = [{"ms": pick([0, 0, 1, 5, 30]), "is_slow": self.chance(0.4)} for _ in few(2)]
        await asyncio.gather(
            self.act(id, name(), args()),
            self.act(id, name(), args()),
            self.act(pick([id, depot]), "wind", {"op": self.op(), "via": via, "timers": timers}),
        )

    def view(self, id, **facts):
        """A get or a peek, as `lib` takes them."""
        bound = self.random.choice([None, 20, 100, 250, 5000])
        return (
            "peek" if bound else "get",
            {"do": "peek" if bound else "get", "id": id, "bound": bound},
            dict(facts, bound=bound),
        )

    async def look(self, id):
        kind, request, facts = self.view(id, needs=[id])
        facts["needs" if kind == "get" else "peeks_at"] = facts.pop("needs")  # Peeks have a check of their own.
        await self.lib(
            self.random.choice(["game", "alice", "bob"]), kind, request, [self.view(id)] * self.chance(0.3), **facts
        )

    async def beacon(self, id):
        op = self.op()
        write = {
            "do": "write",
            "id": id,
            "add": {"n": 1},
            "set": {"last": op, "till": time.time() * 1000 + 150 if self.chance(0.03) else 0},
        }
        if self.chance(0.1):
            seen = await self.lib("alice", "get", {"do": "get", "id": id}, bound=None)
            if not seen["code"]:
                await self.lib(
                    "alice",
                    "write",
                    write | {"if_version": seen["body"]["version"]},
                    op=op,
                    if_version=seen["body"]["version"],
                )
        elif self.chance(0.15):
            await self.keyed("alice", "write", write, op=op)
        else:
            await self.lib("alice", "write", write, [self.view(id)], op=op, needs=[id])

    async def phoenix(self, id):
        request = self.random.choice(
            [{"do": "create", "state": {"n": 0}}, {"do": "write", "add": {"n": 1}}, {"do": "delete"}]
        )
        kind, look, facts = self.view(id)
        await asyncio.gather(
            self.lib("alice", "phoenix", request | {"id": id}, [self.view(id)], does=request["do"]),
            self.lib("bob", kind, look, **facts),
        )

    async def usher(self, id, target):
        """A handler that ends with a write or a call, whose receiver may answer. The next requests race with the usual answer."""
        op, name, needs = self.op(), self.random.choice(["poke", "bare", "ring"]), [id, target]
        look = (
            "look",
            event(id, "look", self.random.choice([{"one": True}, {"all": True}, {"count": True}])),
            {"needs": needs},
        )
        follow = ("follow", event(id, "follow", {"op": op}), {"after": op})
        then = self.random.choice(
            [[look], [look], [look, ("get", {"do": "get", "id": target}, {"bound": None})], [look], [follow], []]
        )
        args = {"op": op, "ms": self.random.choice([2000, 2000, 15, 60, 300][: 2 if self.is_patient else 5])}
        answer = self.lib(
            "game2",
            name,
            event(id, name, args),
            then,
            op=op,
            needs=needs if args["ms"] == 2000 or name != "bare" else None,
            target=target,
        )
        if not then:
            await self.lib("game2", "follow", follow[1])
        await answer

    async def glance(self, id, _):
        """A script reads with a wide bound, so only its own floor keeps a version from going back after its shard moves."""
        at = self.groups["usher"].index((id, _))
        args = {
            "id": self.groups[self.random.choice(["beacon", "phoenix"])][at - 3],
            "bound": self.random.choice([50, 250, 5000, 5000]),
        }
        await self.lib(self.random.choice(["game", "game2"]), "glance", event(id, "glance", args), args=args)

    async def garden(self, id, via, avatars):
        """Rivals for a flower that is spawned, given a petal, and destroyed by its picker or its timer."""

        async def pick():
            await asyncio.sleep(self.random.uniform(0, 0.5))
            args, avatar = {"by": self.op()} | ({"via": via} if self.chance(0.5) else {}), self.random.choice(avatars)
            if self.chance(0.7):
                return await self.lib("game", "pick", event(flower, "pick", args, avatar), garden=id, args=args)
            await self.lib(
                "game", "visit", event(self.random.choice(self.groups["garden"])[0], "visit", args | {"flower": flower})
            )

        flower = f"{id.split(':')[0]}:{(op := self.op())}"
        await asyncio.gather(self.act(id, "plant", {"op": op}), *(pick() for _ in range(3)))

    async def guild(self, id, smith):
        ask = lambda name: self.lib(
            "game", name, event(id, name, args := {"op": self.op(), "smith": smith}), op=args["op"], args=args
        )
        name = self.random.choice(["claim", "arm"])
        await asyncio.gather(*(ask(name) for _ in range(3)))
        await ask("renew")

    async def newcomer(self, id):
        """A short follow, which begins while turns are being saved."""
        if not self.open["follow", id]:
            self.open["follow", id] = 1
            self.sessions["game2"].send({"do": "follow", "n": self.op(), "ids": [id], "for_s": 0.15})
            await asyncio.sleep(0.8)
            self.open["follow", id] = 0

    async def churn(self, _, buyers):
        """Burns a poor buyer's coin under the holds of its purchases, and mints it again. And gifts land amid claims."""
        buyer, (giver, _), (to, *_) = (
            self.random.choice(buyers),
            self.random.choice(self.groups["gift"]),
            self.random.choice(self.groups["shop"] + self.groups["bank"]),
        )
        self.lib("alice", "tip", {"do": "transfer", "id": giver, "to": to, "give": {"gold": 1}})
        if not (
            await self.lib("operator", "burn", {"do": "burn", "id": buyer, "items": {"coins": 1}, "add": {"burnt": 1}})
        )["code"]:
            await self.cluster.must("PATCH", f"/v1/objects/{buyer}", {"mint": {"coins": 1}, "add": {"burnt": -1}})

    async def stall(self, id, buyers):
        """Exactly the offer, and first of all, so that the trade begins early and the offer goes beside the event."""
        buyer, args = self.random.choice(buyers), {"op": self.op(), "fumble": self.chance(0.03)}
        then = self.random.choice(
            [
                [],
                [],
                [("purse", {"do": "get", "id": buyer}, {"needs": [id, buyer]})],
                [self.view(id)],
                [("peek", {"do": "peek", "id": buyer, "bound": 250}, {"bound": 250})],
            ]
        )
        if self.is_stormy and self.chance(0.03):  # It can claim what it has read, and so hold up purchases.
            then = [("audit", event(id, "audit", buyer), {})]
        await self.lib(
            "game",
            "purchase",
            event(id, "purchase", args, buyer, APPLE),
            then,
            op=args["op"],
            args=args,
            avatar=buyer,
            needs=None if args["fumble"] else [id, buyer],
        )

    async def moody(self, id, buyers):
        """Its buyers have two coins, and other places to spend them. It shuts, and changes its price, while offers are under way."""
        buyer, args = self.random.choice(buyers), {"op": self.op(), "fumble": self.chance(0.05)}
        name, offer = (
            ("purchase", APPLE) if self.chance(0.55) else ("refund", {"give": {"apple": 1}, "want": {"coins": 1}})
        )
        answer = self.lib(
            "game",
            name,
            event(id, name, args, buyer, offer) | {"timeout_ms": self.random.choice([20, 500, 500])},
            op=args["op"],
            args=args,
            avatar=buyer,
            is_moody=True,
        )
        if self.chance(0.01):
            await self.lib(
                "alice", "mood", {"do": "write", "id": id, "set": self.random.choice([{"shut": True}, {"price": 2}])}
            )
            await self.keyed("alice", "mood", {"do": "write", "id": id, "set": {"shut": False, "price": 1}})
        await answer

    async def queue(self, id, via, avatars):
        """One client's burst at one object, which may itself be made by the burst's first request."""
        answers, is_new = [], self.chance(0.2)
        if is_new:
            id = f"{self.random.choice(self.regions)}:{self.op()}"
            answers.append(
                self.lib(
                    "operator",
                    "burst",
                    {"do": "create", "id": id, "script": "queue", "creator": "alice", "state": {"w": 0}},
                    does="create",
                )
            )
        for _ in range(self.random.randint(3, 8)):
            does, k = (
                self.random.choice(["write", "write", "step", "step", "see", "get", "pause", "sell", "own step"]),
                next(self.numbers),
            )
            avatar = self.random.choice(avatars) if does in ("pause", "sell", "own step") else None
            pad = "x" * 30000 * self.chance(0.02)
            request = (
                {"do": "write", "id": id, "set": {"w": k, "pad": pad}}
                if does == "write"
                else {"do": "get", "id": id}
                if does == "get"
                else event(
                    id,
                    does.split()[-1],
                    {"via": via, "pad": pad},
                    avatar,
                    {"give": {"gems": 1}, "want": {}} if does == "sell" else None,
                )
            )
            answers.append(self.lib("operator", "burst", request, does=does, k=k, avatar=avatar))
        for it in await asyncio.gather(*answers):
            it["body"].get("state", {}).pop("pad", None)

    async def gift(self, giver, taker):
        request = {"do": "transfer", "id": giver, "to": taker, "give": {"gold": 1}}
        await self.lib("alice", "gift", request, [self.view(taker), self.view(giver)], to=taker)

    async def trespass(self):
        """What the table of roles forbids."""
        pick, op = self.random.choice, self.op()
        beacon, (office, *_), (stall, (buyer, *_)), (giver, taker) = (
            pick(self.groups[name]) for name in ("beacon", "office", "stall", "gift")
        )
        spy, meddled = pick(self.groups["watcher"][1::2]), {"do": "write", "set": {"meddled": op}}
        role, request = pick(
            [
                ("bob", meddled | {"id": beacon}),
                ("game", meddled | {"id": beacon}),
                ("alice", meddled | {"id": buyer}),
                ("game", {"do": "write", "id": buyer, "set": {"_meddled": op}}),
                ("bob", event(stall, "refund", {"op": op})),
                ("alice", event(stall, "purchase", {"op": op}, buyer, APPLE)),
                ("alice", event(stall, "refund", {"op": op}, buyer)),
                (pick(["game", "alice", "operator"]), event(office, "_ring", {"op": op, "due": 0, "till": 0})),
                ("game", {"do": "create", "id": f"{beacon}-{op}"}),
                ("alice", {"do": "create", "id": op}),
                ("alice", {"do": "create", "id": f"{beacon}-{op}", "items": {"coins": 1}}),
                (pick(["game", "bob"]), {"do": "delete", "id": beacon}),
                (pick(["game", "bob"]), {"do": "transfer", "id": giver, "to": taker, "give": {"gold": 1}}),
                ("alice", {"do": "transfer", "id": stall, "to": buyer, "give": {"apple": 1}, "take": {"coins": 1}}),
                *(
                    ("bob", event(spy, "meddle", {"op": op, "how": how, "id": id}))
                    for how, id in [("write", beacon), ("call", office), ("trade", buyer)]
                ),
            ]
        )
        await (self.lib if self.chance(0.5) else self.http)(role, "trespass", request, request=request)

    def draw(self):
        slow = self.plan.pace  # "Check, call, record" takes several round trips, one rival at a time.
        weights = {
            "shop": 2 * slow,
            "bank": 2 * slow,
            "hub": slow,
            "broker": 2 * slow,
            "vault": 2 * slow,
            "office": 6 * slow,
            "beacon": 12,
            "look": 12,
            "phoenix": 2,
            "usher": 12,
            "stall": 25,
            "moody": 15,
            "queue": 5,
            "gift": 2,
            "trespass": 2,
            "glance": 10,
            "garden": 1.5,
            "churn": 1,
            "guild": slow,
            "teller": 2 * slow,
            "courier": slow,
            "newcomer": 2,
        }
        name = self.random.choices(list(weights), list(weights.values()))[0]
        if name == "trespass":
            return self.trespass()
        group = self.random.choice(
            self.groups[{"look": "beacon", "glance": "usher", "churn": "moody", "newcomer": "watcher"}.get(name, name)]
        )
        return getattr(self, name)(*([group] if isinstance(group, str) else group))
