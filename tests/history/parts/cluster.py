"""A cluster of real processes on loopback, and the means to break it."""

import asyncio
import contextlib
import itertools
import json
import multiprocessing
import os
import random
import signal
import socket
import subprocess
import time
from urllib.parse import quote

now = time.monotonic


class Process:
    def __init__(self, entry, log):
        self.id, self.pid, self.command, self.address = entry["id"], entry["pid"], entry["command"], entry["address"]
        self.log, self.child = log, None

    def is_alive(self):
        if self.child:
            return self.child.poll() is None
        try:
            with open(f"/proc/{self.pid}/stat") as stat:
                return stat.read().rsplit(")", 1)[1].split()[0] != "Z" or len(os.listdir(f"/proc/{self.pid}/task")) > 1
        except OSError:
            return False

    def signal(self, number):
        if self.pid and self.is_alive():
            os.kill(self.pid, number)

    async def kill(self):
        self.signal(signal.SIGKILL)
        while self.pid and self.is_alive():
            await asyncio.sleep(0.005)
        self.pid = self.child = None

    def start(self):
        with open(self.log, "a") as log:
            self.child = subprocess.Popen(self.command, stdout=log, stderr=log)
        self.pid = self.child.pid


class Node(Process):
    def __init__(self, entry):
        super().__init__(entry, entry["dir"] + ".log")
        self.dir, self.machine, self.port, self.idle = (
            entry["dir"],
            entry["machine"],
            int(entry["http"].rsplit(":", 1)[1]),
            [],
        )

    async def open(self, method, path, token, body=b"", key=None, frame_time=None):
        """Sends a request, and returns the connection with the answer's status and headers."""
        while self.idle and self.idle[-1][0].at_eof():
            self.idle.pop()[1].close()
        reader, writer = self.idle.pop() if self.idle else await asyncio.open_connection("127.0.0.1", self.port)
        try:
            head = f"{method} {path} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token}\r\nContent-Length: {len(body)}\r\n"
            head += f"Frame-Time: {frame_time}\r\n" if frame_time else ""
            writer.write((head + (f"Idempotency-Key: {key}\r\n" if key else "") + "\r\n").encode() + body)
            first, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
        except BaseException:
            writer.close()
            raise
        return reader, writer, int(first.split()[1]), dict(line.split(": ", 1) for line in lines)

    async def http(self, method, path, token, body=None, key=None, patience=10, frame_time=None):
        """Returns (error code or None, body, key). The code is `lost` if the connection broke, `silent` if none came."""
        data = b"" if body is None else (body if isinstance(body, str) else json.dumps(body)).encode()

        async def exchange():
            reader, writer, status, headers = await self.open(method, path, token, data, key, frame_time)
            answer = json.loads(await reader.readexactly(int(headers["content-length"])))
            self.idle.append((reader, writer)) if len(self.idle) < 32 else writer.close()
            return (None if status == 200 else answer["error"]["code"]), answer, headers.get("idempotency-key")

        try:
            return await asyncio.wait_for(exchange(), patience)
        except TimeoutError:
            return "silent", None, None
        except (OSError, EOFError):
            return "lost", None, None

    async def batch(self, token, calls, patience):
        """Returns (error code or None, body, time) for each call, with the codes of `http`."""
        answers, missing = {}, "lost"

        def note(line, status, body):
            answers[line] = (None if status == 200 else body["error"]["code"]), body, now()

        async def exchange():
            data = "\n".join(map(json.dumps, calls)).encode()
            reader, writer, status, headers = await self.open("POST", "/v1/batch", token, data)
            with contextlib.closing(writer):
                if status != 200:
                    refusal = json.loads(await reader.readexactly(int(headers["content-length"])))
                    for line in range(1, len(calls) + 1):
                        note(line, status, refusal)
                async for it in pieces(reader, status, b"\n"):
                    note(**json.loads(it))

        try:
            await asyncio.wait_for(exchange(), patience)
        except TimeoutError:
            missing = "silent"
        except (OSError, EOFError):
            pass
        return [answers.get(line, (missing, None, now())) for line in range(1, len(calls) + 1)]


