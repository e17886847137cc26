"""Records the second load: rivals, retries, the Rust client's fast paths, and roles."""

import asyncio
import collections
import os
import shutil
import signal
import time

from .cluster import now
from .history import STOCK
from .recorder import Recorder
from .relay import Relay
from .rest import come_to_rest, metrics
from .rival_requests import SESSIONS, Requests, event, over_http
from .rival_scripts import COMMON, SCRIPTS, SURGE, TWINS

COUNTERS = ["switch_beats", "trades_foreseen", "shortcuts_sent", "overloaded", "takeovers"]


class Rivals(Requests, Recorder):
    async def build_world(self):
        cluster, must = self.cluster, self.cluster.must
        await self.make_tokens()
        for creator in ("alice", "bob"):
            await must("PUT", "/v1/scripts/common", COMMON, self.tokens[creator])
        for name, (creator, source) in SCRIPTS.items():
            for copy in [name, name + "-twin"][: 1 + (name in TWINS)]:
                await must("PUT", f"/v1/scripts/{copy}", source % 0, self.tokens[creator])
        per_node = 2 if len(cluster.nodes) < 6 else 1
        self.regions, self.groups, world = await cluster.names_by_node("r", per_node), collections.defaultdict(list), {}
        size, upgraded = len(self.regions), {"shape": 1, "upgrades_begun": 0, "upgrades_ended": 0}
        regulars = ["cata", "catb", "catc", "catd"]
        avatars = {
            kind: await cluster.names_by_node(kind, per_node) for kind in ["ann", "ben", "dan", "eve", *regulars]
        }

        def make(at, name, script=None, items=None, creator="alice", **state):
            if items is None:
                items = {}
            id = f"{self.regions[at % size]}:{name}"
            world[id] = {"creator": creator, "state": state, "items": items} | ({"script": script} if script else {})
            return id

        def avatar(kind, at, **items):
            world[id := avatars[kind][at % size]] = {"items": items}
            return id

        for at in range(size):
            clerk, goods, group = make(at + 1, "clerk", "clerk"), {"coins": STOCK, "apple": STOCK}, self.groups
            buyers = [avatar("ann", at + 2, coins=STOCK), avatar("ann", at + 3, coins=STOCK)]
            group["shop"].append(
                (make(at, "shop", "shop", goods, left=3, serial=0, clerk=clerk, **upgraded), clerk, buyers)
            )
            group["bank"].append((make(at, "bank", "bank", clerk=clerk, **upgraded), clerk, buyers))
            group["hub"].append((make(at, "hub", "hub", serial=0, confirms=0, clerk=clerk, **upgraded), clerk))
            group["broker"].append(
                (
                    make(at, "broker", "broker", goods | {"pearl": STOCK}, deals=0),
                    clerk,
                    buyers + [avatar("ben", at + 4, coins=2)],
                )
            )
            group["vault"].append((make(at, "vault", "vault", inside="", entries=0, naps=0), clerk))
            group["office"].append(
                (make(at, "office", "office", sent=0, got=0), make(at + 2, "office", "office", sent=0, got=0), clerk)
            )
            beacon = make(at, "beacon", n=0, last="", till=0, _secret="hush", deep={"open": 1, "_secret": "hush"})
            group["beacon"].append(beacon)
            for script, creator, step in [("watcher", "alice", 1), ("spy", "bob", 2)]:
                group["watcher"].append(
                    make(at + step, script, script, {}, creator, beacon=beacon, version=0, n=0, count=0, inside=False)
                )
            target = make(at + 1, "target", "usher", n=0)
            group["usher"].append((make(at, "usher", "usher", target=target, follows=""), target))
            group["stall"].append(
                (
                    make(at, "stall", "stall", goods, price=1, sold=0),
                    [avatar(kind, at + 1, coins=STOCK) for kind in regulars],
                )
            )
            group["moody"].append(
                (
                    make(at, "moody", "stall", goods, price=1, sold=0),
                    [avatar("ben", at + 4, coins=2), avatar("ben", at + 1, coins=2)],
                )
            )
            group["queue"].append(
                (
                    make(at, "queue", "queue", w=0),
                    clerk,
                    [avatar("dan", at + 1, gems=STOCK), avatar("eve", at + 2, gems=STOCK)],
                )
            )
            group["gift"].append((make(at, "giver", items={"gold": STOCK}), make(at + 1, "taker")))
            group["garden"].append((make(at, "garden", "garden", {"petal": STOCK}), clerk, buyers))
            group["guild"].append(
                (
                    make(at, "guild", "guild", {"coins": STOCK}, prize=True, armed=0),
                    make(at + 1, "smith", "guild", goods),
                )
            )
            teller = make(at, "teller", "teller", {"coins": STOCK, "gold": STOCK})
            group["teller"].append((teller, make(at + 2, "deputy", "teller"), clerk))
            counts = dict.fromkeys(["sent", "held", "got", "written", "wound", "struck"], 0)
            depot = make(at + 2, "depot", "courier", **counts)
            group["courier"].append((make(at, "courier", "courier", **counts), depot, clerk))
            group["phoenix"].append(f"{self.regions[at]}:phoenix")
        await asyncio.gather(*(must("PUT", f"/v1/objects/{id}", body) for id, body in world.items()))
        self.record.update(
            world=world,
            groups=self.groups,
            library=[],
            followed=[],
            revoked=[],
            live=[],
            counters={},
            epoch=time.time() - now(),
        )
        self.homes, self.open, self.revoked = await cluster.owners(list(world)), collections.Counter(), []
        self.sessions = {
            name: await Relay().start(
                self.relay,
                cluster.file,
                self.tokens[role],
                lambda it, name=name: self.record["followed"].append(it | {"session": name}),
            )
            for name, role in SESSIONS.items()
        }
        for name, ids in [
            ("game", self.groups["beacon"] + self.groups["watcher"]),
            ("alice", self.groups["beacon"] + self.groups["phoenix"]),
            ("bob", self.groups["beacon"][:3] + self.groups["phoenix"]),
        ]:
            self.sessions[name].send(
                {"do": "follow", "n": name, "ids": ids} | ({"rest_ms": 10} if name == "bob" else {})
            )  # a slow reader

    async def editions(self):
        editions = collections.Counter()
        while True:
            name = self.random.choice([*SCRIPTS, "queue", "queue", "shop", "hub"])
            editions[name] += 1
            await asyncio.shield(
                self.spawn(
                    self.cluster.must(
                        "PUT", f"/v1/scripts/{name}", SCRIPTS[name][1] % editions[name], self.tokens[SCRIPTS[name][0]]
                    )
                )
            )
            self.record["editions"] = editions
            id, script = self.random.choice(
                [(id, it["script"]) for id, it in self.record["world"].items() if it.get("script") in TWINS]
            )
            self.spawn(
                self.call(
                    "set-script",
                    "alice",
                    "PUT",
                    f"/v1/objects/{id}/script",
                    {"script": script + "-twin" * self.chance(0.6)},
                )
            )
            await asyncio.sleep(0.25)

    async def revocations(self):
        async def one():
            made = await self.cluster.must("POST", "/v1/tokens", {"role": "game", "name": self.op()})
            self.tokens[made["id"]] = made["token"]
            if self.record["revoked"] and self.chance(0.3):
                return self.record["live"].append(made["id"])
            await self.cluster.must("DELETE", f"/v1/tokens/{made['id']}")
            self.record["revoked"].append(made["id"])

        while True:
            await asyncio.shield(self.spawn(one()))
            await asyncio.sleep(1.5)

    def probe(self, id, node, kind="probe"):
        return self.call(kind, id, "GET", f"/v1/objects/{self.groups['beacon'][0]}", node=node)

    async def probes(self):
        while True:
            for id in self.record["revoked"][:1] + self.record["revoked"][-1:]:
                self.spawn(self.probe(id, self.random.choice(self.cluster.nodes)))
            await asyncio.sleep(0.025)

    async def counters(self):
        """The highest that each node has shown. They start again when it does."""
        while True:
            for node in list(self.cluster.nodes):
                figures, highest = (
                    await metrics(self.cluster, node),
                    self.record["counters"].setdefault(str(node.id), {}),
                )
                highest.update({name: max(figures.get(name, 0), highest.get(name, 0)) for name in COUNTERS})
            await asyncio.sleep(2)

    async def backups(self):
        """Keeps the last, and one at random."""
        path = self.cluster.folder + "/backup.jsonl"
        while True:
            backup = {"t0": now(), "is_done": await self.back_up(path), "t1": now()}
            self.record["backups"].append(backup)
            if backup["is_done"]:
                kept = self.record.setdefault("kept", {})
                if self.chance(1 / sum(it["is_done"] for it in self.record["backups"])):
                    shutil.copyfile(path, path + ".any.new")
                    os.replace(path + ".any.new", path + ".any")
                    kept["any"] = backup
                os.replace(path, path + ".last")
                kept["last"] = backup
            await asyncio.sleep(3)

    def steady_work(self):
        return [self.load(self.plan.actions), self.watch_machine(), self.counters()]

    def stormy_work(self):
        return [self.editions(), self.backups(), self.revocations(), self.probes()]

    def stop_work(self):
        pass

    async def director(self):
        while (answer := await self.sessions["operator"].ask({"do": "director"}))["code"]:
            await asyncio.sleep(0.1)
        return next(
            (it for it in self.cluster.machines if answer["body"]["version"] in [node.id for node in it.nodes]),
            self.cluster.machines[0],
        )

    async def flood(self):
        """Two shards get seconds of work at once, from the creator of everything else there."""
        for _ in range(3):
            for _, clerk in self.random.sample(self.groups["hub"], 2):
                for op in (self.op() for _ in range(1500)):
                    self.lib("game2", "spin", event(clerk, "spin", {"op": op}), op=op, args={})
            await asyncio.sleep(1)

    async def pause_clients(self):
        """For longer than a switch keeps what they have not read."""
        began, children = now(), [self.sessions[name].child for name in self.nemesis.sample(list(SESSIONS), 3)]
        for number, seconds in [(signal.SIGSTOP, self.nemesis.choice([1.5, 5.5])), (signal.SIGCONT, 0)]:
            for child in children:
                child.send_signal(number)
            await asyncio.sleep(seconds)
        self.record["stalls"].append([began, now()])

    async def surge(self):
        os.makedirs(folder := self.cluster.folder + "/surge", exist_ok=True)
        for name, source in SURGE.items():
            with open(f"{folder}/{name}.luau", "w") as file:
                file.write(source)
        await self.cluster.run("bench", folder, "--rate", 300000, "--seconds", 4, "--threads", 2)

    async def read_world(self):
        """First, every object must still work. Under faults a timeout is always allowed, so nothing else would see one that is stuck."""
        self.is_patient = True
        for name in [
            "shop",
            "bank",
            "hub",
            "broker",
            "vault",
            "office",
            "usher",
            "stall",
            "moody",
            "queue",
            "gift",
            "garden",
            "guild",
            "courier",
        ]:
            await asyncio.gather(*(getattr(self, name)(*group) for group in self.groups[name]))
        while self.tasks:
            await asyncio.wait(self.tasks)
        self.record["final"] = await come_to_rest(self.cluster, self.record["world"])
        await asyncio.gather(
            *(
                self.probe(id, node, "last probe")
                for id in self.record["revoked"] + self.record["live"]
                for node in self.cluster.nodes
            )
        )
        self.record["listed_tokens"] = [it["id"] for it in (await self.cluster.must("GET", "/v1/tokens"))["tokens"]]

    async def close(self):
        await asyncio.gather(*(it.stop() for it in getattr(self, "sessions", {}).values()))

    async def restore(self, fresh_cluster):
        """Restores the kept backups, and sends each the keyed events from around its time again."""
        self.record["restored"] = []
        for name, backup in self.record.get("kept", {}).items():
            async with fresh_cluster(name) as fresh:
                if not await fresh.run("restore", f"{self.cluster.folder}/backup.jsonl.{name}"):
                    raise RuntimeError("a backup could not be restored")
                token = (await fresh.must("POST", "/v1/tokens", {"role": "game", "name": "game"}))["token"]
                near = {
                    it["key"]: it
                    for it in self.record["calls"]
                    if it["key"] and it["role"] == "game" and backup["t0"] - 3 < it["t1"] < backup["t1"] + 0.5
                }

                async def resend(it):
                    async with room:
                        code, body, _ = await self.random.choice(fresh.nodes).http(
                            *over_http(it["request"])[:2], token, over_http(it["request"])[2], it["key"]
                        )
                    return {"op": it["op"], "code": code, "body": body}

                room = asyncio.Semaphore(16)
                resent = await asyncio.gather(*map(resend, near.values()))
                self.record["restored"].append(
                    backup | {"resent": resent} | await come_to_rest(fresh, self.record["world"])
                )
