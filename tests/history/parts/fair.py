"""Records the third load: goods, trades of several legs, standing offers, stays, frames and messages."""

import asyncio
import collections
import contextlib
import itertools
import json
import re

from .cluster import now, server_events
from .fair_scripts import SCRIPTS
from .fair_things import Things, read_chairs
from .history import IN_DOUBT, NOT_DONE, STOCK
from .recorder import Recorder
from .relay import Relay
from .rest import come_to_rest, metrics

SETTLE_S = 90  # for how long a request in doubt is sent again


def is_final(answer):
    """Whether an answer's body is the one outcome of its key."""
    if answer is None:
        return False
    if "results" in answer:
        return all(map(is_final, answer["results"]))
    error = answer.get("error", {})
    return error.get("code") not in IN_DOUBT + NOT_DONE or error.get("cause") == "kept"


def read_backup(path, ids):
    """Its objects, in the form in which a cluster gives them."""
    objects = {id: {"stores": collections.defaultdict(dict)} for id in ids}
    with open(path) as file:
        for row in (json.loads(line) for line in file if line.startswith(('{"object":', '{"store":'))):
            if (it := row.get("store")) and it["object"] in ids:
                objects[it["object"]]["stores"][it["part"]["store"]].update(it["part"]["entries"])
            elif (it := row.get("object")) and it["id"] in ids:
                items = it["contents"]["items"]
                unique = {name: value for name, value in items.items() if isinstance(value, dict)}
                objects[it["id"]].update(it["contents"], items=items | dict.fromkeys(unique, 1), properties=unique)
    return objects


