"""Records the first load: cells, agents, stalls, offices and ledgers. It also makes the faults for both loads."""

import asyncio
import collections
import contextlib
import glob
import itertools
import json
import os
import random
import resource
import shutil
import signal
import threading
import time

from .cluster import Node, free_port, now
from .history import CARRY_ON_S, HANG_SLACK, RETURN_S, STOCK, is_outcome
from .scripts import *

LONE_S = CARRY_ON_S + 0.6  # how long a lone fault lasts
HEALING_S = 5  # from this long after the last fault, every request must be served
BENCH_S = 30  # one run of the background load


class Recorder:
    """Drives one cluster. All that it learns goes into `record`, which is plain JSON."""

    def __init__(self, cluster, plan, workload, seed, relay=None):
        self.cluster, self.random, self.nemesis, self.relay = cluster, random.Random(seed), random.Random(seed), relay
        self.plan, self.workload, self.bench, self.bench_ends, self.outages = plan, workload, None, 0, 0
        self.seats, self.rushes, self.is_stormy = collections.Counter(), collections.Counter(), False
        self.numbers, self.tasks, self.crashes = itertools.count(1), set(), []
        self.record = {
            name: [] for name in ("calls", "streamed", "faults", "backups", "stalls", "benches", "shards", "stops")
        }

    def spawn(self, work):
        def done(task):
            self.tasks.discard(task)
            if not task.cancelled() and task.exception():
                self.crashes.append(task.exception())

        self.tasks.add(task := asyncio.ensure_future(work))
        task.add_done_callback(done)
        return task

    async def make_tokens(self):
        holders = {"alice": "creator", "bob": "creator", "game": "game"}
        self.tokens = {
            name: (await self.cluster.must("POST", "/v1/tokens", {"role": role, "name": name}))["token"]
            for name, role in holders.items()
        } | {"operator": self.cluster.token}

    async def build_world(self):
        must = self.cluster.must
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
        self.cells, self.agents, self.tallies = (
            [f"{it}:{name}" for it in regions] for name in ("cell", "agent", "tally")
        )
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
        world = {id: {"creator": "alice", "script": "cell", "state": {"n": 0, "last": ""}} for id in self.cells}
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
            cells=self.cells,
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

    # -- requests

    async def call(self, kind, role, method, path, body=None, key=None, node=None, timeout_ms=2000, **facts):
        node = node or self.random.choice(self.cluster.nodes)
        call = dict(
            facts,
            kind=kind,
            role=role,
            key=key,
            node=node.id,
            timeout_ms=timeout_ms,
            t0=now(),
            epoch=time.time() - now(),
        )
        path += f"{'&' if '?' in path else '?'}timeout_ms={timeout_ms}"
        patience = timeout_ms / 1000 + 2 * HANG_SLACK
        call["code"], call["body"], call["made_key"] = await node.http(
            method, path, self.tokens[role], body, key, patience
        )
        call["t1"] = now()
        self.record["calls"].append(call)
        return call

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

    # -- what runs all the time

    async def load(self, rate=400):
        while True:
            for _ in range(rate // 100 if len(self.tasks) < 2500 else 0):
                self.spawn(self.draw())
            await asyncio.sleep(0.01)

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
                stream, text = next(self.numbers), b""
                with contextlib.closing(writer):
                    while status == 200 and (size := int(await reader.readline() or b"0", 16)):
                        *events, text = (text + (await reader.readexactly(size + 2))[:-2]).split(b"\n\n")
                        for fields in (
                            dict(line.partition(": ")[::2] for line in it.decode().split("\n")) for it in events
                        ):
                            data = json.loads(fields.get("data", "{}"))
                            if (
                                fields.get("event") == "emit"
                                or fields.get("event") == "view"
                                and data["id"] in self.cells
                            ):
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
        calls = {}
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
                        "t1": now(),
                        "node": None,
                        "body": None,
                        "timeout_ms": 2000,
                    }
                else:
                    calls[op].update(t1=float(at), code=None if rest[0] == "-" else rest[0], result=float(rest[1]))
        return list(calls.values())

    async def loaded(self, seconds):
        """Returns once the background load will run for that long. Each of its runs has a machine that it keeps apart."""

        async def run(apart):
            with open(path := self.cluster.folder + "/bench.json", "w") as out, open(path + ".log", "a") as log:
                await self.cluster.run(
                    "bench",
                    self.workload,
                    "--objects",
                    10000,
                    "--rate",
                    self.plan.rate,
                    "--seconds",
                    BENCH_S,
                    "--warm-up",
                    1,
                    "--apart",
                    apart.nodes[0].id,
                    "--json",
                    stdout=out,
                    stderr=log,
                )
            with open(path) as file:
                report = json.loads(file.read() or "{}")
            self.record["benches"].append(report | {"apart": apart.id, "epoch": time.time() - now()})

        if now() + seconds > self.bench_ends:
            if self.bench:
                await self.bench
            self.victim = self.nemesis.choice(self.cluster.machines)
            self.bench, self.bench_ends = self.spawn(run(self.victim)), now() + 1 + BENCH_S
            self.bench_map = (await self.cluster.must("GET", "/v1/cluster"))["map_version"]
            await asyncio.sleep(3)

    async def backups(self):
        path = self.cluster.folder + "/backup.jsonl"
        while True:
            began = now()
            if await self.cluster.run("backup", path):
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

    async def watch_machine(self):
        """Notes when this process or the disk stalls, which is no node's doing."""

        def sync():
            with open(self.cluster.folder + "/probe", "wb", buffering=0) as file:
                while not stop.wait(0.02):
                    began = now()
                    file.write(b"x")
                    os.fdatasync(file.fileno())
                    note(began)

        def note(began):
            if now() - began > 0.04:
                self.record["stalls"].append([began, now()])

        stop = threading.Event()
        threading.Thread(target=sync, daemon=True).start()
        try:
            while True:
                began = now()
                await asyncio.sleep(0.005)
                note(began)
        finally:
            stop.set()

    # -- faults

    @contextlib.contextmanager
    def fault(self, kind, processes, **facts):
        """`nodes` are those that are stopped themselves."""
        nodes = [it.id for it in processes if isinstance(it, Node)]
        self.record["faults"].append(
            fault := dict(facts, kind=kind, nodes=nodes, switches=len(processes) - len(nodes), t0=now())
        )
        yield fault
        fault["t1"] = now()

    async def pause(self, processes, seconds, **facts):
        with self.fault("pause", processes, **facts) as fault:
            for process in processes:
                process.signal(signal.SIGSTOP)
            await asyncio.sleep(seconds)
            fault["back"] = now()
            for process in processes:
                process.signal(signal.SIGCONT)

    async def crash(self, kind, processes, seconds, meanwhile=lambda: None, only_own_ready=False, **facts):
        with self.fault(kind, processes, **facts) as fault:
            await asyncio.gather(*(process.kill() for process in processes))
            await asyncio.to_thread(meanwhile)
            await asyncio.sleep(seconds)
            fault["back"] = now()
            for process in processes:
                process.start()
            await self.cluster.ready([it for it in processes if isinstance(it, Node)] if only_own_ready else None)

    async def cut(self, kind, directions, seconds, may_reset=True, **facts):
        with self.fault(kind, [], **facts) as fault:
            self.cluster.silence(directions)
            await asyncio.sleep(seconds)
            fault["back"] = now()
            self.cluster.silence([], may_reset and self.nemesis.random() < 0.5)

    async def fill(self, nodes, size, seconds, **facts):
        """Their disks are full, by a limit on the size of files."""
        limit = lambda size: [
            resource.prlimit(it.pid, resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY)) for it in nodes
        ]
        with self.fault("full-disk", [], **facts) as fault:
            limit(size)
            await asyncio.sleep(seconds)
            fault["back"] = now()
            limit(resource.RLIM_INFINITY)

    async def slow(self, processes, seconds, **facts):
        """They run for a quarter of the time."""
        with self.fault("pause", processes, **facts) as fault:
            while now() < fault["t0"] + seconds:
                for number, lasts in [(signal.SIGSTOP, 0.03), (signal.SIGCONT, 0.01)]:
                    for process in processes:
                        process.signal(number)
                    await asyncio.sleep(lasts)
            fault["back"] = now()

    async def stop(self, machine, seconds, /, **facts):
        with self.fault("stop", machine.processes, **facts) as fault:
            for process in machine.processes:
                process.signal(signal.SIGTERM)
            while any(process.is_alive() for process in machine.processes) and now() < fault["t0"] + 30:
                await asyncio.sleep(0.01)
            codes = [process.child.returncode for process in machine.processes if process.child]
            self.record["stops"].append({"t0": fault["t0"], "t1": now(), "codes": codes, "machine": machine.id})
            await asyncio.gather(*(process.kill() for process in machine.processes))
            await asyncio.sleep(seconds)
            fault["back"] = now()
            for process in machine.processes:
                process.start()
            await self.cluster.ready(machine.nodes)

    def across(self, side):
        pairs = itertools.permutations(self.cluster.machines, 2)
        return [(one.id, two.id) for one, two in pairs if (one in side) != (two in side)]

    async def lone_fault(self, name):
        """One part of a calm cluster fails, so the record can say who needed it."""
        await self.loaded(LONE_S + RETURN_S + 1)
        deadline = now() + 8
        while (owners := await self.cluster.owners(list(self.homes))) != self.homes and now() < deadline:
            await asyncio.sleep(0.2)
        is_settled, self.homes = owners == self.homes, owners
        await asyncio.sleep(0.4)
        verb, part = name.split("-")
        machine = await self.director() if part == "director" else self.victim
        processes = {"node": machine.nodes[:1], "switch": [machine.switch]}.get(part, machine.processes)
        failed = [it.id for it in (machine.nodes[:1] if part == "node" else machine.nodes)]
        facts = {"name": name, "owners": owners, "failed": failed, "machine": machine.id}
        if verb == "pause":
            await self.pause(processes, LONE_S, **facts)
        elif verb == "isolate":
            await self.cut(verb, self.across([machine]), LONE_S, **facts)
        elif verb in ("mute", "deafen"):  # cut off one way
            await self.cut(
                verb, [it for it in self.across([machine]) if it[verb == "deafen"] == machine.id], LONE_S, **facts
            )
        elif verb == "unlink":  # from the next machine alone
            other = self.cluster.machines[self.cluster.machines.index(machine) - 1]
            await self.cut(
                verb,
                [(machine.id, other.id), (other.id, machine.id)],
                LONE_S,
                **facts | {"failed": failed + [it.id for it in other.nodes]},
            )
        elif verb == "fill":
            await self.fill(machine.nodes, 0, LONE_S, **facts)
        elif verb == "slow":
            await self.slow(processes, LONE_S, **facts)
        elif verb == "stop":
            await self.stop(machine, LONE_S, **facts)
        else:
            await self.crash(verb, processes, LONE_S, lambda: verb == "empty" and self.empty(machine), **facts)
        fault = self.record["faults"][-1]
        await asyncio.sleep(
            RETURN_S + 1.5
        )  # so that no bystander's request, or second of the load, runs into the next fault
        fault["has_first_map"] = (
            is_settled and (await self.cluster.must("GET", "/v1/cluster"))["map_version"] == self.bench_map
        )

    def empty(self, machine):
        for node in machine.nodes:
            shutil.rmtree(node.dir)

    async def copy_disks(self, machine):
        """A stopped process leaves on disk what a crash would."""
        with self.fault("pause", machine.nodes):
            for node in machine.nodes:
                node.signal(signal.SIGSTOP)
            await asyncio.sleep(0.02)
            for node in machine.nodes:
                await asyncio.to_thread(shutil.copytree, node.dir, node.dir + ".old")
            for node in machine.nodes:
                node.signal(signal.SIGCONT)

    def roll_back(self, machine):
        for node in machine.nodes:
            shutil.rmtree(node.dir)
            os.rename(node.dir + ".old", node.dir)

    def damage(self, machine):
        """Spares the ends of the log, where damage would pass for a torn write."""
        for path in (
            f"{node.dir}/{name}"
            for node in machine.nodes
            for name in os.listdir(node.dir)
            if name.endswith((".snapshot", ".log"))
        ):
            with contextlib.suppress(FileNotFoundError), open(path, "r+b") as file:
                file.seek(min(os.fstat(file.fileno()).st_size // 2, 4000))
                file.write(b"rot" * 4)

    async def outage(self):
        """A machine is gone until its copies have been rebuilt on others, and returns to shards that have moved on."""

        async def keep_loaded():
            while now() < until:
                await self.loaded(1)
                await asyncio.sleep(0.2)

        machine, until, self.outages = self.nemesis.choice(self.cluster.machines), now() + 45, self.outages + 1
        await self.copy_disks(machine)
        await asyncio.sleep(1)
        fault = (
            self.crash("old-disk", machine.processes, 36, lambda: self.roll_back(machine))
            if self.outages % 2
            else self.pause(machine.processes, 36)
        )
        await asyncio.gather(fault, keep_loaded())
        for node in machine.nodes:
            shutil.rmtree(node.dir + ".old", ignore_errors=True)
        await self.cluster.ready()

    async def inflict(self, kind):
        if kind == "outage":
            return await self.outage()
        await self.loaded(12 if kind in ("every-disk", "join-drain", "drain-dead", "slow-machine") else 6)
        machines, everything, dice = self.cluster.machines, self.cluster.processes(), self.nemesis
        machine = dice.choice(machines)
        part = lambda it: dice.choice([it.processes, [it.switch], [dice.choice(it.nodes)]])
        pairs = [(one.id, two.id) for one, two in itertools.permutations(machines, 2)]
        if (
            kind == "pauses"
        ):  # around the load at 160 ms, the lease of 250 ms and the election at 300 ms, and well beyond
            for low, high in [(0.02, 0.15), (0.15, 0.22), (0.22, 0.3), (0.3, 0.45), (0.45, 1), (1, 2.5)]:
                await self.pause(part(dice.choice(machines)), dice.uniform(low, high))
                await asyncio.sleep(dice.uniform(0, 0.4))
        elif kind == "stutter-switches":  # what waits inside a hop must count in its age
            for _ in range(14):
                await self.pause(
                    [it.switch for it in dice.sample(machines, dice.choice([1, 2, 3]))], dice.uniform(0.03, 0.28)
                )
                await asyncio.sleep(dice.uniform(0, 0.2))
        elif kind == "stutter-links":
            for _ in range(16):
                await self.cut(kind, dice.sample(pairs, len(pairs) // 3), dice.uniform(0.03, 0.4), may_reset=False)
                await asyncio.sleep(dice.uniform(0, 0.1))
        elif kind == "partition":
            await self.cut(kind, self.across(dice.sample(machines, len(machines) // 2)), dice.uniform(1, 3))
        elif kind == "one-way":
            for end in (0, 1):
                await self.cut(
                    kind, [it for it in self.across([machine]) if it[end] == machine.id], dice.uniform(0.5, 2)
                )
        elif kind == "cut-links":
            await self.cut(
                kind, [way for pair in dice.sample(pairs, 8) for way in (pair, pair[::-1])], dice.uniform(1.5, 3)
            )
        elif kind == "sleeper":  # wakes up replaced and cut off, with requests waiting for it
            await asyncio.gather(
                self.cut(kind, self.across([machine]), 2), self.pause(machine.processes, dice.uniform(0.5, 1.2))
            )
        elif kind == "pause-two":
            await self.pause([it for one in dice.sample(machines, 2) for it in one.processes], dice.uniform(1, 3))
        elif kind == "kill":
            await self.crash(
                kind, [it for one in dice.sample(machines, dice.choice([1, 2])) for it in part(one)], dice.uniform(0, 1)
            )
        elif kind == "kills":  # the next falls while the last one's shards are on their way back
            for _ in range(5):
                await self.crash("kill", part(dice.choice(machines)), dice.uniform(0, 0.5), only_own_ready=True)
        elif kind == "blackout":
            await self.crash(kind, everything, 0.2, lambda: dice.random() < 0.5 and self.empty(machine))
        elif kind == "empty-disk":
            await self.crash(kind, machine.processes, dice.uniform(0, 0.5), lambda: self.empty(machine))
        elif kind == "old-disk":
            await self.copy_disks(machine)
            await asyncio.sleep(2.5)
            await self.crash(kind, dice.choice([machine.processes, everything]), 0, lambda: self.roll_back(machine))
        elif kind == "every-disk":  # neighbours' disks go bad in turn, each as soon as the last says that it is ready
            first = dice.randrange(len(machines))
            turns = [(it, dice.random() < 0.5) for it in (machines * 2)[first : first + 5]]
            for it in (it for it, is_old in turns if is_old):
                await self.copy_disks(it)
            await asyncio.sleep(1)
            for it, is_old in turns:
                spoil = lambda: self.roll_back(it) if is_old else self.empty(it)
                await self.crash("old-disk" if is_old else "empty-disk", it.processes, 0, spoil, only_own_ready=True)
        elif kind == "rot":  # A follower's files go bad unnoticed, and then it must take over.
            with self.fault(kind, []):
                await asyncio.to_thread(self.damage, machine)
                await self.crash("kill", machines[machines.index(machine) - 1].processes, 1.5)
                await self.crash("kill", machine.nodes, 0)
        elif kind == "rolling":
            for it in machines:
                await self.stop(it, 0)
        elif kind in ("join-drain", "drain-dead"):
            await self.join_and_drain(machines, is_dead=kind == "drain-dead")
        elif kind == "corrupt-disk":
            await self.crash(kind, machine.processes, 0, lambda: self.damage(machine))
        elif kind == "full-disk":  # on one machine, and then on all
            for nodes in (machine.nodes, self.cluster.nodes):
                await self.fill(nodes, dice.choice([0, 5000, 100_000]), dice.uniform(1, 2))
                await asyncio.sleep(0.5)
        elif kind == "director":  # just after a bulletin, and then its successor
            made = await self.cluster.must("POST", "/v1/tokens", {"role": "game", "name": "brief"})
            first = await self.director()
            await self.cluster.must("DELETE", f"/v1/tokens/{made['id']}")
            await self.crash(
                kind, first.processes, 0.8, lambda: dice.random() < 0.5 and self.empty(first), only_own_ready=True
            )
            await self.pause((await self.director()).processes, 0.8)
        elif kind == "returns":  # The machine comes back to a backlog, and takes its shards again under load.
            await self.pause(machine.processes, 4)
            await asyncio.sleep(3)
        elif kind == "slow-machine":  # for long enough that it lends its shards
            await self.slow(machine.processes, 8)
        elif kind in ("flood", "surge", "pause-clients"):  # with a failover in the middle
            with self.fault(kind, []):
                overload = self.spawn(getattr(self, kind.replace("-", "_"))())
                await asyncio.sleep(dice.uniform(1, 2.5))
                await self.crash("kill", part(machine), 0.5)
                await overload
        await self.cluster.ready()
        await asyncio.sleep(dice.uniform(0.3, 0.8))

    async def join_and_drain(self, founders, is_dead):
        cluster, number, http, port = self.cluster, next(self.numbers), free_port(), free_port()
        folder = f"{cluster.folder}/joiner-{number}"
        command = [
            cluster.program,
            "node",
            "--join",
            ",".join(it.address for it in founders),
            "--plaintext",
            "--dir",
            folder,
            "--at",
            f"127.0.0.1 machine=j{number} http={http} port={port}",
            "--credentials",
            f"{cluster.folder}/credentials",
        ]
        joiner = Node(
            {
                "id": -number,
                "pid": None,
                "dir": folder,
                "command": command,
                "address": "",
                "http": f":{http}",
                "machine": 0,
            }
        )
        self.record["shards"].append((await cluster.must("GET", "/v1/cluster"))["shards"])
        with self.fault("join", []):
            joiner.start()
            cluster.nodes.append(joiner)
            await asyncio.sleep(self.nemesis.uniform(0.1, 0.8))
            await self.crash("kill", self.nemesis.choice(founders).processes, 0.3)
            await asyncio.sleep(2)
        listed = await cluster.must("GET", "/v1/cluster")
        self.record["shards"].append(listed["shards"])
        with self.fault("drain", [joiner]):
            id = next(it["id"] for it in listed["nodes"] if it["machine"] == f"j{number}")
            if is_dead:
                await joiner.kill()
            draining = self.spawn(cluster.run("drain", id))
            await asyncio.sleep(self.nemesis.uniform(0, 0.4))
            await self.pause(self.nemesis.choice(founders).processes, 0.6)
            if not await asyncio.wait_for(draining, 90):
                raise RuntimeError("the drain failed")
            cluster.nodes.remove(joiner)
            await joiner.kill()

    def steady_work(self):
        nodes = self.cluster.nodes
        work = [self.load(), self.library(), self.watch_machine(), self.follower(nodes[0]), self.follower(nodes[-2])]
        return work + [self.reader(name, cell) for name in ("careful", "plain") for cell in self.cells[:2]]

    def stormy_work(self):
        """What would itself delay bystanders, and so begins after the lone faults."""
        return [self.redeploys(), self.upgrades(), self.backups()]

    def stop_work(self):
        self.record["library"] = self.read_library_log()

    async def read_world(self):
        await asyncio.sleep(2)
        self.record["final"] = await self.cluster.everything(list(self.record["world"]) + self.library_ids)
        await asyncio.sleep(0.6)
        self.record["ticks"] = {
            id: (await self.cluster.must("GET", f"/v1/objects/{id}"))["state"]["ticks"] for id in self.ledgers
        }

    async def close(self):
        pass

    async def restore(self, fresh_cluster):
        async with fresh_cluster("last") as fresh:
            if not await fresh.run("restore", f"{self.cluster.folder}/backup.jsonl.last"):
                raise RuntimeError("the last backup could not be restored")
            await asyncio.sleep(3)
            self.record["restored"] = await fresh.everything(list(self.record["world"]))

    def panics(self):
        for path in glob.glob(self.cluster.folder + "/**/*.log", recursive=True):
            if not os.path.basename(path)[0].isdigit() and "damaged" not in path:
                with open(path, errors="replace") as log:
                    yield from (
                        f"{os.path.basename(path)}: {line.strip()} {next(log, '').strip()}"
                        for line in log
                        if "panicked" in line
                    )

    async def end(self, tasks):
        if any(task.done() for task in tasks):
            raise RuntimeError(f"part of the load stopped early: {self.crashes}")
        while any(task.cancel() for task in tasks):
            await asyncio.sleep(0.05)

    async def run(self, rounds):
        await self.build_world()
        storms, background = self.plan.storms.split(), [self.spawn(work) for work in self.steady_work()]
        await self.loaded(0)
        self.record["calm"] = [now(), now() + 2]
        await asyncio.sleep(2)
        for name in self.plan.lone.split() * rounds:
            await self.lone_fault(name)
        stormy, self.is_stormy = [self.spawn(work) for work in self.stormy_work()], True
        for _ in range(rounds):
            for kind in self.nemesis.sample(storms, len(storms)):
                await self.inflict(kind)
        while now() + 8 < self.bench_ends:  # The background load must end by itself, to be audited.
            await self.inflict("kills")
        await self.end(stormy)
        self.is_stormy = False
        self.record["healed"] = [now() + HEALING_S, now() + HEALING_S + 1]
        await asyncio.sleep(HEALING_S + 3)
        await self.end(background)
        self.stop_work()
        while self.tasks:
            await asyncio.wait(self.tasks)
        if self.crashes:
            raise self.crashes[0]
        await self.read_world()
        self.record.update(
            panics=list(self.panics()), dead=[it.id for it in self.cluster.processes() if not it.is_alive()]
        )