async def pieces(reader, status, separator):
    """Those of a streamed answer that `Node.open` began."""
    text = b""
    while status == 200 and (size := int(await reader.readline() or b"0", 16)):
        *whole, text = (text + (await reader.readexactly(size + 2))[:-2]).split(separator)
        for piece in whole:
            yield piece


async def server_events(reader, status):
    """The name and data of each event in a stream that `Node.open` began."""
    async for event in pieces(reader, status, b"\n\n"):
        fields = dict(line.partition(": ")[::2] for line in event.decode().split("\n"))
        if "event" in fields:
            yield fields["event"], json.loads(fields["data"])


class Machine:
    """A node that is alone runs the switch itself."""

    def __init__(self, entry, nodes, folder):
        self.id, self.address, self.nodes = (
            entry["id"],
            entry["address"],
            [it for it in nodes if it.machine == entry["id"]],
        )
        self.switch = Process(entry, f"{folder}/switch-{self.id}.log") if len(self.nodes) > 1 else self.nodes[0]
        self.processes, self.zone = list(dict.fromkeys([self.switch, *self.nodes])), None


def proxies(routes, pipe):
    """A process that carries every link between machines. It is told which directions are silent; nothing is closed."""
    ends, silent = set(), set()

    class End(asyncio.Protocol):
        def __init__(self, direction, address=None, other=None):
            self.direction, self.address, self.other, self.held, self.is_over = direction, address, other, [], False

        def connection_made(self, transport):
            self.transport = transport
            ends.add(self)
            if self.address:
                self.dialling = asyncio.ensure_future(self.dial())

        async def dial(self):
            try:
                far = lambda: End(self.direction[::-1], other=self)
                _, self.other = await loop.create_connection(far, "127.0.0.1", int(self.address.split(":")[1]))
                self.flush()
            except OSError:
                ends.discard(self)
                self.transport.abort()

        def data_received(self, data):
            self.held.append(data)
            self.flush()

        def connection_lost(self, _):
            self.is_over = True
            self.flush()

        def flush(self):
            if self.other and self.direction not in silent:
                if not self.other.transport.is_closing():
                    self.other.transport.write(b"".join(self.held))
                self.held.clear()
                if self.is_over:
                    self.other.transport.close()
                    ends.discard(self)

    def obey():
        directions, is_reset = pipe.recv()
        for end in [it for it in ends if is_reset and it.direction in silent]:
            end.held.clear()
            end.transport.abort()
        silent.clear()
        silent.update(directions)
        for end in list(ends):
            end.flush()

    loop, ports = asyncio.new_event_loop(), {}
    for direction, address in routes.items():
        server = loop.run_until_complete(loop.create_server(lambda d=direction, a=address: End(d, a), "127.0.0.1", 0))
        ports[direction] = server.sockets[0].getsockname()[1]
    pipe.send(ports)
    loop.add_reader(pipe, obey)
    loop.run_forever()