class Fair(Recorder, Things):
    is_open, is_restored, client, readers = True, False, None, ()

    def chance(self, share):
        return self.random.random() < share

    def any(self, name):
        return f"{self.random.choice(self.regions)}:{name}"

    async def make_tokens(self):
        """Each region has a game server, whose token has the region's name."""
        await super().make_tokens()
        servers = [{"role": "game", "name": it, "regions": [it]} for it in self.regions]
        for holder in [{"role": "login", "name": "login"}, *servers]:
            self.tokens[holder["name"]] = (await self.cluster.must("POST", "/v1/tokens", holder))["token"]

    async def build_world(self):
        must, names = self.cluster.must, self.cluster.names_by_node
        self.regions, self.buyers, self.paupers, self.walkers, self.patrons = [
            self.random.sample(await names(prefix, 1), 5) for prefix in ("fair", "buyer", "pauper", "walker", "patron")
        ]
        await self.make_tokens()
        for (name, source), creator in itertools.product(SCRIPTS.items(), ("alice", "bob")):
            await must("PUT", f"/v1/scripts/{name}", source, self.tokens[creator])
        world = {id: {"items": {"coins": STOCK, "gems": STOCK}} for id in self.buyers + self.walkers + self.patrons}
        world |= {id: {"items": {"coins": 60, "gems": 60}} for id in self.paupers}

        def make(id, script, creator="alice", **state):
            world[id] = {"script": script, "creator": creator, "state": {"n": 0, "logged": 0} | state, "items": {}}

        for at, region in enumerate(self.regions):
            for script in ("smith", "gate", "crier", "asker", "till"):
                make(f"{region}:{script}", script)
            make(f"{region}:window", "window", "bob")
            make(f"{self.walkers[at]}:worn.hud", "till")
            for step, creator in enumerate(["alice", "alice", "bob", "bob"]):
                crier = f"{self.regions[at - min(step, 2)]}:crier"
                make(f"{region}:listener{step}", "listener", creator, crier=crier, reads=step % 2 == 1)
        await asyncio.gather(*(must("PUT", f"/v1/objects/{id}", body) for id, body in world.items()))
        self.record.update(
            world=world, ops={}, **{it: [] for it in ("library", "windows", "handovers", "fed", "posted")}
        )
        self.homes, self.swords = await self.cluster.owners(list(world)), collections.defaultdict(list)
        self.client = await Relay().start(self.relay, self.cluster.file, self.tokens["game"])
        self.frame_numbers = {it: itertools.count(1) for it in self.regions}
        self.clocks = {}
        await asyncio.gather(*(self.event(id, "tally") for id in world if ":listener" in id or ":gate" in id))
        self.patrons_legs = [await self.pledge(f"{it}:window", *self.patrons[:2]) for it in self.regions]
        await self.build_shops()
        before = await self.takeovers()
        await self.visits()
        self.record["visits_met_a_failover"] = await self.takeovers() != before
        readers = [self.post_feed(), *(self.stream(it, role) for it in self.regions for role in (it, "bob"))]
        self.readers = list(map(asyncio.ensure_future, readers))

    async def takeovers(self):
        return [(await metrics(self.cluster, node)).get("takeovers") for node in self.cluster.nodes]

    def new_op(self, kind, **facts):
        op = f"o{next(self.numbers):x}"
        self.record["ops"][op] = dict(facts, op=op, kind=kind, t0=now(), is_restored=self.is_restored)
        return self.record["ops"][op]

    async def settle(self, op, role, method, path, body=None, may_hurry=True):
        """Sends a request under one key, over HTTP or the Rust client, until it has its outcome. Some come again later."""

        async def attempt(timeout_ms):
            facts = {"op": op["op"], "key": None if op["kind"] == "frame" else op["op"], "timeout_ms": timeout_ms}
            facts |= {"frame_time": op["frame_time"]} if "frame_time" in op else {}
            if role != "game" or "args" not in op or self.is_restored or self.chance(0.6):
                return await self.call(op["kind"], role, method, path, body, **facts)
            answer = await self.client.ask(body | facts | {"do": "event", "id": op["id"], "name": op["kind"]})
            self.record["calls"].append(call := dict(answer | facts, kind=op["kind"], session="game", node=None))
            return call

        async def outcome(timeout_ms):
            deadline = now() + SETTLE_S
            while True:
                call = await attempt(timeout_ms)
                if is_final(call["body"]) or now() > deadline:
                    return call
                timeout_ms = 2000
                await asyncio.sleep(0.1)

        async def repeat():
            await asyncio.sleep(self.random.uniform(0, 3))
            await outcome(2000)

        call = await outcome(self.random.choice([5, 30, 2000, 2000]) if may_hurry else 2000)
        op.update({name: call[name] for name in ("code", "body", "t1")})
        if self.chance(0.15):
            self.spawn(repeat())
        return op

    def event(self, id, name, role="game", fields=(), **args):
        op = self.new_op(name, id=id, args=args, **dict(fields))
        body = dict(fields, args=args | {"op": op["op"]})
        return self.settle(op, role, "POST", f"/v1/objects/{id}/events/{name}", body)

    def write(self, id, role, **body):
        return self.settle(self.new_op("write", id=id, **body), role, "PATCH", f"/v1/objects/{id}", body)

    async def draw(self):
        actions = [self.sell] * 4 + [self.cry] * 4 + [self.ask] * 3 + [self.brew, self.melt, self.supply, self.look]
        await self.random.choice([*actions, self.spark, self.trespass])()

    async def spark(self):
        """An object that comes and goes, for the streams."""
        path = "/v1/objects/" + self.any(f"spark{self.random.randrange(4)}")
        await self.settle(self.new_op("create"), "alice", "PUT", path, {})
        await self.soon(lambda: self.settle(self.new_op("delete"), "alice", "DELETE", path))

    def purchase(self, smith, name, want, role="game", fields=(), **args):
        price, buyer = self.random.randint(30, 60), self.random.choice(self.buyers * 3 + self.paupers)
        fields = {"avatar": buyer, "offer": {"give": {"coins": price}, "want": want}} | dict(fields)
        return self.event(smith, name, role, fields, price=price, share=self.random.randint(1, 4), **args)

    async def sell(self, smith=None, role="game", **fields):
        smith = smith or self.any("smith")
        op = await self.purchase(smith, "sell", {"alice/sword": 1}, role, fields, partner=self.any("till"))
        if not op["code"]:
            self.swords[op["avatar"]].append(op["body"]["result"])
        return op

    def brew(self):
        """Up to eight legs, of which one may be with no one."""
        count, partners = self.random.randint(1, 5), [self.any("till") for _ in range(self.random.randint(1, 7))]
        if self.chance(0.1):
            partners[-1] = self.any("nobody")
        args = {"count": count, "partners": partners, "fails": self.chance(0.1)}
        return self.purchase(self.any("smith"), "brew", {"alice/potion": count}, **args)

    async def melt(self):
        """It takes the sword that windows want too."""
        if swords := self.swords[avatar := self.random.choice(self.buyers)]:
            fields = {"avatar": avatar, "offer": {"give": {swords[-1]: 1}}}
            await self.event(self.any("smith"), "melt", "game", fields, sword=swords.pop(), fails=self.chance(0.1))

    def supply(self):
        """Each write counts what it mints or burns in a field with the item's name."""
        avatar, count = self.random.choice(self.buyers + self.paupers), self.random.randint(1, 9)
        if self.chance(0.5):
            return self.write(avatar, "operator", mint={"coins": 10 * count}, add={"coins": 10 * count})
        return self.write(
            avatar, self.random.choice(["game", "operator"]), burn={"alice/potion": count}, add={"potion": -count}
        )

    def look(self):
        return self.call("look", "game", "POST", f"/v1/objects/{self.any('gate')}/events/look")

    def cry(self):
        if self.chance(0.1):
            return self.event(self.any("crier"), "whisper", to=self.random.choice(self.walkers))
        return self.event(self.any("crier"), "cry", fails=self.chance(0.05))

    def ask(self):
        moods = {name: self.chance(0.15) for name in ("fails", "sleeps", "refuses")}
        return self.event(self.any("asker"), "ask", target=self.any("nobody" if self.chance(0.1) else "asker"), **moods)

    async def pledge(self, window, one, two):
        """Two avatars make standing offers. Returns the legs of their swap, or nothing if one was not taken."""
        mine, theirs = {"coins": self.random.randint(1, 50)}, {"gems": self.random.randint(2, 50)}
        if self.swords[one] and self.chance(0.6):
            mine = {self.swords[one][-1]: 1}
        legs = [{"with": one, "take": mine, "give": theirs}, {"with": two, "take": theirs, "give": mine}]
        ops = await asyncio.gather(*(self.stand(window, leg) for leg in legs))
        return None if any(it["code"] for it in ops) else legs

    def stand(self, window, leg, role="game", lasts_ms=600_000, **fields):
        offer = {"give": leg["take"], "want": leg.get("give", {}), "lasts_ms": lasts_ms}
        return self.event(window, "tally", role, fields | {"avatar": leg["with"], "offer": offer})

    def withdraw(self, window, avatar):
        return self.settle(self.new_op("withdraw"), "game", "DELETE", f"/v1/objects/{window}/offers/{avatar}")

    async def soon(self, action):
        await asyncio.sleep(self.random.choice([0, 0.002, 0.01, 0.04]) * self.random.random())
        return await action()

    async def haggle(self, window, avatars):
        """Two swaps, a theft and a withdrawal race for one pair of offers."""
        while self.is_open:
            await asyncio.sleep(0.2)
            one, two = self.random.sample(avatars, 2)
            if not (legs := await self.pledge(window, one, two)):
                continue
            short = [legs[0] | {"give": {"gems": legs[0]["give"]["gems"] - 1}}, legs[1]]
            steal = lambda: self.event(window, "swap", legs=short, is_theft=True)
            swap = lambda: self.event(window, "swap", legs=self.random.sample(legs, 2))
            withdraw = lambda: self.withdraw(window, one)
            ops = await asyncio.gather(*map(self.soon, [swap, swap, steal] + [withdraw] * self.chance(0.7)))
            self.record["windows"].append([it["op"] for it in [*ops, await withdraw(), await swap()]])

    async def dawdle(self, window):
        """The window goes for an offer that has been replaced, and then for one that has run out."""
        first, second = ({"with": self.patrons[2], "take": {item: 1}} for item in ("coins", "gems"))
        while self.is_open:
            await self.stand(window, first)
            if not (await self.stand(window, second, lasts_ms=500))["code"]:
                await asyncio.gather(self.event(window, "swap", legs=[first], is_theft=True), asyncio.sleep(0.52))
                await self.event(window, "swap", legs=[second], is_theft=True)

    def trespass(self):
        own, other = self.random.sample(self.regions, 2)
        requests = [
            ("POST", f"/v1/objects/{other}:gate/events/look", {}),
            ("POST", f"/v1/regions/{other}/frames", {"number": 0, "positions": {}}),
            ("PATCH", f"/v1/objects/{self.buyers[0]}", {"add": {"n": 1}, "stay": 1}),
            ("DELETE", f"/v1/objects/{other}:window/offers/{self.patrons[0]}"),
        ]
        return self.call("trespass", self.random.choice([own, "login"]), *self.random.choice(requests))

    def acts(self, avatar, region, stay):
        return [
            lambda: self.write(avatar, region, add={"n": 1}, stay=stay),
            lambda: self.event(f"{avatar}:worn.hud", "tally", region, {"stay": stay}),
            lambda: self.sell(f"{region}:smith", region, avatar=avatar, stay=stay),
        ]

    def place(self, avatar, role, **body):
        return self.settle(self.new_op("place", id=avatar, **body), role, "PUT", f"/v1/avatars/{avatar}/region", body)

    async def walk(self, avatar, regions):
        """Two servers hand an avatar back and forth, and each goes on using the stays that have ended."""
        at, must = (await self.place(avatar, "login", region=regions[0]))["body"], self.cluster.must
        while self.is_open:
            region, stay = at["region"], at["stay"]
            other, acts = regions[region == regions[0]], self.acts(avatar, region, stay)
            toll = {"with": avatar, "take": {"gems": 1}}
            await asyncio.gather(self.stand(f"{region}:window", toll, region, stay=stay), *map(self.soon, acts))
            for act in acts * 2:
                self.spawn(self.soon(act))
            role = self.random.choice([region, region, "login"])
            moved = await self.soon(lambda: self.place(avatar, role, region=other, stay=stay))
            if moved["code"]:
                continue
            await must("GET", f"/v1/objects/{avatar}/transfers?limit=1")  # It waits for the trades that hold items.
            view, hud = [await must("GET", f"/v1/objects/{id}") for id in (avatar, f"{avatar}:worn.hud")]
            seen = {"write": view["state"].get("n", 0), "tally": hud["state"]["n"]}
            seen["sell"] = sum("#" in name for name in view["items"])
            self.record["handovers"].append({"id": avatar, "stay": stay, "t1": moved["t1"], "seen": seen, "to": other})
            await self.event(f"{region}:window", "swap", legs=[toll], is_theft=True)
            # With the other's token, this is also what a server sends once the avatar has come back to it.
            for act in acts + self.acts(avatar, other, stay):
                self.spawn(act())
            self.spawn(self.place(avatar, self.random.choice(regions), region=region, stay=stay))
            at = moved["body"]
            await asyncio.sleep(0.4)

    async def frame_time(self, region):
        """The time on the region's shard, by a reading that is renewed every 10 s if the shard answers."""
        read_at, clock_ms = self.clocks.get((self.is_restored, region), (None, 0))
        if read_at is None or now() > read_at + 10:
            node, path = self.random.choice(self.cluster.nodes), f"/v1/objects/{region}/key?timeout_ms=500"
            code, body, _ = await node.http("GET", path, self.tokens[region], patience=1)
            if not code:
                read_at, clock_ms = self.clocks[self.is_restored, region] = now(), int(body["key"].split("-")[1], 16)
        return f"{0 if read_at is None else clock_ms + int(1000 * (now() - read_at)):x}"

    async def frame(self, region, inside, events=0):
        """Three far positions carry the frame's number. Each event has its own key, under which it may also go alone."""
        frame_time = await self.frame_time(region)
        number, till = next(self.frame_numbers[region]), f"{region}:till"
        positions = {f"flag{at}": [1e6 + 100 * at, number, 0] for at in range(3)} | {id: [1, 0, 1] for id in inside}
        positions = {f"ghost{at}": [9, 0, 0] for at in range(3)} | positions
        op = self.new_op("frame", id=till, events=events, frame_time=frame_time)
        keys = [f"{op['op']}.{at}" for at in range(events)]
        events = [{"object": till, "name": "tally", "args": {"op": key}, "key": key} for key in keys]
        if keys and self.chance(0.5):
            alone = "POST", f"/v1/objects/{till}/events/tally", {"args": {"op": keys[0]}}, keys[0]
            self.spawn(self.soon(lambda: self.call("frame", region, *alone, op=op["op"])))
        body = {"number": number, "positions": positions, "events": events}
        return await self.settle(op, region, "POST", f"/v1/regions/{region}/frames", body)

    async def simulate(self, region):
        while self.is_open:
            inside = [f"ghost{at}" for at in range(6) if self.chance(0.3)]
            self.spawn(self.frame(region, inside, self.random.randint(0, 3)))
            await asyncio.sleep(0.066)

    async def visits(self):
        """Ten visits of one frame to each gate, which end with no one there."""
        for inside in [["guest"], []] * 10:
            await asyncio.gather(*(self.frame(region, inside) for region in self.regions))

    async def stream(self, region, role):
        while True:
            with contextlib.suppress(OSError, EOFError):
                node, path = self.random.choice(self.cluster.nodes), f"/v1/regions/{region}/watch?items=changed"
                reader, writer, status, _ = await node.open("GET", path, self.tokens[role])
                self.record["streamed"].append(stream := {"region": region, "role": role, "events": []})
                with contextlib.closing(writer):
                    async for name, data in server_events(reader, status):
                        brief = {field: data[field] for field in data.keys() - {"state", "properties"}}
                        stream["events"].append(brief | {"event": name, "t1": now()})
            await asyncio.sleep(0.1)

    async def read_feed(self, entries):
        path = lambda: f"/v1/feed?creator=alice&after={entries[-1]['number'] if entries else 0}"
        while page := (await self.cluster.must("GET", path()))["entries"]:
            entries += page
            await asyncio.sleep(0.02)
        return entries

    async def follow_feed(self):
        while True:
            await self.read_feed(self.record["fed"])
            await asyncio.sleep(0.05)

    async def post_feed(self):
        """`lanternfall feed --post` delivers to a web service that is out for two seconds in twenty."""

        async def serve(reader, writer):
            with contextlib.closing(writer), contextlib.suppress(OSError, EOFError):
                while True:
                    head = (await reader.readuntil(b"\r\n\r\n")).lower()
                    entry = json.loads(await reader.readexactly(int(re.search(rb"content-length: (\d+)", head)[1])))
                    is_up = not self.is_stormy or now() % 20 > 2
                    self.record["posted"] += [entry] * is_up
                    writer.write(b"HTTP/1.1 %d -\r\nContent-Length: 0\r\n\r\n" % (200 if is_up else 503))

        with contextlib.closing(await asyncio.start_server(serve, "127.0.0.1", 0)) as service:
            url = f"http://127.0.0.1:{service.sockets[0].getsockname()[1]}/"
            await self.cluster.run("feed", "--creator", "alice", "--follow", "--post", url)

    async def backups(self):
        while True:
            path, began = f"{self.cluster.folder}/backup-{next(self.numbers)}.jsonl", now()
            if await self.back_up(path):
                self.record["backups"].append({"t0": began, "path": path})
            await asyncio.sleep(3)

    def steady_work(self):
        for at, region in enumerate(self.regions):
            self.spawn(self.simulate(region))
            self.spawn(self.dawdle(f"{region}:window"))
            self.spawn(self.walk(self.walkers[at], [region, self.regions[at - 1]]))
            self.spawn(self.haggle(f"{region}:window", self.buyers[:2]))
            self.spawn(self.haggle(f"{region}:window", self.buyers[2:] + self.paupers[:2]))
            self.spawn(self.furnish(self.owners[at]))
        return [self.load(self.plan.actions), self.watch_machine(), self.follow_feed()]

    def stormy_work(self):
        return [self.backups()]

    def stop_work(self):
        self.is_open = False

    async def finish(self):
        """Uses everything once more, and reads the world at rest. A restore has ended the patrons' offers."""
        await asyncio.sleep(1)
        await self.visits()
        for region, legs in zip(self.regions, self.patrons_legs):
            await self.event(f"{region}:window", "swap", legs=legs, is_theft=self.is_restored)
        for _ in range(20):
            await asyncio.gather(*(self.draw() for _ in range(10)))
        while self.tasks:
            await asyncio.wait(self.tasks)
        # A new owner may take a frame that is resent, so the gates are emptied once no resend is left.
        await asyncio.gather(*(self.frame(region, []) for region in self.regions))
        while self.tasks:
            await asyncio.wait(self.tasks)
        rest = await come_to_rest(self.cluster, self.record["world"])
        return rest | {"feed": await self.read_feed([]), "chairs": await self.chairs_at_rest()}

    async def read_world(self):
        self.record["final"] = await self.finish()

    async def close(self):
        for reader in self.readers:
            reader.cancel()
        if self.client:
            await self.client.stop()

    async def restore(self, fresh_cluster):
        backup, self.is_restored = self.nemesis.choice(self.record["backups"]), True
        async with fresh_cluster("any") as self.cluster:
            if not await self.cluster.run("restore", backup["path"]):
                raise RuntimeError("a backup could not be restored")
            await self.make_tokens()
            self.record["restored"] = backup | await self.finish()
        for backup in self.record["backups"]:
            backup["objects"] = read_backup(backup["path"], self.record["world"])
            backup["chairs"] = read_chairs(backup["path"])
