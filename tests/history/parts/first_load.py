"""Records the first load: cells, agents, stalls, offices and ledgers."""

import asyncio
import collections
import contextlib
import itertools
import json
import os
import time

from .cluster import now, server_events
from .history import HANG_SLACK, STOCK, is_outcome
from .recorder import Recorder
from .scripts import AGENT, CELL, LEDGER, LIBRARY, OFFICE, RELAYS, RULES, STALL


class FirstLoad(Recorder):
    async def build_world(self):
        must, self.seats, self.rushes = self.cluster.must, collections.Counter(), collections.Counter()
        await self.make_tokens()
        self.scripts = [
            ("alice", "cell", CELL),
            ("alice", "agent", AGENT),
            ("bob", "stall", STALL),
            ("bob", "office", OFFICE),
        ]
        for creator, name, source in self.scripts + [("alice", "rules", RULES), ("alice", "ledger", LEDGER)]:
            await must("PUT", f"/v1/scripts/{name}", source % 0, self.tokens[creator])
        per_node = 2 if len(self.cluster.nodes) < 6 else 1
        regions, avatars = [await self.cluster.names_by_node(prefix, per_node) for prefix in ("r", "av")]
        self.cells, self.batch_cells, self.agents, self.tallies = (
            [f"{it}:{name}" for it in regions] for name in ("cell", "batch-cell", "agent", "tally")
        )
        all_cells = self.cells + self.batch_cells
        self.shops = [(f"{it}:stall", avatars[(7 * at + 1) % len(avatars)]) for at, it in enumerate(regions)]
        assert len({avatar for _, avatar in self.shops}) == len(self.shops), "each stall needs a buyer of its own"
        self.gifts = [(f"{it}:giver", f"{regions[at - 2]}:taker") for at, it in enumerate(regions)]
        self.banks = [f"{it}:bank" for it in regions[:4]]
        self.offices = list(
            zip(
                [f"{it}:office-stall" for it in regions[::2]], (await self.cluster.names_by_node("fan", per_node))[::-1]
            )
        )
        self.ledgers = [f"{it}:ledger" for it in regions]
        blank = {"sent": {}, "got": {}, "misordered": 0, "begun": 0, "ended": 0}
        world = {id: {"creator": "alice", "script": "cell", "state": {"n": 0, "last": ""}} for id in all_cells}
        world |= {id: {"creator": "alice", "script": "agent", "state": blank} for id in self.agents}
        world |= {id: {"creator": "alice"} for id in self.tallies}
        world |= {id: {"creator": "bob", "items": {"coins": 5, "gems": 5}} for id in self.banks}
        for stall, avatar in self.shops:
            world[stall] = {"creator": "bob", "script": "stall", "state": {"sold": 0}, "items": {"apple": STOCK}}
            world[avatar] = {"items": {"coins": STOCK}}
        for office, avatar in self.offices:
            world[office] = {"creator": "bob", "script": "office", "state": {"sold": 0}, "items": {"apple": STOCK}}
            world[avatar] = {"items": {"coins": STOCK}}
        for id in self.ledgers:
            world[id] = {
                "creator": "alice",
                "script": "ledger",
                "state": {"rows": 0, "inits": 0, "ticks": [0, 0], "shape": 1, "upgrading": 0},
            }
        for giver, taker in self.gifts:
            world[giver], world[taker] = {"creator": "bob", "items": {"coins": STOCK}}, {"creator": "alice"}
        await asyncio.gather(*(must("PUT", f"/v1/objects/{id}", body) for id, body in world.items()))
        self.watched = {agent: self.cells[(7 * at + 2) % len(self.cells)] for at, agent in enumerate(self.agents)}
        for agent, cell in self.watched.items():
            await must("POST", f"/v1/objects/{agent}/events/follow", {"args": cell})
        await asyncio.gather(
            *(must("POST", f"/v1/objects/{id}/events/fill", {"args": at}) for id in self.ledgers for at in (0, 500))
        )
        self.record.update(
            world=world,
            cells=all_cells,
            agents=self.agents,
            ledgers=self.ledgers,
            offices=self.offices,
            pairs=self.shops + self.gifts + self.offices,
        )
        self.library_ids = [
            f"lib{row}-{k}:{name}"
            for row, name in enumerate(["relay", "target", "sheet"], 1)
            for k in range(1, RELAYS + 1)
        ]
        self.homes = await self.cluster.owners(list(world) + self.library_ids)

    async def change(self, kind, role, method, path, body, key=None, **facts):
        """Sends a change under one key, to node after node, until it has an outcome. Earlier tries stay open."""
        key, tries, deadline = key or f"k{next(self.numbers)}", [], now() + 90
        send = lambda: self.call(kind, role, method, path, body, key, try_number=len(tries), **facts)
        while not any(it.done() and is_outcome(it.result()) for it in tries) and now() < deadline:
            tries.append(self.spawn(send()))
            await asyncio.wait(tries[-1:], timeout=min(0.6 * len(tries), 2.5))
            if tries[-1].done() and not is_outcome(tries[-1].result()):
                await asyncio.sleep(min(0.03 * len(tries), 0.5))
        if self.random.random() < 0.1:  # as if the answer had been lost, and the client came back much later
            await asyncio.sleep(self.random.uniform(0, 3))
            await send()
        return next((it.result() for it in tries if it.done() and is_outcome(it.result())), None)

    def event(self, kind, id, args, role=None, extra=None, /, **facts):
        if extra is None:
            extra = {}
        role = role or self.random.choice(["game", "alice"])
        return self.change(kind, role, "POST", f"/v1/objects/{id}/events/{kind}", {"args": args, **extra}, **facts)

    def get(self, kind, id, query="", **facts):
        role = self.random.choice(["game", "alice", "bob"])
        return self.call(kind, role, "GET", f"/v1/objects/{id}{query}", id=id, needs=[id], **facts)

    async def tally(self, id, op):
        """Unkeyed and impatient. Half of those that time out are sent again under the key that the node made."""
        request = ("tally", "alice", "PATCH", f"/v1/objects/{id}", {"add": {op: 1}})
        call = await self.call(*request, timeout_ms=self.random.choice([2, 30, 200]), id=id, op=op)
        if call["code"] == "timeout" and call["made_key"] and self.random.random() < 0.5:
            await self.change(*request, key=call["made_key"], id=id, op=op)

    async def batch(self, size):
        """Events for two cells in one request. Once that has ended, those in doubt and a few others go again alone."""
        node, role, cells = self.random.choice(self.cluster.nodes), "game", self.random.sample(self.batch_cells, 2)
        shared = {"kind": "inc", "role": role, "node": node.id, "timeout_ms": 2000, "batch": next(self.numbers)}
        ops = {f"o{next(self.numbers):x}": self.random.choices(cells, [3, 1])[0] for _ in range(size)}
        lines = [
            {
                "method": "POST",
                "path": f"/v1/objects/{id}/events/inc",
                "key": op,
                "timeout_ms": 2000,
                "body": {"args": op},
            }
            for op, id in ops.items()
        ]
        shared |= {"t0": now(), "epoch": time.time() - now()}
        answers = await node.batch(self.tokens[role], lines, 2 + 2 * HANG_SLACK)
        for (op, id), line, (code, body, t1) in zip(ops.items(), lines, answers):
            facts = {"id": id, "op": op, "needs": [id]}
            self.record["calls"].append(call := shared | facts | {"key": op, "code": code, "body": body, "t1": t1})
            if not is_outcome(call) or self.random.random() < 0.05:
                self.spawn(self.change("inc", role, "POST", line["path"], line["body"], op, **facts))

    async def batches(self, size, pause):
        while True:
            self.spawn(self.batch(size))
            await asyncio.sleep(pause)

    async def rush(self, office, avatar, cell):
        """Rivals for two seats, while the cell that they read changes.

        A rival needs whatever the holder of a claim needs. So with `one_rush`, rushes take turns while bystanders are judged."""

        async def book(seat):
            op, desk, dice = f"o{next(self.numbers):x}", self.random.choice(self.ledgers), self.random.random
            args = {
                "id": cell,
                "op": op,
                "seat": f"s{seat}",
                "desk": desk,
                "stub_first": dice() < 0.3,
                "fumble": dice() < 0.1,
            }
            offer = {"avatar": avatar, "offer": {"give": {"coins": 1}, "want": {"apple": 1}}}
            await self.event("book", office, args, "game", offer, pair=office, needs=[office, avatar, cell], **args)

        if self.plan.one_rush and self.rushes[office] and not self.is_stormy:
            return
        self.seats[office] += 2
        self.rushes[office] += 1
        ops = [f"o{next(self.numbers):x}" for _ in range(2)]
        await asyncio.gather(
            *(book(self.seats[office] + self.random.randrange(2)) for _ in range(3)),
            *(self.event("inc", cell, op, id=cell, op=op, needs=[cell]) for op in ops),
        )
        self.rushes[office] -= 1

    async def puts(self, ledger, cell):
        async def put():
            args = {
                "op": f"o{next(self.numbers):x}",
                "via": self.random.choice([None, cell]),
                "fumble": self.random.random() < 0.1,
            }
            args = {name: value for name, value in args.items() if value}
            await self.event("put", ledger, args, id=ledger, needs=[ledger, cell], **args)

        await asyncio.gather(put(), put())

    async def timer(self, ledger, op, cell):
        args = {"op": op, "ms": self.random.choice([0, 30, 300, 900]), **self.random.choice([{}, {"via": cell}])}
        await self.event("arm", ledger, args, id=ledger, op=op, needs=[ledger])
        if self.random.random() < 0.6:
            await asyncio.sleep(args["ms"] / 1000 * self.random.uniform(0.8, 1))
            await self.event(
                "rearm", ledger, args | {"cancel": self.random.random() < 0.5}, id=ledger, op=op, needs=[ledger]
            )

    async def compare(self, cell, op, giver, taker):
        """A script counts on both sides, one after the other, while a gift moves and its own object changes."""
        ids, via = self.random.sample([giver, taker], 2), self.random.choice(self.agents)
        count = lambda bound, opts: self.call(
            "compare",
            "game",
            "POST",
            f"/v1/objects/{cell}/events/compare",
            {"args": {"ids": ids, "via": via, "opts": opts}},
            ids=ids,
            cell=cell,
            bound=bound,
            needs=[cell, giver, taker, via],
        )
        await asyncio.gather(
            count(None, {"fresh": True}),
            count(250, {"max_age_ms": 250}),
            self.change(
                "give",
                "bob",
                "POST",
                "/v1/transfers",
                {"from": giver, "to": taker, "give": {"coins": 1}},
                pair=giver,
                needs=[giver, taker],
            ),
            self.event("inc", cell, op, id=cell, op=op, needs=[cell]),
        )

    def draw(self):
        pick, op = self.random.choice, f"o{next(self.numbers):x}"
        cell, agent, other = pick(self.cells), pick(self.agents), pick(self.agents)
        (stall, avatar), (giver, taker), (one, two) = (
            pick(self.shops),
            pick(self.gifts),
            self.random.sample(self.banks, 2),
        )
        bound, coins = pick([None, 20, 100, 250, 250]), self.random.randint(1, 4)
        patient = self.random.random() < 0.7
        look = {"id": cell, "opts": {"fresh": True} if bound is None else {} if bound == 250 else {"max_age_ms": bound}}
        offer = {"avatar": avatar, "offer": {"give": {"coins": 1}, "want": {"apple": 1}}}
        swap = {"from": one, "to": two, "give": {"coins": coins}, **pick([{}, {"take": {"gems": 1}}])}
        (office, fan), ledger = pick(self.offices), pick(self.ledgers)
        read_back = self.random.choice([stall, avatar, giver, taker, office, fan])
        actions = [
            (1, lambda: self.rush(office, fan, cell)),
            (1, lambda: self.puts(ledger, cell)),
            (1, lambda: self.timer(ledger, op, cell)),
            (1, lambda: self.compare(cell, op, giver, taker)),
            (
                2,
                lambda: self.call(
                    "top", "game", "GET", f"/v1/objects/{ledger}/stores/rows?top=3", id=ledger, needs=[ledger]
                ),
            ),
            (3, lambda: self.event("inc", cell, op, id=cell, op=op, needs=[cell])),
            (
                2,
                lambda: self.change(
                    "patch",
                    "alice",
                    "PATCH",
                    f"/v1/objects/{cell}",
                    {"add": {"n": 1}, "set": {"last": op}},
                    id=cell,
                    op=op,
                    needs=[cell],
                ),
            ),
            (
                3,
                lambda: self.event(
                    "push",
                    agent,
                    {"id": cell, "op": op, "call": coins > 2},
                    id=cell,
                    op=op,
                    agent=agent,
                    needs=[agent, cell],
                ),
            ),
            (
                6,
                lambda: self.call(
                    "look",
                    "game",
                    "POST",
                    f"/v1/objects/{agent}/events/look",
                    {"args": look},
                    id=cell,
                    agent=agent,
                    bound=bound,
                    needs=[agent, cell],
                ),
            ),
            (3, lambda: self.get("get", cell, f"?max_age_ms={bound}&min_version=0" if bound else "", bound=bound)),
            (2, lambda: self.event("post", agent, other, agent=agent, to=other, needs=[agent])),
            (1, lambda: self.event("slow", agent, None, agent=agent, needs=[agent])),
            (1, lambda: self.tally(pick(self.tallies), op)),
            (
                3,
                lambda: self.event(
                    "buy",
                    stall,
                    2000 if patient else pick([1, 45, 150]),
                    "game",
                    offer,
                    pair=stall,
                    needs=[stall, avatar] if patient else None,
                ),
            ),
            (
                1,
                lambda: self.change(
                    "give",
                    "bob",
                    "POST",
                    "/v1/transfers",
                    {"from": giver, "to": taker, "give": {"coins": 1}},
                    pair=giver,
                    needs=[giver, taker],
                ),
            ),
            (
                1,
                lambda: self.change(
                    "swap",
                    "operator" if "take" in swap else "bob",
                    "POST",
                    "/v1/transfers",
                    swap,
                    timeout_ms=300,
                    terms=swap,
                ),
            ),
            (
                4,
                lambda: self.call(
                    "side",
                    "game",
                    "GET",
                    f"/v1/objects/{read_back}",
                    id=read_back,
                    needs=list(next(pair for pair in self.record["pairs"] if read_back in pair)),
                ),
            ),
        ]
        return self.random.choices([action for _, action in actions], [weight for weight, _ in actions])[0]()

    async def reader(self, name, cell):
        """One HTTP reader, one read at a time, switching nodes. A `careful` one passes `min_version`, a `plain` one does not."""
        newest = 0
        while True:
            query = "?max_age_ms=250" + f"&min_version={newest}" * (name == "careful")
            call = await self.get("poll", cell, query, reader=name, bound=250, timeout_ms=1000)
            newest = max(newest, 0 if call["code"] else call["body"]["version"])
            await asyncio.sleep(0.02)

    async def follower(self, node):
        while True:
            with contextlib.suppress(OSError, EOFError):
                path = "/v1/watch?ids=" + ",".join(
                    self.cells[:3] + self.agents + [office for office, _ in self.offices]
                )
                reader, writer, status, _ = await node.open("GET", path, self.tokens["game"])
                stream = next(self.numbers)
                with contextlib.closing(writer):
                    async for name, data in server_events(reader, status):
                        if name == "emit" or name == "view" and data["id"] in self.cells:
                            self.record["streamed"].append(
                                dict(data, stream=stream, t1=now(), epoch=time.time() - now())
                            )
            await asyncio.sleep(0.1)

    async def redeploys(self):
        for edition in itertools.count(1):
            creator, name, source = self.random.choice(self.scripts)
            await self.call("deploy", creator, "PUT", f"/v1/scripts/{name}", source % edition)
            await asyncio.sleep(0.7)

    async def upgrades(self):
        for edition in itertools.count(1):
            for name, source in [("rules", RULES), ("ledger", LEDGER)]:
                await asyncio.shield(
                    self.spawn(self.change("upgrade", "alice", "PUT", f"/v1/scripts/{name}", source % edition))
                )
            await asyncio.sleep(0.9)

    async def library(self):
        os.makedirs(folder := self.cluster.folder + "/library")
        for name, source in LIBRARY.items():
            with open(f"{folder}/{name}.luau", "w") as file:
                file.write(source % RELAYS if name == "workload" else source)
        with open(folder + ".log", "w") as log:
            await self.cluster.run("bench", folder, "--rate", 600, "--seconds", 36000, "--threads", 1, stderr=log)

    def read_library_log(self):
        calls, stopped = {}, now()
        with open(self.cluster.folder + "/library.log") as log:
            for word, op, at, *rest in (
                line[:-1].split("\t") for line in log if line[:4] in ("ASK\t", "GOT\t") and line[-1] == "\n"
            ):
                if word == "ASK":
                    calls[op] = {
                        "op": op,
                        "t0": float(at),
                        "kind": "library " + rest[0],
                        "needs": rest[1:],
                        "code": "open",
                        "t1": stopped,
                        "node": None,
                        "body": None,
                        "timeout_ms": 2000,
                    }
                else:
                    calls[op].update(t1=float(at), code=None if rest[0] == "-" else rest[0], result=float(rest[1]))
        return list(calls.values())

    async def backups(self):
        path = self.cluster.folder + "/backup.jsonl"
        while True:
            began = now()
            if await self.back_up(path):
                ended, kept = now(), path + ".last"
                os.replace(path, kept)
                self.record["backups"].append({"t0": began, "t1": ended, "objects": await self.read_backup(kept)})
            await asyncio.sleep(1.5)

    async def read_backup(self, path):
        """Of each store, only its size and the sum of its numbers."""
        objects, stores = {}, collections.defaultdict(lambda: collections.defaultdict(lambda: [0, 0]))
        with open(path) as file:
            for number, line in enumerate(file):
                if number % 500 == 0:
                    await asyncio.sleep(0)
                if line.startswith('{"object":{"id":"') and line[17 : line.index('"', 17)] in self.record["world"]:
                    it = json.loads(line)["object"]
                    objects[it["id"]] = it["contents"]
                elif line.startswith('{"store":{"object":"') and line[20 : line.index('"', 20)] in self.record["world"]:
                    it = json.loads(line)["store"]
                    totals = stores[it["object"]][it["part"]["store"]]
                    totals[0] += len(it["part"]["entries"])
                    totals[1] += sum(value for _, value in it["part"]["entries"] if not isinstance(value, str))
        return {id: it | {"stores": dict(stores[id])} for id, it in objects.items()}

    def steady_work(self):
        nodes = self.cluster.nodes
        work = [
            self.load(self.plan.draws),
            self.library(),
            self.batches(6, 0.1),
            self.watch_machine(),
            self.follower(nodes[0]),
            self.follower(nodes[-2]),
        ]
        return work + [self.reader(name, cell) for name in ("careful", "plain") for cell in self.cells[:2]]

    def stormy_work(self):
        """What would itself delay bystanders, and so begins after the lone faults."""
        return [self.redeploys(), self.upgrades(), self.backups(), self.batches(250, 2)]

    def stop_work(self):
        self.record["library"] = self.read_library_log()

    async def read_world(self):
        await asyncio.sleep(2)
        self.record["final"] = await self.cluster.everything(list(self.record["world"]) + self.library_ids)
        await asyncio.sleep(0.6)
        self.record["ticks"] = {
            id: (await self.cluster.must("GET", f"/v1/objects/{id}"))["state"]["ticks"] for id in self.ledgers
        }

    async def restore(self, fresh_cluster):
        async with fresh_cluster("last") as fresh:
            if not await fresh.run("restore", f"{self.cluster.folder}/backup.jsonl.last"):
                raise RuntimeError("the last backup could not be restored")
            await asyncio.sleep(3)
            self.record["restored"] = await fresh.everything(list(self.record["world"]))