class Cluster:
    def __init__(self, program, folder, options):
        self.program, self.folder, self.options = program, folder, options
        self.file, self.nodes, self.machines, self.children, self.proxy = f"{folder}/cluster.json", [], [], [], None

    async def __aenter__(self):
        os.makedirs(self.folder)
        with open(self.folder + ".log", "w") as log:
            command = [self.program, "up", "--port", "0", "--dir", self.folder, *self.options]
            self.children.append(subprocess.Popen(command, stdout=log, stderr=log))
        deadline = now() + 60
        while not os.path.exists(self.file):
            if self.children[0].poll() is not None or now() > deadline:
                await self.__aexit__()
                raise RuntimeError("the cluster did not start")
            await asyncio.sleep(0.05)
        with open(self.file) as file:
            described = json.load(file)
        self.token, self.nodes = described["token"], [Node(entry) for entry in described["nodes"]]
        self.machines = [Machine(entry, self.nodes, self.folder) for entry in described["machines"]]
        zones = {it["id"]: it.get("zone") for it in (await self.must("GET", "/v1/cluster"))["nodes"]}
        for machine in self.machines:
            machine.zone = zones[machine.nodes[0].id]
        return self

    def processes(self):
        return list(dict.fromkeys([it.switch for it in self.machines] + self.nodes))

    async def add_proxies(self):
        context, pairs = multiprocessing.get_context("spawn"), list(itertools.permutations(self.machines, 2))
        self.pipe, other_end = context.Pipe()
        self.proxy = context.Process(
            target=proxies, args=({(a.id, b.id): b.address for a, b in pairs}, other_end), daemon=True
        )
        self.proxy.start()
        ports = self.pipe.recv()
        for one, two in pairs:
            one.switch.command.append(f"--via={two.address}=127.0.0.1:{ports[one.id, two.id]}")
        await asyncio.gather(*(it.switch.kill() for it in self.machines))
        for machine in self.machines:
            machine.switch.start()
        await self.ready()
        await asyncio.sleep(2)

    def silence(self, directions, is_reset=False):
        self.pipe.send((list(directions), is_reset))

    async def __aexit__(self, *_):
        await asyncio.gather(*(it.kill() for it in self.processes()))
        if self.proxy:
            self.proxy.kill()
            self.proxy.join()
        for node in self.nodes:
            for _, writer in node.idle:
                writer.close()
        for child in self.children:
            child.kill()
            child.wait()

    async def must(self, method, path, body=None, token=None):
        """A request that is not under test. It is sent again, under one key, until it succeeds."""
        key, deadline = os.urandom(8).hex(), now() + 30
        while True:
            code, answer, _ = await random.choice(self.nodes).http(method, path, token or self.token, body, key)
            if not code:
                return answer
            if now() > deadline or code not in ("lost", "silent", "timeout", "refused", "overloaded"):
                raise RuntimeError(f"{method} {path}: {code} {answer}")
            await asyncio.sleep(0.05)

    async def ready(self, nodes=None):
        deadline = now() + 60
        for node in nodes or self.nodes:
            while (await node.http("GET", "/readyz", "", patience=1))[0]:
                if now() > deadline or not node.is_alive():
                    raise RuntimeError(f"node {node.id} did not become ready; see {node.dir}.log")
                await asyncio.sleep(0.01)

    async def store(self, id, name):
        entries, after = {}, ""
        while after is not None:
            page = await self.must(
                "GET", f"/v1/objects/{id}/stores/{name}?limit=1000" + f"&after={quote(after)}" * bool(after)
            )
            entries, after = entries | {it["key"]: it["value"] for it in page["entries"]}, page["next"]
        return entries

    async def everything(self, ids):
        """The objects, each with its stores."""

        async def one(id):
            names = [it["name"] for it in (await self.must("GET", f"/v1/objects/{id}/stores"))["stores"]]
            return await self.must("GET", f"/v1/objects/{id}") | {
                "stores": {name: await self.store(id, name) for name in names}
            }

        return dict(zip(ids, await asyncio.gather(*map(one, ids))))

    async def members(self, ids):
        """Of each object's shard, the owner first."""
        answers = await asyncio.gather(*(self.must("GET", f"/v1/objects/{id}/owner") for id in ids))
        return {id: [answer["node"], *answer["followers"]] for id, answer in zip(ids, answers)}

    async def owners(self, ids):
        return {id: members[0] for id, members in (await self.members(ids)).items()}

    async def names_by_node(self, prefix, count):
        """`count` region names for each node, dealt in turn."""
        owners = await self.owners([f"{prefix}{number}" for number in range(25 * len(self.nodes))])
        return [[id for id in owners if owners[id] == node.id][turn] for turn in range(count) for node in self.nodes]

    async def run(self, *arguments, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL):
        """Runs a command of the program, and returns whether it succeeded."""
        command = [self.program, *map(str, arguments), "--cluster", self.file]
        self.children.append(child := subprocess.Popen(command, stdout=stdout, stderr=stderr))
        try:
            while child.poll() is None:
                await asyncio.sleep(0.005)
        finally:
            child.kill()
        return child.returncode == 0


def free_port():
    while True:
        with socket.socket() as probe, contextlib.suppress(OSError):
            probe.bind(("127.0.0.1", port := random.SystemRandom().randrange(10000, 20000)))
            return port
