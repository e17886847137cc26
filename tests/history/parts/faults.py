"""The faults of all loads."""

import asyncio
import contextlib
import itertools
import os
import resource
import shutil
import signal

from .cluster import Node, free_port, now
from .history import CARRY_ON_S, RETURN_S

LONE_S = CARRY_ON_S + 0.6  # how long a lone fault lasts
DOWN_S = 60  # how long a shard stays down


class Faults:
    """The part of a `Recorder` that breaks its cluster."""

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
        verb, part = name.split("-")
        await self.loaded((DOWN_S if verb == "down" else LONE_S) + RETURN_S + 1)
        deadline = now() + 8
        while (owners := await self.cluster.owners(list(self.homes))) != self.homes and now() < deadline:
            await asyncio.sleep(0.2)
        is_settled, self.homes = owners == self.homes, owners
        await asyncio.sleep(0.4)
        machine = await self.director() if part == "director" else self.victim
        machines = [it for it in self.cluster.machines if it.zone == machine.zone] if part == "zone" else [machine]
        nodes = [node for it in machines for node in it.nodes]
        whole = [process for it in machines for process in it.processes]
        processes = {"node": nodes[:1], "switch": [machine.switch]}.get(part, whole)
        failed = [it.id for it in (nodes[:1] if part == "node" else nodes)]
        facts = {"name": name, "owners": owners, "failed": failed, "machine": machine.id}
        if verb == "pause":
            await self.pause(processes, LONE_S, **facts)
        elif verb == "down":  # Two of four members are paused, so no failover helps.
            members = await self.cluster.members(list(owners))
            pair = next(it for it in members.values() if it[0] == nodes[0].id)[:2]
            down = [id for id, it in members.items() if set(pair) <= set(it)]
            paused = [it for it in self.cluster.nodes if it.id in pair]
            await self.pause(paused, DOWN_S, **facts | {"failed": pair, "down": down, "machine": None})
        elif verb == "isolate":
            await self.cut(verb, self.across(machines), LONE_S, **facts)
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
            await self.crash(verb, processes, LONE_S, lambda: verb == "empty" and self.empty(*machines), **facts)
        fault = self.record["faults"][-1]
        await asyncio.sleep(
            RETURN_S + 1.5
        )  # so that no bystander's request, or second of the load, runs into the next fault
        fault["has_first_map"] = (
            is_settled and (await self.cluster.must("GET", "/v1/cluster"))["map_version"] == self.bench_map
        )

    def empty(self, *machines):
        for node in (node for machine in machines for node in machine.nodes):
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
        await self.loaded(12 if kind in ("every-disk", "join-drain", "drain-dead", "slow-machine", "splits") else 6)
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
        elif kind == "splits":
            await self.splits()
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

    async def splits(self):
        """`shard split` gives four of the load's regions their own shards. Three times the owner fails meanwhile."""
        cluster, dice = self.cluster, self.nemesis
        regions = dice.sample(sorted({id.split(":")[0] for id in self.homes if ":" in id}), 4)
        before = (await cluster.must("GET", "/v1/cluster"))["shards"]
        for region, failure in zip(regions, [None, "kill", "pause", "kill"]):
            owner = (await cluster.owners([region]))[region]
            victims = [it for it in cluster.nodes if it.id == owner]
            with self.fault("split", [], region=region) as fault:
                splitting = self.spawn(cluster.run("shard", "split", region))
                await asyncio.sleep(dice.uniform(0, 0.3))
                if failure == "kill":
                    await self.crash("kill", victims, dice.uniform(0, 0.5))
                elif failure == "pause":
                    await self.pause(victims, dice.uniform(0.3, 1))
                fault["is_done"] = await asyncio.wait_for(splitting, 90)
        self.record["shards"] += [before, after := (await cluster.must("GET", "/v1/cluster"))["shards"]]
        if after == before:
            raise RuntimeError("no shard was split")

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
