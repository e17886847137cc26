"""What all loads share: the record, the background load, and the course of a run."""

import asyncio
import glob
import itertools
import json
import os
import random
import threading
import time

from .cluster import now
from .faults import DOWN_S, Faults
from .history import HANG_SLACK

HEALING_S = 5  # from this long after the last fault, every request must be served
BENCH_S = 30  # one run of the background load


class Recorder(Faults):
    """Drives one cluster. All that it learns goes into `record`, which is plain JSON. A subclass brings the load."""

    def __init__(self, cluster, plan, workload, seed, relay=None):
        self.cluster, self.random, self.nemesis, self.relay = cluster, random.Random(seed), random.Random(seed), relay
        self.plan, self.workload, self.bench, self.bench_ends, self.outages = plan, workload, None, 0, 0
        self.is_stormy, self.bench_s = False, BENCH_S + DOWN_S * ("down" in plan.lone)
        self.numbers, self.tasks, self.crashes = itertools.count(1), set(), []
        self.record = {
            name: []
            for name in (
                "calls",
                "streamed",
                "faults",
                "backups",
                "backup_runs",
                "stalls",
                "benches",
                "shards",
                "stops",
            )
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
            method, path, self.tokens[role], body, key, patience, facts.get("frame_time")
        )
        call["t1"] = now()
        self.record["calls"].append(call)
        return call

    async def load(self, rate):
        most_open = 2500 + rate * (self.bench_s - BENCH_S)  # What needs a shard that is down stays open.
        while True:
            for _ in range(rate // 100 if len(self.tasks) < most_open else 0):
                self.spawn(self.draw())
            await asyncio.sleep(0.01)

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
                    self.bench_s,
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
            self.bench, self.bench_ends = self.spawn(run(self.victim)), now() + 1 + self.bench_s
            self.bench_map = (await self.cluster.must("GET", "/v1/cluster"))["map_version"]
            await asyncio.sleep(3)

    async def back_up(self, path):
        """Returns whether that succeeded, and records what the command said if not."""
        with open(path + ".log", "w+") as log:
            began, is_done = now(), await self.cluster.run("backup", path, stderr=log)
            log.seek(0)
            self.record["backup_runs"].append({"t0": began, "t1": now(), "is_done": is_done, "said": log.read()})
        return is_done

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

    async def close(self):
        pass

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
        async with asyncio.timeout(60):  # The faults may have taken less time than the backup that is to be restored.
            while not self.record["backups"]:
                await asyncio.sleep(0.1)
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
