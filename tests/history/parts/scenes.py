"""Races that are played one at a time, on calm clusters."""

import asyncio
import contextlib
import itertools
import os
import random
import shutil
import signal
import time

from .cluster import now
from .relay import Relay
from .scripts import OFFICE, PROP


class Scenes:
    """Races too rare for random load. Each records rows of what it measured, beside the most that the promise allows."""

    def __init__(self, cluster, rows):
        self.cluster, self.rows, self.nodes = cluster, rows, {node.id: node for node in cluster.nodes}

    async def prepare(self, relay):
        self.client = await Relay().start(relay, self.cluster.file, self.cluster.token)
        await self.cluster.must("PUT", "/v1/scripts/prop", PROP)
        self.regions = dict(zip(self.nodes, await self.cluster.names_by_node("r", 1)))
        self.homes = await self.cluster.owners(list(self.regions.values()))
        return self

    async def prop(self, node, name, **body):
        await self.cluster.must("PUT", f"/v1/objects/{self.regions[node]}:{name}", {"script": "prop", **body})
        return f"{self.regions[node]}:{name}"

    def event(self, id, name, args=None, **body):
        return self.nodes[1].http("POST", f"/v1/objects/{id}/events/{name}", self.cluster.token, {"args": args, **body})

    async def ask(self, id, name, args=None, **rest):
        """An event of the Rust client, answered like one over HTTP."""
        return [(await self.client.ask({"do": "event", "id": id, "name": name, "args": args, **rest}))["code"]]

    def note(self, scene, what, got, most):
        self.rows.append({"scene": scene, "what": what, "got": round(got), "most": round(most)})

    @contextlib.asynccontextmanager
    async def paused(self, *ids):
        for id in ids:
            self.nodes[id].signal(signal.SIGSTOP)
        yield
        for id in ids:
            self.nodes[id].signal(signal.SIGCONT)
        deadline = now() + 20
        while await self.cluster.owners(list(self.homes)) != self.homes:
            if now() > deadline:
                raise RuntimeError("a node did not get its shards back")
            await asyncio.sleep(0.1)
        await asyncio.sleep(0.3)

    async def bystander(self, scene, probe, provoke, lead=0, times=range(0, 300, 15)):
        """Provokes, pauses node 3 `lead` ms later, and probes nodes 1 and 2. The control is the same with no pause."""

        async def timed(delay_ms):
            await asyncio.sleep(delay_ms / 1000)
            began = now()
            return (await probe())[0], (now() - began) * 1000

        async def trial(*victims):
            provocation = asyncio.gather(*provoke())
            await asyncio.sleep(lead / 1000)
            async with self.paused(*victims):
                probes = await asyncio.gather(*map(timed, times))
                await asyncio.sleep(0.4)
            await provocation
            return sum(bool(code) for code, _ in probes), max(took for _, took in probes)

        (usual_errors, usual), (errors, slowest) = await trial(), await trial(3)
        self.note(scene, "probes failed", errors, usual_errors)
        self.note(scene, "ms for the slowest probe", slowest, usual + 100)

    async def follows(self, scene, first, second):
        """The handlers' rule makes `second` wait for `first`, and for nothing more."""
        await first
        ended = now()
        self.note(scene, "requests failed that only had to wait their turn", bool((await second)[0]), 0)
        self.note(scene, "ms did a request outlast the one that it had to wait for", (now() - ended) * 1000, 100)

    async def saved_on_three(self):
        id = await self.prop(1, "vault")
        followers = (await self.cluster.must("GET", f"/v1/objects/{id}/owner"))["followers"]
        async with self.paused(*followers[:2]):
            code, _, _ = await self.nodes[1].http(
                "PATCH", f"/v1/objects/{id}?timeout_ms=600", self.cluster.token, {"add": {"n": 1}}
            )
        self.note("saved-on-three", "writes acknowledged with two of four copies paused", not code, 0)

    async def own_read(self):
        _, answer, _ = await self.event(await self.prop(1, "counter"), "bump")
        self.note("reads-its-own-state", "own writes missing from a fresh read of self.id", answer["result"], 0)

    async def catches_up(self):
        """A write is on three disks. One goes bad, and comes back with the member that missed the write."""
        for spoil in ("old", "empty"):
            id = await self.prop(1, f"{spoil}-disk", state={"n": 0})
            followers = (await self.cluster.must("GET", f"/v1/objects/{id}/owner"))["followers"]
            owner, good, bad, absent = (self.nodes[it] for it in [1, *followers])
            await bad.kill()
            shutil.copytree(bad.dir, bad.dir + ".old", ignore=lambda _, names: names * (spoil == "empty"))
            bad.start()
            await self.cluster.ready()
            await absent.kill()
            await self.cluster.must("PATCH", f"/v1/objects/{id}", {"add": {"n": 1}})
            await asyncio.gather(owner.kill(), good.kill(), bad.kill())
            shutil.rmtree(bad.dir)
            os.rename(bad.dir + ".old", bad.dir)
            stale = ready = 0
            for returning in ([bad, absent], [good], [owner]):
                for node in returning:
                    node.start()
                until = now() + 1.5
                while now() < until:
                    answers = await asyncio.gather(
                        *(
                            node.http("GET", f"/v1/objects/{id}?timeout_ms=200{query}", self.cluster.token)
                            for node in (bad, absent)
                            for query in ("", "&max_age_ms=250&min_version=0")
                        )
                    )
                    stale += sum(
                        code == "not_found" or not code and answer["state"]["n"] != 1 for code, answer, _ in answers
                    )
                    ready += bad in returning and not (await bad.http("GET", "/readyz", ""))[0]
            async with self.paused():
                await self.cluster.ready()
            stale += (await self.cluster.must("GET", f"/v1/objects/{id}"))["state"]["n"] != 1
            self.note("returning-member-catches-up", f"reads lacked a saved write after an {spoil} disk", stale, 0)
            self.note(
                "returning-member-catches-up",
                f"times was a node with an {spoil} disk ready before it could have caught up",
                ready,
                0,
            )

    async def run_again(self, handler, meanwhile, **body):
        """Starts a handler on node 1, and changes things after its fresh read of node 2, while it still waits for others."""
        own = await self.prop(1, handler, state={"told": 0})
        other = await self.prop(2, handler, state={"n": 0}, items={"coins": 10})
        rest = [await self.prop(3, f"{handler}{number}") for number in range(20)]
        answer = asyncio.ensure_future(self.event(own, handler, {"other": other, "rest": rest}, **body))
        await asyncio.sleep(0.06)
        await meanwhile(own, other)
        return (await answer)[1]["result"]

    async def transfer_in_rerun(self):
        give = lambda own, other: self.cluster.must(
            "POST", "/v1/transfers", {"from": other, "to": own, "give": {"coins": 10}}
        )
        self.note(
            "fresh-reads-in-a-second-run",
            "coins did two fresh counts find, of 10",
            await self.run_again("audit", give),
            10,
        )

    async def order_in_rerun(self):
        async def tell(own, other):
            await self.cluster.must("PATCH", f"/v1/objects/{other}", {"set": {"n": 1}})
            await self.cluster.must("PATCH", f"/v1/objects/{own}", {"set": {"told": 1}})

        self.note(
            "fresh-reads-in-a-second-run",
            "writes did a fresh read lack, though the handler had seen a later one",
            await self.run_again("obey", tell),
            0,
        )

    async def fresh_after_trade(self):
        """The avatar's node is paused for less than its lease, so that the handler waits for its vote."""
        own, other = await self.prop(1, "till", state={"told": 0}), await self.prop(2, "sign", state={"n": 0})
        avatar, missed = await self.prop(5, "payer", items={"coins": 99}), 0
        for n in range(1, 9):
            async with self.paused(5):
                answer = asyncio.ensure_future(
                    self.event(own, "charge", {"other": other}, avatar=avatar, offer={"give": {"coins": 1}, "want": {}})
                )
                await asyncio.sleep(0.04)
                await self.nodes[2].http("PATCH", f"/v1/objects/{other}", self.cluster.token, {"set": {"n": n}})
                await self.nodes[1].http("PATCH", f"/v1/objects/{own}", self.cluster.token, {"set": {"told": n}})
            missed += (await answer)[1]["result"] > 0
        self.note("fresh-read-after-a-trade", "fresh reads lacked a write from before the trade", missed, 0)

    async def restarted_watch(self):
        performer, light = await self.prop(2, "performer", state={"x": 0, "ms": 1}), await self.prop(1, "fader")
        await self.event(light, "follow", {"id": performer, "handler": "_fade"})
        for x, ms in [(1, 1200), (2, 1)]:
            await asyncio.sleep(0.2)
            newest = (await self.cluster.must("PATCH", f"/v1/objects/{performer}", {"set": {"x": x, "ms": ms}}))[
                "version"
            ]
        acknowledged = time.time() * 1000
        await asyncio.sleep(1.5)
        lines = (await self.cluster.must("GET", f"/v1/logs?creator=operator&object={light}"))["lines"]
        starts = [[float(word) for word in line["text"].split()] for line in lines]
        outdated = max(at - acknowledged if version < newest else 0 for version, at in starts)
        self.note("age-in-restarted-watch", "ms out of date was the view that a handler began with", outdated, 250)

    async def behind_calls(self):
        crowd, bell, door, lamp = [await self.prop(*it) for it in [(1, "crowd"), (1, "bell"), (2, "door"), (2, "lamp")]]
        args = {"door": door, "avatar": await self.prop(3, "guest")}
        await self.bystander(
            "isolation-behind-calls",
            lambda: self.event(bell, "ring", lamp),
            lambda: [self.event(crowd, "crowd", args) for _ in range(42)],
            times=[130],
        )

    async def behind_sends(self):
        """Two members are paused, so that the archive stays out of reach while the mail piles up slowly."""

        async def refusals(*victims):
            async with self.paused(*victims):
                for _ in range(40):
                    await self.event(mailer, "flood", archive)
                    await asyncio.sleep(0.03)
                return sum([bool((await self.event(flag, "wave", pole))[0]) for _ in range(20)])

        mailer, flag, pole, archive = [
            await self.prop(*it) for it in [(1, "mailer"), (1, "flag"), (2, "pole"), (6, "archive")]
        ]
        usual = await refusals()
        self.note(
            "isolation-behind-sends", "of 20 sends between healthy nodes were refused", await refusals(6, 7), usual
        )
        await asyncio.sleep(2)

    async def through_a_hop(self):
        """Machines 3 and 7 have no link, and reach each other through 1 and 9."""

        async def slowest(*victims):
            await self.nodes[3].http("POST", f"/v1/objects/{lamp}/events/blink", self.cluster.token)
            await asyncio.sleep(2.5)
            async with self.paused(*victims):
                await asyncio.sleep(0.01)
                began = now()
                await self.nodes[3].http("POST", f"/v1/objects/{lamp}/events/blink", self.cluster.token)
                return (now() - began) * 1000

        lamp = await self.prop(7, "lamp")
        usual = await slowest()
        self.note(
            "isolation-from-a-hop",
            "ms for an HTTP request that passes a paused machine",
            max(await slowest(1), await slowest(9)),
            usual + 100,
        )

    async def script_home(self):
        garden, names = await self.prop(1, "garden"), [f"flower{number}" for number in range(80)]
        await asyncio.gather(*(self.cluster.must("PUT", f"/v1/scripts/{name}", PROP) for name in names))
        await self.bystander(
            "isolation-from-script-home", lambda: self.event(garden, "plant", names.pop()), list, times=[0] * 40
        )

    async def relay(self):
        async def longest_gap(*victims):
            await self.event(light, "gap")
            async with self.paused(*victims):
                await asyncio.sleep(0.8)
                return (await self.event(light, "gap"))[1]["result"]

        stage, light = await self.prop(1, "stage"), await self.prop(6, "light")
        await self.event(stage, "perform")
        await self.event(light, "follow", {"id": stage, "handler": "_saw"})
        await asyncio.sleep(0.5)
        usual = await longest_gap()
        self.note(
            "isolation-from-relay",
            "ms between a healthy watch's views",
            max([await longest_gap(4), await longest_gap(5)]),
            usual + 100,
        )

    async def behind_a_hold(self):
        avatar, stall = await self.prop(1, "avatar", items={"coins": 9}), await self.prop(3, "stall")
        gate, offer = await self.prop(2, "gate", items={"ticket": 9}), {"give": {"coins": 1}, "want": {}}
        await self.bystander(
            "isolation-of-other-items",
            lambda: self.event(gate, "admit", avatar),
            lambda: [self.event(stall, "sell", avatar=avatar, offer=offer)],
            lead=25,
            times=[20],
        )

    async def held_by_an_offer(self):
        """The stall has failed before the purchase is sent. The offer that goes beside it still holds the buyer's coins."""

        async def probe():
            purchase = asyncio.ensure_future(self.ask(stall, "sell", avatar=avatar, offer=offer))
            await asyncio.sleep(0.03)
            answer = await self.event(gate, "purse", avatar)
            self.later.append(purchase)
            return answer

        async def custom():
            until = now() + 1.45
            while now() < until:
                await self.ask(stall, "sell", avatar=regular, offer=offer)
            while now() < until + 0.04:
                await self.ask(stall, "blink")

        avatar, regular = [await self.prop(1, name, items={"coins": 99}) for name in ("buyer", "regular")]
        stall, gate, offer = (
            await self.prop(3, "kiosk"),
            await self.prop(2, "turnstile"),
            {"give": {"coins": 1}, "want": {}},
        )
        self.later = []
        await self.bystander("isolation-of-held-items", probe, lambda: [custom()], lead=1500, times=[0])
        await asyncio.gather(*self.later)

    async def behind_a_burn(self):
        async def probe():
            self.client.ask({"do": "burn", "id": avatar, "items": {"coins": 1}})
            return await self.ask(avatar, "blink")

        async def sell():
            await self.cluster.must("PATCH", f"/v1/objects/{avatar}", {"mint": {"coins": 1}})
            await self.event(stall, "sell", avatar=avatar, offer={"give": {"coins": 1}, "want": {}})

        avatar, stall = await self.prop(1, "burner"), await self.prop(3, "booth")
        await self.ask(avatar, "blink")
        began = now()
        await self.cluster.must("PATCH", f"/v1/objects/{avatar}", {"set": {"n": 1}})
        await self.bystander(
            "isolation-behind-a-burn", probe, lambda: [sell()], lead=(now() - began) * 1000 + 25, times=[20]
        )

    async def behind_an_avatar(self):
        """An avatar's event needs what her earlier one needs. The same client's other requests do not."""

        async def probe():
            opening = asyncio.ensure_future(self.ask(door, "open", far, avatar=avatar))
            blinking = asyncio.ensure_future(self.ask(door, "blink", avatar=avatar))
            self.later.append(asyncio.ensure_future(self.follows(scene, opening, blinking)))
            await asyncio.sleep(0)
            others = await asyncio.gather(
                self.client.ask({"do": "event", "id": door, "name": "blink", "args": None, "avatar": other}),
                self.client.ask({"do": "write", "id": door, "add": {"n": 1}}),
                self.client.ask({"do": "get", "id": door}),
            )
            return [any(it["code"] for it in others)]

        scene, self.later = "isolation-behind-an-avatar", []
        door, avatar, other, far = [
            await self.prop(*it) for it in [(1, "hatch"), (2, "visitor"), (2, "passer-by"), (3, "keyring")]
        ]
        await self.bystander(scene, probe, list, times=[0])
        await asyncio.gather(*self.later)

    async def behind_a_rival(self):
        """Two bookings at one office, and neither has a claim. Only the first reads an object of node 3."""

        def book(cell, avatar):
            op = f"o{next(numbers)}"
            args, offer = {"id": cell, "op": op, "seat": op, "desk": desk}, {"give": {"coins": 1}, "want": {"apple": 1}}
            return self.event(office, "book", args, avatar=avatar, offer=offer)

        async def probe():
            self.later.append(asyncio.ensure_future(book(far, rival)))
            await asyncio.sleep(0.01)
            return await book(near, fan)

        await self.cluster.must("PUT", "/v1/scripts/office", OFFICE % 0)
        await self.cluster.must("PUT", "/v1/scripts/desk", "return { stub = function() end }")
        office, desk = (
            await self.prop(1, "office", script="office", state={"sold": 0}, items={"apple": 9}),
            await self.prop(1, "desk", script="desk"),
        )
        rival, fan = [await self.prop(2, name, items={"coins": 9}) for name in ("rival", "fan")]
        near, far, numbers, self.later = (
            await self.prop(2, "poster"),
            await self.prop(3, "poster"),
            itertools.count(),
            [],
        )
        if (await book(near, fan))[0]:
            raise RuntimeError("a booking failed with no fault")
        await self.bystander("isolation-behind-a-rival", probe, list, times=[0])
        await asyncio.gather(*self.later)

    async def behind_an_upgrade(self):
        """A handler that has had an effect waits for node 3. A deploy must not make the object's other events wait for it."""

        async def deploy():
            source = PROP.replace(
                "local prop = {}", f"local prop = {{ state_version = {next(versions)} }}\nfunction prop._upgrade() end"
            )
            # Through a healthy node, since a paused one cannot answer its own callers.
            return await self.nodes[1].http("PUT", f"/v1/scripts/{script}", self.cluster.token, source)

        async def probe():
            ringing = asyncio.ensure_future(self.event(bell, "ring", far))
            await asyncio.sleep(0.03)
            deployed = await deploy()
            await asyncio.sleep(0.03)
            self.later.append(ringing)
            others = await asyncio.gather(
                self.event(bell, "blink"),
                self.event(twin, "blink"),
                self.nodes[1].http("PATCH", f"/v1/objects/{bell}", self.cluster.token, {"add": {"n": 1}}),
                self.nodes[1].http("GET", f"/v1/objects/{bell}", self.cluster.token),
            )
            return [any(code for code, _, _ in [deployed, *others])]

        scene, script, versions, self.later = "isolation-behind-an-upgrade", "chime", itertools.count(1), []
        await deploy()
        bell, twin = [await self.prop(1, name, script=script) for name in ("chime", "twin")]
        far = await self.prop(3, "far-lamp")
        await self.bystander(scene, probe, list, times=[0])
        await asyncio.gather(*self.later)

    async def avatars_line(self):
        """One avatar buys 60 times a second. One slow event of hers must not slow her purchases for good."""

        async def buy(seconds):
            answers = []
            for _ in range(60 * seconds):
                answers.append(
                    asyncio.ensure_future(
                        self.ask(stall, "sell", avatar=avatar, offer={"give": {"coins": 1}, "want": {}})
                    )
                )
                await asyncio.sleep(1 / 60)
            return answers

        avatar, stall = await self.prop(1, "spender", items={"coins": 9999}), await self.prop(2, "cart")
        before = await buy(1)
        await asyncio.wait(before)
        slow = asyncio.ensure_future(self.ask(stall, "audit", {"other": avatar, "rest": [avatar] * 25}, avatar=avatar))
        between, after = await buy(6), await buy(1)
        _, after = [sum(bool(code) for (code,) in await asyncio.gather(*it)) for it in ([slow, *between], after)]
        self.note("an-avatars-line-recovers", "of 60 purchases failed, 6 s after one slow event", after, 0)

    async def during_a_backup(self):
        """Backups run back to back. Only some pauses fall while one has the shards frozen, so there are many."""

        async def back_up(until):
            while now() < until:
                await self.cluster.run("backup", self.cluster.folder + "/backup.jsonl")

        async def ring(until):
            slowest = 0
            while (began := now()) < until:
                code, _, _ = await self.event(bell, "ring", lamp)
                slowest = max(slowest, (now() - began) * 1000 + 1e6 * bool(code))
            return slowest

        async def interrupt(until):
            while now() < until:
                await asyncio.sleep(random.uniform(0, 0.15))
                async with self.paused(3):
                    await asyncio.sleep(0.2)

        bell, lamp = await self.prop(1, "bell"), await self.prop(2, "lamp")
        usual, _ = await asyncio.gather(ring(now() + 2), back_up(now() + 2))
        slowest, _, _ = await asyncio.gather(ring(now() + 10), back_up(now() + 10), interrupt(now() + 10))
        self.note("isolation-during-backup", "ms for the slowest call", slowest, usual + 100)


SCENES = [
    (
        ["--nodes", "9", "--cell-size", "3"],
        [
            Scenes.own_read,
            Scenes.restarted_watch,
            Scenes.script_home,
            Scenes.behind_calls,
            Scenes.behind_sends,
            Scenes.relay,
            Scenes.through_a_hop,
            Scenes.saved_on_three,
            Scenes.catches_up,
        ],
    ),
    (
        ["--nodes", "5", "--rtt-ms", "20"],
        [
            Scenes.transfer_in_rerun,
            Scenes.order_in_rerun,
            Scenes.fresh_after_trade,
            Scenes.behind_a_hold,
            Scenes.held_by_an_offer,
            Scenes.behind_a_burn,
            Scenes.behind_an_avatar,
            Scenes.behind_a_rival,
            Scenes.behind_an_upgrade,
            Scenes.avatars_line,
            Scenes.during_a_backup,
        ],
    ),
]
